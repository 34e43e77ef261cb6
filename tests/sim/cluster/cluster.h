#pragma once

#include "node/node.h"
#include "sim/cluster/history.h"
#include "sim/cluster/plants.h"
#include "sim/cluster/scenario.h"
#include "sim/world/world.h"

namespace myelin::sim {

// What happened how often, and the worst of what was measured.
struct Tally {
  std::map<std::string, std::int64_t> counts;
  std::map<std::string, std::vector<Nanos>> times;
};

// The production nodes on simulated machines, watched from outside.
class Cluster {
 public:
  Cluster(std::uint64_t seed, const Scenario& scenario, Plant plant, Tally& tally);
  ~Cluster();
  // The one that this thread runs.
  static Cluster* current() { return current_; }

  const Scenario& scenario() const { return scenario_; }
  const Setup& setup() const { return *scenario_.setup; }
  NodeId nodes() const { return setup().nodes.size(); }
  Plant plant() const { return plant_; }
  World& world() { return world_; }
  Random& random() { return world_.random(); }
  Misdelivery& misdelivery() { return misdelivery_; }
  History& history() { return history_; }
  Tally& tally() { return tally_; }

  // Does nothing to a node that runs, or is gone.
  void start(NodeId node);
  void start_all();
  // Of those that are not gone. The first: the leader has answered a report of its present process.
  bool all_heard() { return every_node(false); }
  bool all_settled() { return every_node(true); }
  void destroy(NodeId node);
  bool gone(NodeId node) const { return gone_[node]; }
  std::size_t machines_left() const;
  // A machine that went for good and has not been replaced yet, if any.
  NodeId last_gone() const { return degraded != kNoNode && gone(degraded) ? degraded : kNoNode; }
  // By how much the clocks of the first `machines` have been stepped, together.
  Nanos stepped(std::uint32_t machines);
  // The last to send a bulletin.
  NodeId leader() const { return leader_; }
  // The newest that any node has shown.
  const Progress& progress() const { return progress_; }
  const Placement& placement() const { return placement_; }

  // It was a holder within the longest reach of the last save, and so still keeps its tail.
  bool was_just_released(ModuleId module, NodeId node) const;

  struct Mark {
    Tick saved = 0;
    std::int64_t entries = 0;
    Tick computed = 0;
  };
  // How far the run had come by a true time.
  Mark mark_at(Nanos time) const { return std::prev(marks_.upper_bound(time))->second; }
  // How far it had come when the saved mark got to a tick, which it has.
  Mark mark_reaching(Tick saved) const;

  // Counts an event, and prints it with --verbose.
  void note(const std::string& event, NodeId node = kNoNode);
  // Runs the world until `done`, which is tested every few milliseconds. Throws Violation after `limit`.
  void await(const char* what, Nanos limit, const std::function<bool()>& done);

  // The machine whose disk is lost, old or damaged, until the run reports full redundancy again.
  NodeId degraded = kNoNode;
  bool may_fail = false;
  Tick computed = 0;               // the furthest that any copy has got
  NodeId emptied = kNoNode;        // the last to get an empty disk
  std::function<void()> on_saved;  // after the saved mark has moved
  std::function<void(NodeId)> on_checkpoint;
  // After a guest has taken a step, with the module's holders before and since.
  std::function<void(std::vector<NodeId>)> on_move;
  struct Step {
    NodeId node = 0;
    ModuleId module = 0;
    Tick tick = 0;
    Nanos finished = 0;
  };
  std::function<void(const Step&, TickOutput&)> on_step;

 private:
  friend class WatchedNode;
  bool every_node(bool settled);
  void see_progress(const Progress& progress);
  void see_placement(const msg::PlacementChanges& changes);  // in moves.cpp

  static inline thread_local Cluster* current_ = nullptr;

  const Scenario& scenario_;
  Plant plant_;
  Tally& tally_;
  History history_;
  Misdelivery misdelivery_;
  Progress progress_;
  Placement placement_ = initial_placement(setup());
  std::map<Nanos, Mark> marks_{{0, {progress_.saved}}};
  std::map<std::pair<ModuleId, NodeId>, Tick> released_;  // the saved mark at that time
  NodeId leader_;
  std::vector<bool> gone_;
  World world_;
};

}  // namespace myelin::sim
