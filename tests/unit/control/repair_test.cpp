#include "control/repair/repair.h"

#include <set>

#include "control/health/time_outs.h"
#include "control/repair/losses.h"
#include "control/repair/member_repair.h"
#include "control/repair/reserves.h"
#include "placement/memory.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

using Holders = std::vector<Holder>;
constexpr Tick kSaved = 10'016;

class RepairTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  explicit RepairTest(std::uint32_t computing = 2) : RepairTest(with_copies(computing)) {}
  explicit RepairTest(myelin::Setup setup) : LoneNode(std::move(setup)) {
    context.progress.phase = Phase::kRunning;
    context.progress.saved = kSaved;
    for (const auto& [module, node] : {std::pair{0, 0}, {0, 1}, {1, 1}, {1, 2}}) catch_up(module, node);
    wait(3 * kSecond);
  }
  static myelin::Setup with_copies(std::uint32_t computing) {
    myelin::Setup setup = testing::example_setup();
    setup.options.copies = computing;
    setup.options.reserves = true;
    return setup;
  }

  CopyStatus& catch_up(ModuleId module, NodeId node) {
    return copies[node][module] = {.module = module, .live = true, .durable = kSaved, .held = kSaved};
  }
  void wait(Nanos time) {
    run_for(time, [&] {
      for (const NodeId node : up) {
        msg::Report report{.memory = memory[node], .claimed_memory = claims[node]};
        for (const auto& [module, status] : copies[node]) report.copies.push_back({status});
        detector.receive(node, report);
      }
      detector.review();
    });
  }
  // Module 0's holders after so long.
  Holders repaired(Nanos time = kMillisecond) {
    wait(time);
    for (const entry::Move& move : repair_placement(context, detector).moves)
      context.placement.holders[move.module] = move.holders;
    return context.placement.holders[0];
  }

  FailureDetector detector{context};
  std::set<NodeId> up{0, 1, 2, 3};
  std::map<NodeId, std::int64_t> memory;
  std::map<NodeId, ClaimedMemory::ByModule> claims;
  std::map<NodeId, std::map<ModuleId, CopyStatus>> copies;
};

TEST_F(RepairTest, AHiccupMovesNothing) {
  up.erase(0);
  wait(500 * kMillisecond);
  EXPECT_TRUE(repair_placement(context, detector).moves.empty());
}

class PacedRepairTest : public RepairTest {
 protected:
  PacedRepairTest() {
    context.progress.clock = 1;
    context.start_clock({1, 0}, context.now);
  }
  const Holders at_home{{0, true}, {1, true}};
  const Holders with_stand_in{{0, true}, {1, true}, {3, false}};
};

TEST_F(PacedRepairTest, AStallOfTheHostCopiesNothing) {
  up.erase(0);
  EXPECT_EQ(repaired(kReportGap + 80 * kMillisecond), at_home);
}

TEST_F(PacedRepairTest, ASuspectsStandInStoresAndThenBecomesItsSubstitute) {
  up.erase(0);
  EXPECT_EQ(repaired(kSuspicionTime), with_stand_in);
  catch_up(0, 3).live = false;
  EXPECT_EQ(repaired(500 * kMillisecond), with_stand_in);
  EXPECT_EQ(repaired(200 * kMillisecond), (Holders{{3, true}, {1, true}, {0, false}}));
}

TEST_F(PacedRepairTest, TheReserveStandsInEvenWhereAnotherNodeWouldComputeBetter) {
  context.placement.reserves[0] = 2;
  up.erase(0);
  EXPECT_EQ(repaired(kSuspicionTime), (Holders{{0, true}, {1, true}, {2, false}}));
  catch_up(0, 2).live = false;
  EXPECT_EQ(repaired(kSecond), (Holders{{3, true}, {1, true}, {2, false}, {0, false}}));
}

TEST_F(RepairTest, AReserveIsOnAThirdMachineAndIsReplacedOnlyIfItFails) {
  const auto chosen = [&](Nanos time) {
    wait(time);
    const entry::Place place = choose_reserves(context, detector);
    for (const entry::Move& move : place.moves) {
      EXPECT_EQ(move.holders, context.placement.holders[move.module]);
      context.placement.reserves[move.module] = move.reserve.value_or(0);
    }
    return place.moves.size();
  };
  EXPECT_EQ(chosen(kMillisecond), 2);
  EXPECT_EQ(context.placement.reserve(0), 3);
  EXPECT_EQ(chosen(kSecond), 0);
  up.erase(3);
  chosen(kSecond);
  EXPECT_EQ(context.placement.reserve(0), 2);
  EXPECT_EQ(context.placement.reserve(1), 0);
  up.insert(3);
  EXPECT_EQ(chosen(5 * kSecond), 0);
}

