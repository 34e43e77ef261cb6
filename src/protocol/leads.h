// Which of a module's computing copies goes first while the run is late. A tick is finished once one copy has
// it, so the busiest node's share of these leads sets the pace.
#pragma once

#include "protocol/state.h"

namespace myelin {

// Above this share of its threads, a node has too little left for its network and for catching up.
inline constexpr double kFullLoad = 0.8;
// From this load on, copies follow. Under a lesser one that does harm, since it cuts the loops within a node.
inline constexpr double kOverload = 2;
// A helper goes on only from a checkpoint that is no further than this behind the saved mark.
inline constexpr Tick kFreshTicks = 4 * kBlockTicks;

// By module: the placement's own choice, or else one that shares the planned work out. Every node comes to
// the same result.
std::vector<NodeId> leading_holders(const Setup& setup, const Placement& placement);

class LeadBalance {
 public:
  // By module: the nodes that could lead it.
  using Candidates = std::vector<std::vector<NodeId>>;

  // `work` is in threads, by module. `load_of_thread` is what one such thread's work fills of each node.
  LeadBalance(std::vector<double> work, std::vector<double> load_of_thread, std::vector<NodeId> leaders);

  const std::vector<NodeId>& leaders() const { return leaders_; }
  // The ms that the busiest node takes for a tick.
  double pace() const { return std::ranges::max(loads_); }
  // The same, with what it costs to change from the first leaders: each new one has yet to catch up.
  double pace_with_changes() const;
  // Hands on those leads that are worth it.
  void spread(const Candidates& candidates);

 private:
  bool relieve(NodeId node, double limit, const Candidates& candidates, std::vector<bool>& tried);
  void move(ModuleId module, NodeId to);

  std::vector<double> work_;
  std::vector<double> load_of_thread_;
  std::vector<NodeId> leaders_;
  std::vector<NodeId> first_leaders_ = leaders_;
  std::vector<double> loads_;
};

// For `--copies auto`: lets second copies only store, until no node is full or all its copies lead.
void store_where_full(const Setup& setup, const std::vector<double>& work,
                      const std::vector<double>& load_of_thread, Placement& placement);

}  // namespace myelin
