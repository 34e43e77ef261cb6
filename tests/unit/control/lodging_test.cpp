#include "control/repair/lodging.h"

#include <fmt/format.h>

#include <set>

#include "control/repair/repair.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

constexpr Tick kLodgedAt = 2 * kChunkTicks + 10 * kBlockTicks;

// The leg, whose keepers are nodes 1 and 2.
class LodgingTest : public ::testing::Test, protected testing::LoneNode {
 protected:
  static constexpr ModuleId kLeg = 1;

  // Unpaced, so that a copy is level once it is live.
  static myelin::Setup unpaced() {
    myelin::Setup setup = testing::example_setup();
    setup.options.paced = false;
    setup.options.reserves = true;
    return setup;
  }
  explicit LodgingTest(myelin::Setup setup = unpaced()) : LoneNode(std::move(setup)) {
    context.progress.phase = Phase::kRunning;
    context.progress.saved = kLodgedAt;
    context.progress.clock = 1;
    context.start_clock({1, 0}, context.now);
    for (const auto& [module, node] : {std::pair{0, 0}, {0, 1}, {1, 1}, {1, 2}}) catch_up(node, module);
    repaired(3 * kSecond);
  }

  CopyStatus& catch_up(NodeId node, ModuleId module = kLeg) {
    return copies[node][module] = {.module = module,
                                   .live = true,
                                   .durable = kLodgedAt,
                                   .gap_from = 2 * kChunkTicks,
                                   .gap_to = 2 * kChunkTicks,
                                   .held = kLodgedAt};
  }
  std::vector<Holder>& holders() { return context.placement.holders[kLeg]; }
  // Each holder's node, with a star if it computes, and how it visits.
  std::string repaired(Nanos time = kMillisecond) {
    run_for(time, [&] {
      for (const NodeId node : up) {
        msg::Report report;
        for (const auto& [module, status] : copies[node]) report.copies.push_back({status});
        detector.receive(node, report);
      }
      detector.review();
    });
    for (const entry::Move& move : repair_placement(context, detector).moves)
      context.placement.holders[move.module] = move.holders;
    constexpr std::array kVisits{"", " called", " relieved", " stores", " parts"};
    std::vector<std::string> names;
    for (const Holder& holder : holders())
      names.push_back(fmt::format("{}{}{}", holder.node, holder.computes ? "*" : "",
                                  kVisits.at(static_cast<std::size_t>(holder.visit))));
    return fmt::to_string(fmt::join(names, ", "));
  }
  void move_to(NodeId node) {
    lodge(holders(), 0, node);
    catch_up(node);
    repaired();
  }

  FailureDetector detector{context};
  std::set<NodeId> up{0, 1, 2, 3};
  std::map<NodeId, std::map<ModuleId, CopyStatus>> copies;
};

TEST_F(LodgingTest, TheKeeperComputesUntilItsGuestCouldGoOnAlone) {
  lodge(holders(), 0, 3);
  EXPECT_EQ(repaired(), "1*, 2*, 3* called");
  catch_up(3).live = false;
  EXPECT_EQ(repaired(), "1*, 2*, 3* called");
  catch_up(3).base = kMaxTick;
  EXPECT_EQ(repaired(), "1*, 2*, 3* called");
  EXPECT_EQ(context.placement.computer(kLeg, 0), 1);
  EXPECT_EQ(context.placement.bound_for(kLeg, 0), 3);
  catch_up(3).gap_from = 0;
  EXPECT_EQ(repaired(), "1, 2*, 3* called");
  EXPECT_EQ(context.placement.computer(kLeg, 0), 3);
}

TEST_F(LodgingTest, AHeadStartTakesOverOnceItHasTheSpikesUnderWayAndTheLastGuestStoresUntilItCounts) {
  move_to(3);
  lodge(holders(), 0, 0);
  CopyStatus& next = copies[0][kLeg] = {.module = kLeg, .live = true, .head_start = kLodgedAt + 1};
  EXPECT_EQ(repaired(), "1, 2*, 3* relieved, 0* called");
  next.head_start = kLodgedAt - kLongestReach;
  EXPECT_EQ(repaired(), "1, 2*, 3 stores, 0* called");
  EXPECT_EQ(repaired(kSecond), "1, 2*, 3 stores, 0* called");
  catch_up(0);
  EXPECT_EQ(repaired(), "1, 2*, 0* called");
}

