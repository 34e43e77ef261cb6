// Which of a module's computing copies goes first while the run is late. A tick is finished once one copy has
// it, so the busiest node's share of these leads sets the pace.
#pragma once

#include "model/wiring.h"
#include "protocol/state.h"

namespace myelin {

// Above this share of its threads, a node has too little left for its network and for catching up.
inline constexpr double kFullLoad = 0.8;
// From this load on, a burst is shared out at once. A lesser one must first have lasted.
inline constexpr double kOverload = 2;
// Two modules whose links there and back have no more reach had best be on one machine.
inline constexpr Tick kShortLoopTicks = 6;
// A module is in a burst while its ticks cost so many times its planned work.
inline constexpr double kBurstSurge = 3;
// A helper goes on only from a checkpoint that is no further than this behind the saved mark.
inline constexpr Tick kFreshTicks = 4 * kBlockTicks;

// How many times the module's planned work a tick has cost.
double surge_of(const Plan& plan, ModuleId module, Nanos tick_cost);

// By module: the placement's own choice, or else one that shares the planned work out. Every node comes to
// the same result. Modules that `links` join in a short loop have one leader, if the shares stay even.
std::vector<NodeId> leading_holders(const Setup& setup, const Placement& placement,
                                    std::span<const Link> links = {});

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
  // Hands on those leads that are worth it. Well under a full load, the links set the pace and not the
  // threads.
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

}  // namespace myelin
