#pragma once

#include "sim/archive/stored_copy.h"
#include "sim/life_cycle/site.h"

namespace myelin::sim {

// One seed's cluster through many runs. Between and beside them it loses one machine's data at a time, has
// machines added and retired, and has runs halted, stopped, resumed and deleted.
class ClusterLife {
 public:
  explicit ClusterLife(std::uint64_t seed);
  // Throws Violation, or RunError where a command would fail.
  void live();
  World& world() { return world_; }

 private:
  Random& random() { return world_.random(); }
  std::vector<NodeId> working() const;
  NodeId any_machine() { return working()[random().below(working().size())]; }
  void start_all();

  void add_run();
  void interrupt_run();
  void resume_run();
  void note_end(SavedRun& run, const Progress& progress);
  void delete_run();

  void lose_data();
  void rot(Disk& disk);
  void retire(NodeId machine);
  void disturb_repair();
  void await_repair();
  std::string shortfall(bool rebuild);

  Site site_;
  bool in_parts_;
  World& world_ = site_.world();
  std::vector<SavedRun> runs_;
  std::vector<RunId> deleted_;
};

}  // namespace myelin::sim
