// Whether a placed model can be expected to keep real time, and what limits it.
#pragma once

#include "placement/placement.h"

namespace myelin {

struct NodeLoad {
  std::vector<ModuleId> computes;
  std::vector<ModuleId> stores;  // without computing
  double cores = 0;              // for computing, in its heaviest phase
  double bytes = 0;
  double sent_per_tick = 0;  // messages with spikes
  std::size_t peers = 0;     // that it sends them to
};

struct Limit {
  enum class Kind : std::uint8_t {
    kNode,     // a node's compute threads
    kMachine,  // the cores of the one machine that all nodes are on
    kModule,   // a module whose tick cannot be split over more threads
    kLoop,     // spikes must come round before the loop's reach is used up
    kPath,  // the wall clock holds back the first module, or its sensor, and the last must still be on time
  };
  Kind kind = Kind::kNode;
  std::vector<std::uint32_t> where;  // the node, or modules in order
  double needed_ms = 0;
  double allowed_ms = 1;
  double share() const { return needed_ms / allowed_ms; }
};

// Longer round trips are not told apart.
inline constexpr double kLongestRoundTripMs = 1000;

// Halfway between a run with a quarter to spare and one that falls behind, since measurements err either way.
inline constexpr double kFeasibleShare = 0.9;

struct Feasibility {
  std::vector<NodeLoad> nodes;
  std::vector<double> cores;  // by module: of one copy on average, with a share of its nodes' upkeep
  std::vector<Limit> limits;  // the tightest of each kind that the model has, the tightest of all first
  // The ms that a tick would take, unpaced, given that delays vary. It is above the share of every loop.
  double pace = 0;
  // The wall seconds of a simulated one, over all phases. At least 1.
  double wall_s = 1;
  // Between nodes, with which this placement would still keep time. Negative if none is short enough.
  double longest_round_trip_ms = 0;
  double stalled = 0;  // the share of time that the machines' stalls take
  double allowed_share() const { return kFeasibleShare * (1 - stalled); }
  double share() const { return std::max(pace, limits.front().share()); }
  bool real_time() const { return share() <= allowed_share(); }
};

// `shared_cores` are those of the machine, if all nodes are on one.
Feasibility assess(const Model& model, const Wiring& wiring, const Costs& costs,
                   const std::vector<NodeSpec>& nodes, const Plan& plan, unsigned copies,
                   double round_trip_ms, double shared_cores = 0);

}  // namespace myelin
