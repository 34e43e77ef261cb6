// Which frames wait for each other, and for how long.
#include <fmt/format.h>

#include "realtime/outlets.h"
#include "unit/protocol/lone_node.h"

namespace myelin {
namespace {

// Modules 0 and 1 each have a link of reach 3 to module 2.
Setup two_senders() {
  Setup setup = testing::example_setup();
  std::string text;
  for (const int module : {0, 1, 2})
    text += fmt::format(
        "[[module]]\nname = 'm{}'\npopulation = [{{name = 'p', size = 2, cell = 'IF_curr_exp'}}]\n", module);
  for (const int module : {0, 1})
    text += fmt::format(
        "[[projection]]\nfrom = 'm{}'\nto = 'm2'\nconnect = 'one_to_one'\nweight = 1\ndelay = 2\n", module);
  setup.model = parse_model(text);
  setup.options.sensor_modes.clear();
  setup.plan = {.homes = {{0, 2}, {0, 2}, {1, 2}}, .work = {1, 1, 1}, .members = {0, 1, 2}, .departures = 1};
  return setup;
}

// Both are at tick 30, and bound for later ones.
class Departures : public ::testing::Test, protected testing::LoneNode {
 protected:
  Departures() : LoneNode(two_senders()) {
    for (const ModuleId module : {0, 1}) {
      ticks.projected[module].reset(30);
      outlets.receive(1, {{{module, 30}}});
      sharing().bound_for[module] = 100;
    }
    outlets.poll(ticks.host->now());
  }

  Sharing& sharing() { return *outlets.audience()->sharing; }
  // Both give the frames that are then sent.
  std::size_t compute(ModuleId module, Tick stop) {
    ticks.projected[module].pad_to(stop);
    worker.review(outlets.audience(), module, 0);
    if (worker.due_since() != kNever) worker.send_due();
    return poll_after(0);
  }
  std::size_t poll_after(Nanos time) {
    next_poll = outlets.poll(ticks.host->now() + time) - ticks.host->now();
    EXPECT_LE(datagrams.size(), 1);
    return datagrams.empty() ? 0
                             : std::get<msg::Frames>(std::exchange(datagrams, {})[0].second).frames.size();
  }

  TickContext ticks{context.host.tick_host(), 0, context.run};
  RunView view{context, std::make_shared<Placement>(context.placement)};
  Outlets outlets{ticks, view};
  FrameSender worker{ticks};
  Nanos next_poll = 0;
};

TEST_F(Departures, ModulesShareTheMessageOfOne) {
  EXPECT_EQ(compute(0, 33), 0);
  EXPECT_EQ(compute(1, 32), 0);
  EXPECT_EQ(compute(1, 33), 2);
}

TEST_F(Departures, AStuckModuleIsWaitedForOnce) {
  EXPECT_EQ(compute(0, 33), 0);
  EXPECT_EQ(next_poll, kTickLength);
  EXPECT_EQ(poll_after(next_poll), 1);
  EXPECT_EQ(compute(0, 36), 1);
}

TEST_F(Departures, NoneWaitsForAModuleThatHasFailedOrMovedAway) {
  ticks.projected[1].close();
  EXPECT_EQ(compute(0, 33), 1);
}

TEST_F(Departures, NoneWaitsForAModuleThatHasMovedHereAndIsCatchingUp) {
  ticks.projected[1].reset(0);
  EXPECT_EQ(compute(0, 33), 1);
}

TEST_F(Departures, NoneWaitsForAModuleThatGivesWay) {
  sharing().bound_for[1] = 0;
  EXPECT_EQ(compute(0, 33), 1);
}

TEST_F(Departures, ABusyThreadKeepsFramesForANodeThatHasJustHadSomeUntilItIsFree) {
  sharing().bound_for[1] = 0;
  EXPECT_EQ(compute(0, 33), 1);
  ticks.projected[1].pad_to(33);
  worker.review(outlets.audience(), 1, 0);
  worker.send_due(true);
  EXPECT_EQ(poll_after(0), 0);
  ASSERT_NE(worker.due_since(), kNever);
  worker.send_due();
  EXPECT_EQ(poll_after(0), 1);
}

}  // namespace
}  // namespace myelin
