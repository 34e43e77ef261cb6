// A cluster whose file is edited, and the commands that its operator gives.
#pragma once

#include "client/client.h"
#include "control/refounding.h"
#include "sim/cluster/scenario.h"
#include "sim/world/world.h"

namespace myelin::sim {

class Site {
 public:
  static constexpr NodeId kMachines = 16;

  // Starts the machines of the scenario's setup.
  Site(std::uint64_t seed, const Scenario& scenario);

  World& world() { return world_; }
  const std::vector<NodeId>& listed() const { return listed_; }
  // With the present file, in an order of its own.
  void start(NodeId machine);
  // These two edit the file, and then restart the nodes one by one. The first does nothing once no machine is
  // left.
  void add_machine();
  void retire(NodeId machine);
  void cut_power();
  // It stays in the file, but does not start.
  NodeId broken = kNoNode;
  // The listed machines, as the nodes of a new run.
  std::vector<NodeSpec> specs() const;
  NodeId machine_of(NodeId node) const;

  // The run that commands are about, as its folder has it.
  Setup& folder() { return stored_; }
  // These throw RunError where the command would fail. The first two return once `saved` ticks are.
  void found(Tick saved);
  void resume(Tick end, Tick saved);
  void await_end() {
    await("the end", [&] { return view().progress().over(); });
  }
  Progress stop();
  // Kills the command that long after it began.
  void attempt(Intent intent, Nanos time);
  void end_command() { command_.kill(); }
  // Reads every stream to its end.
  void read_everything();
  // Whether every node would take a new run. They are left with it.
  bool takes_another_run();
  const ClusterView& view() const { return client_->cluster(); }

 private:
  void roll();
  // As a run's folder gives it.
  std::shared_ptr<const Setup> present(Setup setup) const;
  Actor& command(const Setup& setup, const std::function<std::unique_ptr<Actor>(Host&)>& make);
  void connect(const Setup& setup);
  std::optional<Refounding> refound(Intent intent, Nanos time);
  void await(const char* what, const std::function<bool()>& done);

  World world_;
  Machine& command_;
  Setup stored_;
  std::vector<NodeId> listed_;
  NodeId unused_;
  std::shared_ptr<const Setup> setup_;  // of the command
  Client* client_ = nullptr;
};

}  // namespace myelin::sim