TEST_F(LodgingTest, AHeadStartIsASourceOnlyOfWhatItHas) {
  lodge(holders(), 0, 3);
  const Tick start = kLodgedAt - kLongestReach;
  const CopyStatus& guest = copies[3][kLeg] = {.module = kLeg, .live = true, .head_start = start};
  EXPECT_EQ(repaired(), "1, 2*, 3* called");
  EXPECT_TRUE(head_start_serves(context, detector, guest, 3, 1));
  EXPECT_FALSE(head_start_serves(context, detector, guest, 3, 0)) << "a substitute needs a whole tail";
  lodge(holders(), 0, 0);
  EXPECT_TRUE(head_start_serves(context, detector, guest, 3, 0));
  copies[1][kLeg].held = start - kBlockTicks;
  repaired();
  EXPECT_FALSE(head_start_serves(context, detector, guest, 3, 1));
}

// The run is paced, and the eye has a short link to the leg. Node 1 computes both, and is early.
class ShortLinkTest : public LodgingTest {
 protected:
  static myelin::Setup joined() {
    myelin::Setup setup = testing::example_setup();
    setup.model = parse_model(R"(
      module = [{ name = "eye", population = [{ name = "p", size = 8, cell = "IF_curr_exp" }] },
                { name = "leg", population = [{ name = "p", size = 8, cell = "IF_curr_exp" }] }]
      projection = [{ from = "eye", to = "leg", connect = { fixed_outdegree = 3 }, weight = 4.0, delay = 2 }])");
    setup.options.sensor_modes.clear();
    return setup;
  }
  ShortLinkTest() : LodgingTest(joined()) {
    for (const ModuleId module : {0, 1}) be_early(1, module, kLodgedAt);
    repaired(10 * kMillisecond);
  }
  void be_early(NodeId node, ModuleId module, Tick ticks_on_time) {
    CopyStatus& status = catch_up(node, module);
    status.computed = kLodgedAt;
    status.ticks_on_time = ticks_on_time;
  }
};

TEST_F(ShortLinkTest, AGuestTakesOverOnlyOnceItHasStayedOnTimeUnlessTheRunIsLate) {
  lodge(holders(), 0, 3);
  be_early(3, kLeg, kBlockTicks);
  EXPECT_EQ(repaired(), "1*, 2*, 3* called");
  be_early(3, kLeg, 3 * kBlockTicks);
  EXPECT_EQ(repaired(), "1, 2*, 3* called");

  lodge(holders(), 0, 1);
  be_early(1, kLeg, 0);
  EXPECT_EQ(repaired(), "1*, 2*, 3* relieved");
  context.progress.lateness_us = 1000;
  EXPECT_EQ(repaired(), "1*, 2*");
}

TEST_F(ShortLinkTest, InARunThatIsFarBehindAGuestMayTrailByHalfABlock) {
  lodge(holders(), 0, 3);
  be_early(3, kLeg, 0);
  context.progress.lateness_us = 1'000'000;
  copies[1][kLeg].computed = 2000;
  copies[3][kLeg].computed = 2000 - kBlockTicks;
  EXPECT_EQ(repaired(), "1*, 2*, 3* called");
  copies[3][kLeg].computed = 2000 - kBlockTicks / 2;
  EXPECT_EQ(repaired(), "1, 2*, 3* called");
}

TEST_F(ShortLinkTest, BothAreTakenOverTogether) {
  lodge(context.placement.holders[0], 1, 3);
  lodge(holders(), 0, 3);
  for (const ModuleId module : {0, 1}) {
    be_early(3, module, 3 * kBlockTicks);
    be_early(3, 1 - module, 0);
    EXPECT_EQ(repaired(), "1*, 2*, 3* called");
    EXPECT_EQ(context.placement.computer(0, 1), 1);
  }
  be_early(3, 0, 3 * kBlockTicks);
  EXPECT_EQ(repaired(), "1, 2*, 3* called");
  EXPECT_EQ(context.placement.computer(0, 1), 3);
}

TEST_F(LodgingTest, AGuestHandsOnToAnotherAndThatBackToTheKeeper) {
  move_to(3);
  lodge(holders(), 0, 0);
  EXPECT_EQ(repaired(), "1, 2*, 3* relieved, 0* called");
  catch_up(0);
  EXPECT_EQ(repaired(), "1, 2*, 0* called");
  lodge(holders(), 0, 1);
  copies[1][kLeg].live = false;
  EXPECT_EQ(repaired(), "1*, 2*, 0* relieved");
  catch_up(1);
  EXPECT_EQ(repaired(), "1*, 2*");
}