TEST_F(PacedRepairTest, AStandInStaysWhileOthersAreOverdueToo) {
  up.erase(0);
  EXPECT_EQ(repaired(kSuspicionTime), with_stand_in);
  up = {1};
  EXPECT_EQ(repaired(kOverdueTime + kReviewGap), with_stand_in);
}

TEST_F(PacedRepairTest, AStandInGoesOnceTheSuspectHasCaughtUpAndIsNotCalledAgainSoon) {
  up.erase(0);
  EXPECT_EQ(repaired(kSuspicionTime), with_stand_in);
  up.insert(0);
  catch_up(0, 0).durable = kSaved - kBlockTicks;
  EXPECT_EQ(repaired(), with_stand_in);
  catch_up(0, 0);
  EXPECT_EQ(repaired(), at_home);

  up.erase(0);
  EXPECT_EQ(repaired(500 * kMillisecond), at_home);
  up.insert(0);
  wait(10 * kSecond);
  up.erase(0);
  EXPECT_EQ(repaired(kSuspicionTime), with_stand_in);
}

TEST_F(PacedRepairTest, NobodyIsSuspectedWhenManyAreOverdueOrTheLeaderItselfHasStalled) {
  run_for(300 * kMillisecond, [] {});
  detector.review();
  EXPECT_FALSE(detector.overdue(0));
  wait(kMillisecond);
  up = {1};
  wait(300 * kMillisecond);
  EXPECT_TRUE(detector.overdue(0));
  EXPECT_FALSE(detector.suspected(0));
}

TEST_F(RepairTest, BeforeTheFirstTickANodeMayBeSilentForLonger) {
  context.progress.phase = Phase::kPreparing;
  up.erase(0);
  EXPECT_EQ(repaired(2 * kSecond).front().node, 0);
  EXPECT_EQ(repaired(kSecond).front().node, 3);
}

TEST_F(RepairTest, ManyNodesThatFallSilentAtTheStartAreWaitedForAWhile) {
  context.progress.phase = Phase::kPreparing;
  up = {3};
  wait(4 * kSecond);
  EXPECT_TRUE(detector.swamped());
  wait(10 * kSecond);
  EXPECT_FALSE(detector.swamped());
}

TEST_F(RepairTest, AnExHolderGoesOnlyOnceTwoOthersHaveEverything) {
  up.erase(0);
  const Holders handing_over{{3, true}, {1, true}, {0, false}};
  EXPECT_EQ(repaired(kSecond), handing_over);
  EXPECT_EQ(best_source(context, detector, 0, 3), 1);

  catch_up(0, 3).gap_to = kChunkTicks;
  EXPECT_EQ(repaired(), handing_over);
  catch_up(0, 3).durable = kSaved - kBlockTicks;
  EXPECT_EQ(repaired(), handing_over);
  catch_up(0, 3).base = kSaved + kBlockTicks;
  EXPECT_EQ(repaired(), handing_over);
  catch_up(0, 3);
  EXPECT_EQ(repaired(), (Holders{{3, true}, {1, true}}));
}

TEST_F(RepairTest, AModuleReturnsHomeOnceThatNodeIsSteadyAndHasCaughtUp) {
  up.erase(0);
  repaired(kSecond);
  catch_up(0, 3);
  const Holders away = repaired();
  copies.erase(0);
  up.insert(0);
  EXPECT_EQ(repaired(kSecond), away);
  EXPECT_EQ(repaired(2 * kSecond), (Holders{{3, true}, {1, true}, {0, true}}));
  catch_up(0, 0);
  EXPECT_EQ(repaired(), (Holders{{0, true}, {1, true}}));
}

TEST_F(RepairTest, HoldersThatAreBothDownAreWaitedFor) {
  up = {2, 3};
  EXPECT_EQ(repaired(5 * kSecond), (Holders{{0, true}, {1, true}}));
  EXPECT_EQ(find_loss(context, detector), "");
}

TEST_F(RepairTest, ALossIsNamedOnceEveryHolderIsHeardToLackIt) {
  catch_up(0, 0).held = 0;
  wait(kMillisecond);
  EXPECT_EQ(find_loss(context, detector), "");
  catch_up(0, 1).held = 8192;
  wait(kMillisecond);
  EXPECT_EQ(find_loss(context, detector),
            "no good copy is left of the state of module eye in ticks 8192 to 10015");
}

