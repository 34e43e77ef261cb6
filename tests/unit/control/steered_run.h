#pragma once

#include <set>

#include "control/controller.h"
#include "unit/protocol/lone_node.h"

namespace myelin::testing {

// Both modules are on nodes 0 and 1. Nodes 2 and 3 are spares. Each has one thread.
class SteeredRun : public ::testing::Test, protected LoneNode {
 protected:
  struct Machine {
    double slowness = 1;
    Nanos round_trip = kMillisecond;
    Tick lag = -8;
    Tick computed = 0;
    Tick disk_lag = 0;
    std::int64_t memory = 0;
    double stolen = 0;
    bool follows = false;
    HopStages stages;
    MachineTimes times{.cores = 1};
  };

  explicit SteeredRun(const std::function<void(myelin::Setup&)>& change = [](myelin::Setup&) {})
      : LoneNode(one_pair(change)) {
    context.progress = {.phase = Phase::kRunning, .clock = 1};
    context.progress.end = kMaxTick;
    context.clock.observe({1, 0}, context.now, context.now);
    play(3 * kSecond);
  }
  static myelin::Setup one_pair(const std::function<void(myelin::Setup&)>& change) {
    myelin::Setup setup = example_setup();
    setup.plan.homes = {{0, 1}, {0, 1}};
    setup.plan.work = {0.2, 0.2};
    change(setup);
    return setup;
  }

  void report(NodeId node, Tick due) {
    Machine& machine = machines[node];
    msg::Report report{.memory = machine.memory};
    machine.computed = std::max(due - machine.lag, machine.computed + 1);
    for (ModuleId module = 0; module < work.size(); ++module) {
      const Holder* holder = context.placement.find(module, node);
      if (holder != nullptr && reports_times && !holder->computes)
        report.copies.push_back({{.module = module, .durable = due, .held = due}});
      if (holder == nullptr || !holder->computes || machine.memory < 0) continue;
      const auto cost =
          static_cast<Nanos>(work[module] * machine.slowness / (1 - machine.stolen) * kTickLength);
      report.copies.push_back({{.module = module,
                                .computed = machine.computed,
                                .live = true,
                                .durable = due - machine.disk_lag,
                                .held = due,
                                .tick_cost = cost,
                                .tick_events = static_cast<std::uint64_t>(1e6 * work[module]),
                                .follows = machine.follows,
                                .ticks_on_time = machine.computed}});
      machine.stages.round_trip.add(machine.round_trip);
    }
    report.usage.stages = machine.stages;
    if (reports_times) {
      const Nanos passed = context.now - std::exchange(machine.times.at, context.now);
      machine.times.missed += static_cast<Nanos>(static_cast<double>(passed) * machine.stolen);
      report.usage.machine = machine.times;
    }
    if (machine.memory >= 0) detector.receive(node, report);
  }

  // Acts as the leader does, and returns the reasons that it logs.
  std::vector<std::string> play(Nanos time) {
    std::vector<std::string> reasons;
    run_for(time, [&] {
      const Tick due = context.run_time() / kTickLength;
      if (due % 25 != 0) return;
      context.progress.saved = std::max<Tick>(due - 100, 0);
      for (NodeId node = 0; node < machines.size(); ++node) report(node, due);
      detector.review();
      const Rebalancing decided = controller.review();
      reasons.insert(reasons.end(), decided.reasons.begin(), decided.reasons.end());
      if (decided.place.moves.empty()) return;
      ledger.apply(decided.place);
      context.placement = ledger.placement();
    });
    return reasons;
  }

  std::multiset<NodeId> computing() const {
    std::multiset<NodeId> nodes;
    for (const std::vector<Holder>& holders : context.placement.holders) {
      for (const Holder& holder : holders) {
        if (holder.computes) nodes.insert(holder.node);
      }
    }
    return nodes;
  }

  bool reports_times = false;
  std::array<double, 2> work{0.2, 0.2};
  // One with less than no memory is silent.
  std::vector<Machine> machines{context.run->nodes.size()};
  Ledger ledger{*context.run};
  FailureDetector detector{context};
  Controller controller{context, detector};
};

}  // namespace myelin::testing
