#pragma once

#include "client/client.h"
#include "sim/archive/stored_copy.h"
#include "sim/world/world.h"

namespace myelin::sim {

// One seed's cluster through many runs. Between and beside them it loses one machine's data at a time, has
// machines replaced, and has runs resumed and deleted.
class ClusterLife {
 public:
  explicit ClusterLife(std::uint64_t seed);
  // Throws Violation.
  void live();
  World& world() { return world_; }

 private:
  Random& random() { return world_.random(); }
  NodeId nodes() const { return names_.size(); }
  NodeId any_node();
  void start(NodeId node);
  void start_all();
  void await(const std::string& what, const std::function<bool()>& done);

  void run_to(SavedRun& run, Tick end);
  void add_run();
  void resume_run();
  void delete_run();

  void lose_data();
  void rot(Disk& disk);
  void replace_machine(NodeId node);
  void disturb_repair();
  void await_repair();
  std::string shortfall(bool rebuild);

  std::vector<std::string> names_;  // by the number of the simulated machine
  World world_;
  unsigned machines_bought_;
  NodeId absent_ = kNoNode;  // it is still in the cluster file
  std::vector<SavedRun> runs_;
  std::vector<RunId> deleted_;
};

}  // namespace myelin::sim