TEST_F(RepairTest, AnInputLogThatIsOlderThanTheModulesIsAConflict) {
  context.progress.sealed[0] = kSaved - 20;
  EXPECT_EQ(find_conflict(context, detector), "");
  context.progress.sealed[0] -= 2;
  EXPECT_EQ(find_conflict(context, detector),
            "the input log lacks ticks 9994 to 9995 of sensor range, which n0 has taken in");
}

TEST_F(RepairTest, AMemberThatStaysAwayGivesWayToAnotherMachine) {
  up.erase(2);
  wait(kSecond / 2);
  EXPECT_FALSE(repair_members(context, detector));
  wait(kSecond / 2);
  const MemberChange change = repair_members(context, detector).value();
  EXPECT_EQ(std::tuple(change.out, change.in), std::tuple(2, 3));
  up.erase(3);
  wait(kSecond);
  EXPECT_FALSE(repair_members(context, detector));
}

struct RepairWithOneCopyTest : RepairTest {
  RepairWithOneCopyTest() : RepairTest(1) {}
};

TEST_F(RepairWithOneCopyTest, TheStandbyComputes) {
  up.erase(0);
  EXPECT_EQ(repaired(kSecond), (Holders{{1, true}, {3, false}, {0, false}}));
}

TEST_F(RepairWithOneCopyTest, AHomeThatHasBecomeTheStandbyComputesAgainOnceItHasCaughtUp) {
  context.placement.holders[0] = {{1, true}, {0, false}};
  catch_up(0, 0).live = false;
  EXPECT_EQ(repaired(), (Holders{{1, true}, {0, true}}));
  EXPECT_TRUE(repair_placement(context, detector).moves.empty());
  catch_up(0, 0);
  EXPECT_EQ(repaired(), (Holders{{0, true}, {1, false}}));
}

TEST_F(RepairTest, ASubstituteIsOneWithTheMemoryToCompute) {
  memory[3] = 1;
  up.erase(0);
  EXPECT_EQ(repaired(kSecond).front(), (Holder{2, true}));
}

TEST_F(RepairTest, ASubstituteHasRoomForTheWeightsThatWereSet) {
  memory[3] = 1 << 30;
  claims[1][0] = 1 << 30;
  up.erase(0);
  EXPECT_EQ(repaired(kSecond).front(), (Holder{2, true}));
}

TEST_F(RepairTest, WithoutTheMemoryASubstituteHoldsButDoesNotCompute) {
  const Blueprint& run = *context.run;
  memory[3] = 1;
  // It would do, but for node 2's own module.
  memory[2] = static_cast<std::int64_t>(model_bytes(run.model) + least_bytes(run.model, run.wiring, 0)) + 1;
  up.erase(0);
  EXPECT_EQ(repaired(kSecond), (Holders{{3, false}, {1, true}, {0, false}}));
  EXPECT_TRUE(repair_placement(context, detector).moves.empty());
}

class RepairOnFiveNodesTest : public RepairTest {
 protected:
  RepairOnFiveNodesTest() : RepairTest(with_a_fifth_node()) {}
  static myelin::Setup with_a_fifth_node() {
    myelin::Setup setup = with_copies(2);
    setup.nodes.push_back({.name = "n4", .machine = 4});
    return setup;
  }
};

TEST_F(RepairOnFiveNodesTest, AModuleThatIsOnlyHeldGoesToANodeThatReturnsWithTheMemory) {
  memory[2] = memory[3] = 1;
  up.erase(0);
  catch_up(0, repaired(kSecond)[0].node);
  up.erase(1);
  catch_up(0, repaired(kSecond)[1].node);
  ASSERT_EQ(repaired(), (Holders{{3, false}, {2, false}}));
  EXPECT_EQ(repaired(kSecond), (Holders{{3, false}, {2, false}}));
  up.insert(4);
  EXPECT_EQ(repaired(kSecond), (Holders{{4, true}, {2, false}, {3, false}}));
  catch_up(0, 4);
  EXPECT_EQ(repaired(), (Holders{{4, true}, {2, false}}));
}

TEST_F(RepairWithOneCopyTest, ANewStandbyIsOneWithTheMemory) {
  memory[3] = 1;
  up.erase(0);
  EXPECT_EQ(repaired(kSecond), (Holders{{1, true}, {2, false}, {0, false}}));
}

TEST_F(RepairWithOneCopyTest, AStandbyWithoutTheMemoryLeavesTheComputingToAnother) {
  memory[1] = 1;
  up.erase(0);
  EXPECT_EQ(repaired(kSecond), (Holders{{3, true}, {1, false}, {0, false}}));
}

}  // namespace
}  // namespace myelin
