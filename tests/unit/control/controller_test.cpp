#include "unit/control/steered_run.h"

namespace myelin {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class LateRunTest : public testing::SteeredRun {
 protected:
  explicit LateRunTest(const std::function<void(myelin::Setup&)>& change = [](myelin::Setup&) {})
      : SteeredRun(change) {}

  void set_lag(Tick lag) {
    for (Machine& machine : machines) machine.lag = lag;
  }
};

TEST_F(LateRunTest, TheFasterTwinLeadsUntilTheBurstIsOver) {
  work = {4, 4};
  set_lag(200);
  machines[1].slowness = 5;
  play(200 * kMillisecond);
  EXPECT_THAT(leading_holders(*context.run, context.placement), ElementsAre(0, 0));
  work = {0.05, 0.05};
  set_lag(-8);
  play(2 * kSecond);
  EXPECT_THAT(context.placement.leaders, IsEmpty());
}

TEST_F(LateRunTest, ASlowNodeIsReplacedWhileItsTwinIsLateToo) {
  reports_times = true;
  set_lag(500);
  machines[1].slowness = 5;
  machines[1].lag = 700;
  EXPECT_THAT(play(3 * kSecond), Contains(HasSubstr("from n1 to n3: that node needs")));
  EXPECT_THAT(computing(), ElementsAre(0, 0, 3, 3));
}

TEST_F(LateRunTest, ANodeThatLeavesItsTwinTheOnlySenderIsReplacedThoughItsThreadsWouldDo) {
  reports_times = true;
  set_lag(500);
  machines[1].slowness = 1.8;
  machines[1].lag = 700;
  EXPECT_THAT(play(3 * kSecond), Contains(HasSubstr("moves from n1")));
}

class StayingLateRunTest : public LateRunTest {
 protected:
  StayingLateRunTest() : LateRunTest([](myelin::Setup& setup) { setup.options.stay = true; }) {}

