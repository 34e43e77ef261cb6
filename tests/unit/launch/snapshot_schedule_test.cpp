#include "launch/snapshot_schedule.h"

#include <gmock/gmock.h>

#include "unit/protocol/example.h"

namespace myelin {
namespace {

constexpr Tick kHour = 3'600'000;

// Every module takes a tenth of a core and a megabyte, on nodes of one host.
Setup scheduled(double free_disk, Tick end, bool paced = false, double bytes = 1e6) {
  Setup setup = testing::example_setup();
  setup.options = {.end = end, .paced = paced, .snapshots = {320}};
  setup.plan.work.assign(setup.model.part_count(), 0.1);
  for (NodeSpec& node : setup.nodes) std::tie(node.host, node.free_disk) = std::tuple("here", free_disk);
  schedule_snapshots(setup, std::vector(setup.model.part_count(), ModuleCost{.bytes = bytes}));
  return setup;
}

Tick longest_gap(const Setup& setup, Tick until) {
  Tick longest = 0;
  Tick last = 0;
  for (const Tick tick : setup.options.snapshots) {
    if (tick < until) longest = std::max(longest, tick - std::exchange(last, tick));
  }
  return std::max(longest, until - last);
}

TEST(SnapshotSchedule, LeavesAForkFourSecondsOfComputing) {
  const auto setup = scheduled(1e12, kHour);
  EXPECT_NEAR(0.1 * setup.model.part_count() * longest_gap(setup, kHour), 4000, 20);
}

TEST(SnapshotSchedule, StaysWithinATenthOfTheFreeDiskHoweverLongTheRunIs) {
  for (const Tick end : {kHour, 100 * kHour, kMaxTick}) {
    const auto setup = scheduled(2e9, end);
    const double bytes = 2e6 * setup.model.part_count() * setup.options.unasked_snapshots.size();
    EXPECT_LE(bytes, 2e8);
    EXPECT_GT(bytes, 1.6e8);
    EXPECT_LT(longest_gap(setup, kHour), kHour / 2);
  }
}

TEST(SnapshotSchedule, LeavesRoomForWeightsThatAnInterventionMaySet) {
  const auto snapshots = [](bool takes_interventions) {
    auto setup = scheduled(2e9, kHour);
    setup.options = {.end = kHour};
    Projection& projection = setup.model.projections.front();
    projection.count = 10'000'000 / projection.from.size();
    if (takes_interventions)
      setup.model.sensors.push_back({.to = projection.to, .kind = Sensor::Kind::kInterventions});
    schedule_snapshots(setup, std::vector(setup.model.part_count(), ModuleCost{.bytes = 1e6}));
    return setup.options.unasked_snapshots.size();
  };
  EXPECT_EQ(snapshots(true), 2);  // of 40 MB, on two nodes
  EXPECT_GT(snapshots(false), 40);
}

TEST(SnapshotSchedule, KeepsOnlyWhatWasAskedForOnAnUnknownDisk) {
  EXPECT_THAT(scheduled(0, kMaxTick).options.snapshots, ::testing::ElementsAre(320));
  const RunOptions options = scheduled(1e12, kHour).options;
  EXPECT_TRUE(is_asked_snapshot(options, 320));
  EXPECT_FALSE(is_asked_snapshot(options, options.snapshots.back()));
}

TEST(SnapshotSchedule, WritesLessInAPacedRun) {
  EXPECT_GE(longest_gap(scheduled(1e15, kHour, true, 4e8), kHour), 100'000);
  EXPECT_LT(longest_gap(scheduled(1e15, kHour, false, 4e8), kHour), 50'000);
}

}  // namespace
}  // namespace myelin