TEST_F(LodgingTest, AMoveThatIsCalledOffOrWhoseGoalFailsLeavesTheCopyWhereItIs) {
  move_to(3);
  lodge(holders(), 0, 0);
  lodge(holders(), 0, 3);
  EXPECT_EQ(repaired(), "1, 2*, 3* called");
  lodge(holders(), 0, 0);
  up.erase(0);
  EXPECT_EQ(repaired(kSecond), "1, 2*, 3* called");
}

TEST_F(LodgingTest, AGuestGoesOnlyOnceBothKeepersHaveSyncedAllThatItVouchedForAndWrittenItsChunks) {
  move_to(3);
  lodge(holders(), 0, 1);
  copies[2][kLeg].durable -= kBlockTicks;
  EXPECT_EQ(repaired(), "1*, 2*, 3 parts");
  CopyStatus& keeper = catch_up(2);
  keeper.gap_from = keeper.gap_to = kChunkTicks;
  EXPECT_EQ(repaired(), "1*, 2*, 3 parts");
  catch_up(2).gap_to = 3 * kChunkTicks;
  EXPECT_EQ(repaired(), "1*, 2*, 3 parts");
  catch_up(2);
  context.progress.saved += kBlockTicks;
  for (const NodeId node : {1, 2}) copies[node][kLeg].held += kBlockTicks;
  EXPECT_EQ(repaired(), "1*, 2*");
}

TEST_F(LodgingTest, AGuestStoresOnWhileAKeeperLags) {
  move_to(3);
  lodge(holders(), 0, 1);
  copies[2][kLeg].durable -= 8 * kBlockTicks;
  EXPECT_EQ(repaired(), "1*, 2*, 3 stores");
}

TEST_F(LodgingTest, TheCopyComesHomeIfItsGuestFails) {
  move_to(3);
  up.erase(3);
  EXPECT_EQ(repaired(kSecond), "1*, 2*");
}

TEST_F(LodgingTest, ItComesHomeIfItsGuestIsDrainedOrTheRunStops) {
  move_to(3);
  context.progress.draining = {3};
  EXPECT_EQ(repaired(), "1*, 2*, 3* relieved");
  EXPECT_EQ(repaired(), "1*, 2*");
  move_to(0);
  context.progress.phase = Phase::kFinished;
  EXPECT_EQ(repaired(), "1*, 2*");
}

TEST_F(LodgingTest, TheGuestOfALostKeeperTakesItsPlace) {
  move_to(3);
  lodge(holders(), 1, 0);
  catch_up(0);
  copies[3][kLeg].gap_from = 0;
  EXPECT_EQ(repaired(), "1, 2, 3* called, 0* called");
  up.erase(1);
  EXPECT_EQ(repaired(kSecond), "3*, 2, 1, 0* called");
}

TEST_F(LodgingTest, TwinsNeverShareAGuest) {
  move_to(3);
  EXPECT_FALSE(can_lodge_on(context, detector, holders(), 1, 3));
  EXPECT_FALSE(can_lodge_on(context, detector, holders(), 1, 1));
  EXPECT_TRUE(can_lodge_on(context, detector, holders(), 1, 0));
}

TEST_F(LodgingTest, AChunkIsKeptOnlyWhileBothKeepersAnswerThatTheyHaveIt) {
  EXPECT_EQ(kept_until(context, detector, kLeg), 2 * kChunkTicks);
  copies[2][kLeg].gap_from = kChunkTicks;
  repaired();
  EXPECT_EQ(kept_until(context, detector, kLeg), kChunkTicks);
  run_for(kSecond, [] {});
  EXPECT_EQ(kept_until(context, detector, kLeg), 0);
}

TEST_F(LodgingTest, TheReserveIsTheThirdDiskUnlessAGuestComputes) {
  context.placement.reserves[kLeg] = 0;
  holders() = call_third_disks(context, detector).moves.at(0).holders;
  catch_up(0).live = false;
  EXPECT_EQ(repaired(), "1*, 2*, 0 stores");
  move_to(3);
  EXPECT_EQ(repaired(), "1, 2*, 3* called");
  EXPECT_TRUE(call_third_disks(context, detector).moves.empty());
}

}  // namespace
}  // namespace myelin
