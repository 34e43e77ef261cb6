#pragma once

#include "sim/archive/stored_copy.h"
#include "sim/life_cycle/site.h"

namespace myelin::sim {

// One seed's cluster through many runs. Between and beside them it loses one machine's data at a time, has
// machines added, moved and retired, and has runs halted, stopped, resumed and deleted. Whenever `verify` has
// passed it may lose any host at once, and the run must then read, resume and fork.
class ClusterLife {
 public:
  explicit ClusterLife(std::uint64_t seed);
  // Throws Violation, or RunError where a command would fail.
  void live();
  World& world() { return world_; }

 private:
  static constexpr Nanos kPatience = 60 * kSecond;

  Random& random() { return world_.random(); }
  std::vector<NodeId> working() const;
  NodeId any_machine() { return working()[random().below(working().size())]; }
  void start_all();

  void add_run();
  void interrupt_run();
  void resume_run(SavedRun& run);
  void note_end(SavedRun& run, const Progress& progress);
  void delete_run();

  void lose_data();
  void rot(Disk& disk);
  void retire(NodeId machine);
  void move_machine();
  void disturb_repair();
  void await_repair();
  void note_exposed_snapshots();
  std::vector<HostedDisk> durable_disks();
  std::string shortfall(bool rebuild);

  // In go_ahead.cpp.
  void damage_every_module_log(RunId run);
  void damage_every_snapshot(RunId run);
  void await_go_ahead(const Setup& run);
  void lose_host(bool with_its_zone = false);
  void fork_run(SavedRun parent);
  void rely_on_verify();

  Site site_;
  bool in_parts_;
  const bool learns_;
  World& world_ = site_.world();
  std::vector<SavedRun> runs_;
  std::vector<RunId> deleted_;
};

}  // namespace myelin::sim
