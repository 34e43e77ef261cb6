// A cluster whose file is edited, and the commands that its operator gives.
#pragma once

#include "client/client.h"
#include "client/repair/record_check.h"
#include "control/founding/refounding.h"
#include "sim/cluster/scenario.h"
#include "sim/world/world.h"

namespace myelin::sim {

class Site {
 public:
  static constexpr NodeId kMachines = 16;

  // Starts the machines of the scenario's setup.
  Site(std::uint64_t seed, const Scenario& scenario);

  static std::string name_of(NodeId machine);
  static NodeId machine_named(const std::string& name) { return std::stoi(name.substr(1)); }
  // Starts a process that knows only the nodes of `setup`, by their places in it.
  static Actor& start_client(Machine& machine, const Setup& setup,
                             const std::function<std::unique_ptr<Actor>(Host&)>& make);

  World& world() { return world_; }
  const std::vector<NodeId>& listed() const { return listed_; }
  // With the present file or the one that it keeps, in an order of its own.
  void start(NodeId machine);
  // These four edit the file, and then restart the nodes one by one. The first does nothing once no machine
  // is left.
  void add_machine();
  void list(NodeId machine);
  void retire(NodeId machine);
  // The other nodes are left to hear of these.
  void add_without_restarts();
  void remove_without_restarts(NodeId machine);
  // From then on the two share a host, and are lost together.
  void move(NodeId machine, NodeId beside);
  // Of the listed machines: those on its host, and how many hosts there are.
  std::vector<NodeId> on_host_of(NodeId machine) const;
  std::size_t hosts() const;
  NodeId host_of(NodeId machine) const { return hosts_[machine]; }
  const std::string& zone_of(NodeId machine) const { return zones_[hosts_[machine]]; }
  // The listed machines of its zone, or of its host if it has none.
  std::vector<NodeId> in_zone_of(NodeId machine) const;
  void cut_power();
  // It stays in the file, but does not start.
  NodeId broken = kNoNode;
  std::set<NodeId> off;  // likewise
  // By machine: the machines of an earlier file, with which it starts until the nodes are next restarted.
  std::map<NodeId, std::vector<NodeId>> own_files;
  std::set<NodeId> without;  // unlisted machines that commands name with --without
  // Tells the nodes of the present file, as `cluster up` does, and has them retire those.
  void introduce(std::vector<std::string> retired = {});
  // By the present command, for as long as that lasts.
  void begin_drain(NodeId machine);
  // The listed machines, as the nodes of a new run.
  std::vector<NodeSpec> specs() const { return specs_of(listed_); }
  std::vector<NodeSpec> specs_of(const std::vector<NodeId>& machines) const;
  // The last command's run, with the cluster's outsiders, and the machine of one of its nodes.
  const std::shared_ptr<const Setup>& setup() const { return setup_; }
  NodeId machine_of(NodeId node) const;

  // The run that commands are about, as its folder has it.
  Setup& folder() { return stored_; }
  // These throw RunError where the command would fail. The first two return once `saved` ticks are.
  void found(Tick saved);
  void resume(Tick end, Tick saved);
  // The same without a founding, so that the members' files only grow.
  void extend(Tick end, Tick saved);
  void await_end() {
    await("the end", [&] { return view().progress().over(); });
  }
  // Also where it would say that silent nodes may have more.
  Progress stop();
  // Kills the command that long after it began.
  void attempt(Intent intent, Nanos time);
  void end_command() { command_.kill(); }
  // Reads every stream to its end, and shows `see` each item.
  using SeeItem = std::function<void(StreamId, std::int64_t position, ByteView item)>;
  void read_everything(const SeeItem& see = {});
  // What `verify` would complain of first, or a lost snapshot. Empty if there is neither.
  std::string verify();
  bool named_a_zone = false;          // as being at risk, in the last of those
  std::set<RunId> without_snapshots;  // every copy of theirs was damaged
  // One had a single copy, and has not been seen with two since.
  std::set<RunId> with_exposed_snapshots;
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
  void log_view() const;
  void await(const char* what, const std::function<bool()>& done);

  World world_;
  Machine& command_;
  Setup stored_;
  std::vector<NodeId> listed_;
  std::vector<NodeId> hosts_;  // by machine
  NodeId unused_;
  std::vector<std::string> zones_;      // by host
  std::shared_ptr<const Setup> setup_;  // of the command
  Client* client_ = nullptr;
};

}  // namespace myelin::sim
