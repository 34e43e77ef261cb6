#include "control/input_log/log_spread.h"

#include "unit/control/held_log.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

TEST(LogSpread, SavingWaitsForTheMemberInTheOtherZoneWhileThatAnswers) {
  myelin::Setup setup = testing::example_setup();
  setup.nodes[0].zone = setup.nodes[1].zone = "a";
  testing::LoneNode node(setup);
  FailureDetector detector(node.context);
  detector.receive(2, {.voting = true});
  HeldLog log;
  LogSpread spread;
  const auto limit = [&](LogIndex synced, const Progress& progress) {
    log.synced = synced;
    spread.review(*node.context.run, progress, log, detector);
    return spread.saving_limit();
  };
  const Tick delay = setup.model.sensors[0].delay;
  EXPECT_EQ(limit(10, {.entries = 10, .saved = 32, .sealed = {50}}), kMaxTick);
  EXPECT_EQ(limit(10, {.entries = 20, .saved = 32, .sealed = {90}}), 50 + delay);
  const Progress after_a_save{.entries = 21, .saved = 64, .sealed = {90}};
  EXPECT_EQ(limit(20, after_a_save), 64);
  node.run_for(kSecond, [] {});
  EXPECT_EQ(limit(20, after_a_save), kMaxTick);
}

}  // namespace
}  // namespace myelin