  void expect_verdict(double slowness) {
    set_lag(500);
    machines[1].slowness = slowness;
    machines[1].lag = 700;
    play(3 * kSecond);
    EXPECT_TRUE(detector.ever_slow(1));
    EXPECT_EQ(computing().count(1), 0);
    EXPECT_EQ(computing().size(), 4);
  }
};

TEST_F(StayingLateRunTest, ASlowNodeLosesItsModulesWhileItsTwinIsLateToo) { expect_verdict(5); }

TEST_F(StayingLateRunTest, ANodeThatLeavesItsTwinTheOnlySenderLosesItsModules) { expect_verdict(1.8); }

TEST_F(LateRunTest, ANodeThatOnlyFollowsIsNotBlamed) {
  work = {4, 4};
  set_lag(500);
  machines[1].lag = 900;
  play(5 * kSecond);
  EXPECT_FALSE(detector.ever_slow(1));
}

class LateRunWithReservesTest : public LateRunTest {
 protected:
  LateRunWithReservesTest() : LateRunTest([](myelin::Setup& setup) { setup.options.reserves = true; }) {}
};

TEST_F(LateRunWithReservesTest, AReserveSharesTheBurstOfATwinThatIsLeftAloneAndGoesAfterIt) {
  work = {4, 4};
  set_lag(200);
  machines[1].memory = -1;
  EXPECT_THAT(play(300 * kMillisecond), Contains(HasSubstr("helps with")));
  EXPECT_GT(computing().count(2) + computing().count(3), 0);
  work = {0.2, 0.2};
  set_lag(-8);
  machines[1].memory = 0;
  play(3 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(LateRunWithReservesTest, AHelperRelievesALoneTwinWithoutABurstAndStaysWhileItIsNeeded) {
  work = {0.6, 0.6};
  set_lag(200);
  machines[1].slowness = 1.9;
  EXPECT_THAT(play(200 * kMillisecond), IsEmpty());
  EXPECT_THAT(play(kSecond), ElementsAre(HasSubstr("helps with")));
  set_lag(-8);
  EXPECT_THAT(play(5 * kSecond), IsEmpty());
  EXPECT_EQ(computing().size(), 5);
}

TEST_F(LateRunWithReservesTest, AHelperGoesOnceBothHoldersHaveCaughtUpThoughTheRunIsStillLate) {
  work = {4, 4};
  set_lag(200);
  machines[1].slowness = 3;
  play(300 * kMillisecond);
  ASSERT_EQ(computing().size(), 5);
  work = {0.2, 0.2};
  machines[1].slowness = 1;
  play(300 * kMillisecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(LateRunWithReservesTest, AHelperTakesALostHoldersPlaceAndANewReserveWaitsUntilTheRunIsOnTime) {
  work = {4, 4};
  set_lag(200);
  machines[1].memory = -1;
  play(300 * kMillisecond);
  const ModuleId helped = std::ranges::any_of(context.placement.extras(0), &Holder::helps) ? 0 : 1;
  const NodeId helper = context.placement.reserve(helped);
  work = {0.2, 0.2};
  machines[helper].lag = 215;
  for (int review = 0; review < 60; ++review) {
    play(25 * kMillisecond);
    ASSERT_TRUE(context.placement.find(helped, helper)->computes);
  }
  EXPECT_EQ(context.placement.twin(helped, 0), helper);
  EXPECT_EQ(context.placement.reserve(helped), helper);
  set_lag(-8);
  play(200 * kMillisecond);
  EXPECT_NE(context.placement.reserve(helped), helper);
}

class PoorSpareTest : public LateRunTest {
 protected:
  PoorSpareTest()
      : LateRunTest([](myelin::Setup& setup) {
          setup.options.reserves = true;
          for (NodeSpec& node : setup.nodes) node.conditions = {.round_trip_ms = 3, .tail_ms = 5};
          setup.nodes[3].conditions = {.round_trip_ms = 30, .tail_ms = 60};
        }) {}
};

TEST_F(PoorSpareTest, ItIsNeitherAReserveNorAHelper) {
  work = {4, 4};
  set_lag(200);
  machines[0].slowness = 3;
  machines[1].memory = -1;
  EXPECT_THAT(play(500 * kMillisecond), Contains(HasSubstr("n2 helps with")));
  EXPECT_EQ(computing().count(3), 0);
  EXPECT_THAT(context.placement.reserves, ::testing::Each(::testing::Pair(::testing::_, 2)));
}

TEST_F(LateRunWithReservesTest, AHelperThatTurnsSlowGoesThoughTheOverloadLasts) {
  work = {4, 4};
  set_lag(200);
  machines[1].slowness = 3;
  play(300 * kMillisecond);
  ASSERT_EQ(computing().size(), 5);
  machines[1].slowness = 1;
  machines[2].slowness = machines[3].slowness = 5;
  play(3 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(LateRunWithReservesTest, AHelperHoldsOnWhileAHolderLacksSavedTicks) {
  const auto holders = [&] {
    return context.placement.holders[0].size() + context.placement.holders[1].size();
  };
  work = {4, 4};
  set_lag(200);
  machines[1].slowness = 3;
  play(300 * kMillisecond);
  ASSERT_EQ(holders(), 5);
  machines[1].slowness = 1;
  machines[1].disk_lag = 150;
  machines[2].slowness = machines[3].slowness = 5;
  play(3 * kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
  EXPECT_EQ(holders(), 6);
  machines[1].disk_lag = 0;
  play(200 * kMillisecond);
  EXPECT_EQ(holders(), 4);
}

TEST_F(LateRunWithReservesTest, AHelperThatIsDrainedGoesThoughTheOverloadLasts) {
  work = {4, 4};
  set_lag(200);
  machines[1].slowness = 3;
  play(3 * kSecond);
  ASSERT_EQ(computing().size(), 5);
  context.progress.draining = {2, 3};
  play(kSecond);
  EXPECT_THAT(computing(), ElementsAre(0, 0, 1, 1));
}

TEST_F(LateRunWithReservesTest, NothingChangesWhereNothingWouldBeGained) {
  reports_times = true;
  const std::int64_t version = context.placement.version;
  for (int round = 0; round < 20; ++round) {
    set_lag(round % 3 == 0 ? -8 : 100);
    work.fill(round % 3 == 1 ? 4 : 0.2);
    machines[0].slowness = round % 2 == 0 ? 0.8 : 1.1;
    EXPECT_THAT(play(500 * kMillisecond), IsEmpty());
  }
  EXPECT_EQ(context.placement.version, version);
}

}  // namespace
}  // namespace myelin
