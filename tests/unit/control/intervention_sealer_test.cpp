#include "model/intervention.h"
#include "model/limits.h"
#include "unit/control/sealer_fixture.h"

namespace myelin {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

struct InterventionSealerTest : SampleSealerTest {
  static myelin::Setup intervening() {
    myelin::Setup setup = with_mode(SensorMode::kLive);
    setup.model.sensors[0].kind = Sensor::Kind::kInterventions;
    return setup;
  }
  InterventionSealerTest() : SampleSealerTest(intervening()) {}

  static std::vector<float> lesion(std::uint64_t sender = 0, std::uint64_t call = 1) {
    return pack_intervention({.kind = Intervention::Kind::kSilence, .group = {0, {{0, 8}}}},
                             sender << kStampCountBits | call);
  }
  static std::vector<float> filler(std::size_t size = limits::kSampleValues) {
    std::vector<float> values = lesion();
    values.resize(size);
    return values;
  }
  void take_over() {
    log.reign = 2;
    wait(30);
    end_hearing();
    commit();
  }
};

TEST_F(InterventionSealerTest, OneThatAStopRefusedDoesNotActAfterTheResume) {
  log.reign = 0;
  offer(10, lesion());
  log.proposals = {entry::Stop{}, entry::Prepare{2, 50'000}, entry::Start{}};
  context.clock.observe({2, 0}, 0, 0);
  commit();
  offer(11, lesion());
  take_over();
  EXPECT_EQ(ledger.progress().totals.inputs_accepted + ledger.progress().totals.inputs_late, 0);
}

TEST_F(InterventionSealerTest, OneThatIsAcceptedStaysSoWhenTheRunIsStoppedBeforeItsTick) {
  offer(100, lesion());
  log.proposals.emplace_back(entry::Stop{});
  commit();
  offer(100, lesion());
  EXPECT_THAT(answers(), ElementsAre("100 accepted", "100 accepted"));
}

TEST_F(InterventionSealerTest, OneThatCameBeforeTheMemberKnewThePhaseIsJudgedByItsArrival) {
  log.reign = 0;
  wait(100);
  context.progress.phase = Phase::kPreparing;
  offer(50, lesion());
  offer(99, lesion());
  context.progress.phase = Phase::kRunning;
  take_over();
  EXPECT_THAT(answers(), ElementsAre("50 late", "99 accepted"));
}

TEST_F(InterventionSealerTest, AFollowerBearsWitness) {
  log.reign = 0;
  offer(1, lesion());
  wait(20);
  EXPECT_EQ(witnessed().size(), 1);
}

TEST_F(InterventionSealerTest, AFollowerPassesOneOnEarlyForAClientThatCannotReachTheLeader) {
  log.reign = 0;
  offer(1000, lesion());
  for (const auto& [unreached, passed] : {std::pair(2U, 0U), {1U, 1U}, {1U, 0U}}) {
    msg::Offers offers{.clock = 1, .unreached = unreached};
    sealer.receive(kFirstClient, offers);
    EXPECT_EQ(witnessed().size(), passed);
  }
}

TEST_F(InterventionSealerTest, OneThatTheLeaderGotLateWaitsForAWitness) {
  wait(4);
  run_for(30 * kTickLength, [] {});
  offer(4, lesion());
  msg::Offers offers{.offers = {{{4, lesion()}}}, .clock = 1, .witnessed = true};
  sealer.receive(1, offers);
  wait(20);
  commit();
  EXPECT_THAT(answers(), ElementsAre("4 accepted"));
}

TEST_F(InterventionSealerTest, ThoseOfATickActInTheOrderOfTheLogAndOfEachProgramsCalls) {
  offer(100, lesion(9, 2));
  commit();
  take_over();
  offer(100, lesion(3, 1));
  offer(100, lesion(9, 1));
  offer(100, lesion(9, 3));
  wait(100);
  commit();
  std::vector<float> expected;
  for (const auto& next : {lesion(9, 1), lesion(9, 2), lesion(3, 1), lesion(9, 3)})
    expected.insert(expected.end(), next.begin(), next.end());
  const Raster fed = ledger.samples(0).since(0);
  EXPECT_TRUE(std::ranges::equal(bytes_of(fed.floats_at(100)), bytes_of(expected)));
}

TEST_F(InterventionSealerTest, OneThatFoundNoRoomIsRefusedForGood) {
  entry::Seal full;
  for (Tick tick = 1; tick <= 8; ++tick) full.accepted.push_back({tick, filler()});
  ledger.apply(full);
  offer(500, lesion());
  commit();
  EXPECT_THAT(answers(), ElementsAre(HasSubstr("too many")));
  wait(30);
  commit();
  ASSERT_EQ(ledger.interventions(0).waiting_values(), 0);
  offer(500, lesion());
  commit();
  EXPECT_THAT(answers(), ElementsAre(HasSubstr("too many")));
}

TEST_F(InterventionSealerTest, OneThatHasJustBeenLoggedTakesItsRoomOnlyOnce) {
  entry::Seal nearly_full;
  for (Tick tick = 1; tick <= 8; ++tick) nearly_full.accepted.push_back({tick, filler()});
  nearly_full.accepted.back().values = filler(limits::kSampleValues - 2 * lesion().size());
  ledger.apply(nearly_full);
  offer(500, lesion());
  for (const Entry& entry : std::exchange(log.proposals, {})) ledger.apply(entry);
  offer(501, lesion());
  commit();
  EXPECT_THAT(answers(), ElementsAre("500 accepted", "501 accepted"));
}

}  // namespace
}  // namespace myelin
