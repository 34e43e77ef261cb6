// A robot in lock-step while a node is lost. Simulated time is the same in every run, so it can be a pass
// mark.
#include "client/steps/steps.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "engine/engine.h"
#include "model/load.h"
#include "sim/growth/brains.h"

namespace myelin::sim {
namespace {

constexpr Nanos kLongestStep = 30 * kMillisecond;
constexpr NodeId kNodes = 5;

// It steps while it is told to, and times each step.
class Robot final : public Actor {
 public:
  Robot(Host& host, const std::shared_ptr<const Setup>& setup)
      : host_(host), client_(host, setup), steps_(*setup, client_) {}

  void receive(Peer from, ByteView message) override { client_.receive(from, message); }
  void disconnected(Peer peer) override { client_.disconnected(peer); }
  Nanos poll() override {
    const Nanos now = host_.now();
    Nanos wake = steps_.advance(now);
    if (steps_.ready()) {
      take();
      longest = std::max(longest, now - began_);
      ended_unsaved += steps_.seen_saved() < steps_.stepped() ? 1 : 0;
    }
    if (stepping && !steps_.under_way()) {
      steps_.begin(5, {{.same = std::vector{1.0F}}}, true, std::nullopt);
      wake = began_ = now;
    }
    return std::min({wake, client_.poll(), now + kMillisecond});
  }
  const Steps& steps() const { return steps_; }

  bool stepping = true;
  bool may_fail = false;
  Tick returned = 0;
  Nanos longest = 0;
  int ended_unsaved = 0;

 private:
  void take() {
    try {
      steps_.take();
      returned = steps_.next();
    } catch (const std::exception&) {
      if (!may_fail) throw;
      stepping = false;
    }
  }

  Host& host_;
  Client client_;
  Steps steps_;
  Nanos began_ = 0;
};

// Nodes 0 to 2 keep the input log, and nodes 0 to 3 hold the modules.
std::shared_ptr<const Setup> stepped_setup(bool actuator) {
  std::string text =
      "sensor = [{name = 's', to = 'm0', channels = 1, gain = 0.1, deadline = 5, delay = 20}]\n";
  if (actuator) text += "actuator = [{name = 'a', from = 'm1', channels = 1, tau = 30.0}]\n";
  text +=
      module_text(0) + module_text(1) +
      "[[projection]]\nfrom = 'm0'\nto = 'm1'\nconnect = {fixed_outdegree = 1}\nweight = 0.1\ndelay = 5\n";
  Setup setup{.id = 1, .numerics = kNumericsVersion, .model = parse_model(text)};
  setup.options = {.end = 1'000'000, .paced = false, .sensor_modes = {SensorMode::kLockstep}};
  setup.options.lockstep = true;
  for (NodeId node = 0; node < kNodes; ++node)
    setup.nodes.push_back({.name = fmt::format("n{}", node), .threads = 2, .machine = node});
  setup.plan = {.homes = {{0, 1}, {2, 3}}, .work = {0.1, 0.1}, .members = {0, 1, 2}};
  return std::make_shared<Setup>(std::move(setup));
}

using Fault = void (Machine::*)();

void expect_quick_steps(bool actuator, Nanos idle, NodeId node, Fault fault) {
  Brains run(stepped_setup(actuator), {.compute = 20 * kMicrosecond, .compute_threads = 2});
  run.client().commands().open(true);
  Machine& machine = run.world.add_client();
  machine.start([&](Host& host) { return std::make_unique<Robot>(host, run.setup); });
  auto& robot = *static_cast<Robot*>(machine.actor());
  ASSERT_TRUE(run.world.run_until([&] { return run.saved() > 500; }, 5 * kSecond));
  EXPECT_TRUE(actuator || robot.ended_unsaved == 0);

  robot.stepping = false;
  run.world.run_for(idle);
  (run.world[node].*fault)();
  robot.stepping = true;
  robot.longest = 0;
  run.world.run_for(2 * kSecond);
  EXPECT_LE(robot.longest, kLongestStep);

  robot.ended_unsaved = 0;
  const Tick stepped = robot.steps().next();
  run.world.run_for(200 * kMillisecond);
  EXPECT_GT(run.saved(), stepped);
  EXPECT_TRUE(actuator || robot.ended_unsaved == 0) << "steps wait to be saved again";
}

void expect_quick_steps(bool actuator, Nanos idle) {
  for (NodeId node = 0; node < kNodes; ++node) {
    for (int kind = 0; const Fault fault : {&Machine::kill, &Machine::lose_power, &Machine::pause}) {
      SCOPED_TRACE(fmt::format("node {}, fault {}", node, kind++));
      expect_quick_steps(actuator, idle, node, fault);
    }
  }
}

TEST(LostNode, HoldsNoStepUpForLong) { expect_quick_steps(true, 0); }
TEST(LostNode, HoldsNoStepUpForLongWithoutAnActuator) { expect_quick_steps(false, 0); }
TEST(LostNode, HoldsNoStepUpForLongAfterTheRobotWasIdle) {
  for (const bool actuator : {true, false}) expect_quick_steps(actuator, 2 * kSecond);
}

TEST(Stop, SavesEveryStepThatHasReturned) {
  for (Tick before = 100; before < 200; before += 10) {
    Brains run(stepped_setup(true), {.compute = 20 * kMicrosecond, .compute_threads = 2}, before);
    run.client().commands().open(true);
    Machine& machine = run.world.add_client();
    machine.start([&](Host& host) { return std::make_unique<Robot>(host, run.setup); });
    ASSERT_TRUE(run.world.run_until([&] { return run.saved() > before; }, 5 * kSecond));
    auto& robot = *static_cast<Robot*>(machine.actor());
    robot.may_fail = true;
    run.client().commands().stop();
    ASSERT_TRUE(run.world.run_until([&] { return run.view().ended(); }, kSecond / 2));
    run.world.run_for(kSecond);
    EXPECT_GE(run.saved(), robot.returned);
  }
}

TEST(Stop, WaitsForReturnedStepsAlsoUnderANewLeader) {
  // The actuator is moved to m0, which does not wait for m1.
  auto setup = std::make_shared<myelin::Setup>(*stepped_setup(true));
  setup->model.actuators[0].from.module = 0;
  setup->plan.homes[1] = {3, 4};
  Brains run(setup, {.compute = 20 * kMicrosecond, .compute_threads = 2});
  run.client().commands().open(true);
  Machine& machine = run.world.add_client();
  machine.start([&](Host& host) { return std::make_unique<Robot>(host, run.setup); });
  ASSERT_TRUE(run.world.run_until([&] { return run.saved() > 100; }, 5 * kSecond));
  auto& robot = *static_cast<Robot*>(machine.actor());
  robot.may_fail = true;
  for (const NodeId holder : {3, 4}) run.world[holder].pause();
  ASSERT_TRUE(run.world.run_until([&] { return robot.returned > run.saved() + 200; }, 5 * kSecond));

  run.client().commands().stop();
  run.world.run_for(2 * kSecond);
  run.world[run.view().leader()].kill();
  run.world.run_for(3 * kSecond);
  for (const NodeId holder : {3, 4}) run.world[holder].resume();
  ASSERT_TRUE(run.world.run_until([&] { return run.view().ended(); }, 10 * kSecond));
  EXPECT_EQ(run.view().progress().failure, "");
  EXPECT_GE(run.saved(), robot.returned);
}

}  // namespace
}  // namespace myelin::sim
