// A module that learns loses a holder, on wires that take seconds to carry its pages.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/engine.h"
#include "model/load.h"
#include "node/node.h"
#include "sim/growth/brains.h"
#include "store/module_files.h"

namespace myelin::sim {
namespace {

constexpr std::size_t kPagesOfLearner = 16;
constexpr Nanos kTimeForAllPages = 2 * kSecond;

class LearningRun : public Brains {
 public:
  explicit LearningRun(bool reserves = true) : Brains(setup_with(reserves), {.compute = 20 * kMicrosecond}) {
    // Three checkpoints are made in the time that one takes to send.
    world.network().wires.per_kilobyte = 500 * kMicrosecond;
    client().commands().open(true);
    // By then a reserve no longer goes back to the first tick, which needs no pages.
    EXPECT_TRUE(world.run_until([&] { return saved() > 8000; }, 10 * kSecond));
  }

  NodeId reserve() const { return view().placement().reserve(0); }
  std::size_t pages_on(NodeId node) {
    return list_pages(world[node].files(), setup->id, FileId::Kind::kPage, 0).size();
  }
  Nanos longest_wait_for_saving() {
    Nanos longest = 0;
    for (const Nanos end = world.now() + 2 * kTimeForAllPages; world.now() < end;) {
      const Nanos began = world.now();
      EXPECT_TRUE(world.run_until([&, before = saved()] { return saved() > before; }, 10 * kSecond));
      longest = std::max(longest, world.now() - began);
    }
    return longest;
  }

 private:
  static std::shared_ptr<const myelin::Setup> setup_with(bool reserves) {
    myelin::Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(R"(
[[module]]
name = "m"
population = [{name = "p", size = 1000, cell = "IF_curr_exp"},
              {name = "active", size = 2, cell = "IF_curr_exp", params = {i_offset = 1}}]
[[projection]]
from = "m"
to = "m"
connect = {fixed_outdegree = 1000}
weight = 0.01
delay = 1
plasticity = {rule = "stdp", w_max = 0.02, delay_is = "axonal"}
)")};
    setup.options = {.end = 100'000, .page_bytes = 256 << 10, .sweep_step = 256, .reserves = reserves};
    for (NodeId node = 0; node < 7; ++node)
      setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 2, .machine = node});
    setup.plan.homes = {{0, 1}};
    setup.plan.work = {0.1};
    setup.plan.bytes = {1e7};
    setup.plan.members = {4, 5, 6};
    return std::make_shared<myelin::Setup>(std::move(setup));
  }
};

TEST(ReservesWithPages, SavingDoesNotWaitForThePagesOfALostHolder) {
  for (const NodeId holder : {0, 1}) {
    LearningRun run;
    holder == 0 ? run.world[holder].lose_power() : run.world[holder].kill();
    EXPECT_LT(run.longest_wait_for_saving(), kTimeForAllPages / 4);
  }
}

TEST(ReservesWithPages, WithoutOneSavingWaitsForThePages) {
  LearningRun run(false);
  run.world[0].lose_power();
  EXPECT_GT(run.longest_wait_for_saving(), kTimeForAllPages);
}

TEST(ReservesWithPages, AStandInThatWasNotNeededKeepsItsPages) {
  LearningRun run;
  run.world[0].pause();
  const auto holders = [&] { return run.view().placement().holders[0].size(); };
  ASSERT_TRUE(run.world.run_until([&] { return holders() == 3; }, kSecond));
  run.world[0].resume();
  ASSERT_TRUE(run.world.run_until([&] { return holders() == 2; }, 10 * kSecond));
  run.world.run_for(kTimeForAllPages / 4);
  run.world[1].lose_power();
  EXPECT_LT(run.longest_wait_for_saving(), kTimeForAllPages / 4);
}

TEST(ReservesWithPages, ItKeepsTwoCheckpointsAtMostAndNoneAfterTheRun) {
  LearningRun run;
  const NodeId reserve = run.reserve();
  for (int look = 0; look < 50; ++look) {
    run.world.run_for(100 * kMillisecond);
    EXPECT_GE(run.pages_on(reserve), kPagesOfLearner);
    EXPECT_LE(run.pages_on(reserve), 2 * kPagesOfLearner);
  }
  run.client().commands().stop();
  EXPECT_TRUE(run.world.run_until([&] { return run.pages_on(reserve) == 0; }, 2 * kSecond));
}

TEST(ReservesWithPages, ItLetsMostCheckpointsPass) {
  LearningRun run;
  run.world.network().wires.per_kilobyte = kMicrosecond;
  std::set<Tick> fetched;
  for (int look = 0; look < 80; ++look) {
    run.world.run_for(100 * kMillisecond);
    const auto pages = list_pages(run.world[run.reserve()].files(), run.setup->id, FileId::Kind::kPage, 0);
    fetched.insert(pages.begin(), pages.end());
  }
  // Ten are made meanwhile.
  EXPECT_GE(fetched.size(), 2 * kPagesOfLearner);
  EXPECT_LE(fetched.size(), 4 * kPagesOfLearner);
}

TEST(ReservesWithPages, OneThatWasReplacedWhileItWasDownRemovesItsPages) {
  LearningRun run;
  NodeIdentity identity{.id = run.reserve()};
  for (const NodeSpec& node : run.setup->nodes) identity.names.push_back(node.name);
  run.world[identity.id].kill();
  ASSERT_TRUE(run.world.run_until([&] { return run.reserve() != identity.id; }, 5 * kSecond));
  EXPECT_GE(run.pages_on(identity.id), kPagesOfLearner);
  run.world[identity.id].start([&](Host& host) { return Node::open(host, identity); });
  EXPECT_TRUE(run.world.run_until([&] { return run.pages_on(identity.id) == 0; }, 5 * kSecond));
}

}  // namespace
}  // namespace myelin::sim
