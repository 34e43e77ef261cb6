#include "control/returned_steps.h"

#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

TEST(ReturnedSteps, AreAwaitedByALeaderThatNeverHeardFromTheRobot) {
  myelin::Setup setup = testing::example_setup();
  setup.options.lockstep = true;
  testing::LoneNode node(std::move(setup));
  Progress& progress = node.context.progress;
  progress.clock = 1;
  progress.phase = Phase::kRunning;
  progress.end = 5000;
  progress.saved = 10;
  progress.sealed = {2000};
  progress.leased = 2128;
  node.context.clock.observe({1, 0}, node.context.now, node.context.now);

  ReturnedSteps steps(node.context, progress);
  steps.begin_stop();
  node.run_for(3 * kSecond, [&] { steps.poll(2000); });
  EXPECT_TRUE(steps.awaited());
  EXPECT_THAT(steps.shortfall(), ::testing::HasSubstr("up to tick 2000"));
}

}  // namespace
}  // namespace myelin
