#include "archive/redundancy.h"

#include <gtest/gtest.h>

namespace myelin::archive {
namespace {

constexpr Tick kSaved = 1000;

// Its log has a whole checkpoint at tick 0, and a newer one of two pages.
Disk disk_with(const std::string& name, std::uint32_t machine, const std::vector<Tick>& pages) {
  Holding holding{.reach = kSaved, .state = {0, kSaved}, .pages = pages};
  for (const Tick tick : {32, 64}) holding.needed_pages.push_back({RepairUnit::Kind::kPage, 0, tick});
  return {.machine = {name, machine},
          .inventory = {.bytes = 1,
                        .setup = 0,
                        .outcome = edition(0, true),
                        .holdings = {holding},
                        .entries = 0,
                        .over = true,
                        .saved = kSaved,
                        .nodes = {"a", "b"},
                        .holders = {{0, 1}},
                        .modules = {"m"},
                        .list_pieces = {0}}};
}

TEST(Redundancy, MendsTheNewestPagesThoughAnOlderCheckpointIsWhole) {
  const Assessment assessment = assess(1, {disk_with("a", 0, {32}), disk_with("b", 1, {64})}, {});
  EXPECT_EQ(assessment.copies, 2);
  for (const auto& [name, lacking] : {std::pair("a", 64), std::pair("b", 32)}) {
    ASSERT_TRUE(assessment.orders.contains(name));
    const std::vector<Transfer>& transfers = assessment.orders.at(name).transfers;
    ASSERT_EQ(transfers.size(), 1);
    EXPECT_EQ(transfers[0].unit, (RepairUnit{RepairUnit::Kind::kPage, 0, lacking}));
  }
}

TEST(Redundancy, ASnapshotWhosePageIsLostIsNoCopyOfAWholeOne) {
  std::vector<Disk> disks{disk_with("a", 0, {32, 64}), disk_with("b", 1, {32, 64})};
  for (Disk& disk : disks) disk.inventory.holdings[0].snapshots = {0};
  disks[1].inventory.holdings[0].partial_snapshots = {{0, {96}}};
  const Assessment assessment = assess(1, disks, {});
  EXPECT_EQ(assessment.verdict(), "only one good copy of a snapshot of module m");
  ASSERT_EQ(assessment.orders.size(), 1);
  const std::vector<Transfer>& transfers = assessment.orders.at("b").transfers;
  ASSERT_EQ(transfers.size(), 1);
  EXPECT_EQ(transfers[0].source, "a");
  EXPECT_EQ(transfers[0].unit, (RepairUnit{RepairUnit::Kind::kSnapshot, 0, 0}));
}

TEST(Redundancy, OrdersNoPageThatNoDiskHas) {
  EXPECT_TRUE(assess(1, {disk_with("a", 0, {32}), disk_with("b", 1, {32})}, {}).orders.empty());
}

}  // namespace
}  // namespace myelin::archive
