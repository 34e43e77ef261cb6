// Ways to cut a module, and how long a tick of each would take.
#pragma once

#include <numeric>

#include "placement/loops.h"
#include "splitting/load_profile.h"
#include "splitting/splitting.h"

namespace myelin {

struct Cutting {
  std::vector<NeuronRange> parts;
  std::vector<double> shares;
  std::vector<double> memory_shares;
  double step_ms = 0;        // of its slowest part, at its peak
  Cycle loop;                // the tightest among them
  double loop_steps_ms = 0;  // what computing adds to its cost

  double work() const { return std::reduce(shares.begin(), shares.end()); }  // over the whole module's
  double tick_ms(double share_of_peak = 1) const {
    return std::max(
        share_of_peak * step_ms,
        loop.edges.empty() ? 0 : (loop.cost - (1 - share_of_peak) * loop_steps_ms) / loop.allowance);
  }
};

// Whatever it refers to must outlive it.
class Cutter {
 public:
  Cutter(const Model& model, const Costs& costs, const SplitConditions& conditions);

  // Of all nodes that may compute.
  double power_of_a_copy() const;
  // That can each have nodes of their own.
  std::size_t most_parts(ModuleId module) const;
  LoadProfile profile_of(ModuleId module) const { return {model_, module, costs_.activity.events}; }

  Cutting whole(ModuleId module) const;
  // Whole, unless it takes parts to fit the usual node's memory.
  Cutting fewest(ModuleId module) const;
  Cutting into(ModuleId module, std::size_t parts) const;
  Cutting into(ModuleId module, const LoadProfile& profile, std::size_t parts) const;
  Cutting as_in(ModuleId module, const std::vector<Part>& parts) const;

 private:
  using Reaches = std::map<std::pair<ModuleId, ModuleId>, Tick>;  // by source and target

  double power_for(std::size_t parts) const;
  Cutting weighed(ModuleId module, const LoadProfile& profile, Cutting cutting) const;
  Reaches reaches(ModuleId module, const std::vector<NeuronRange>& parts) const;

  const Model& model_;
  const Costs& costs_;
  const SplitConditions& conditions_;
  double one_way_ms_;           // the loops between parts are the tightest, so they get the best nodes
  std::vector<double> powers_;  // of the nodes, the best first
  double memory_;               // or 0 if it is not known
  std::vector<std::vector<const Projection*>> inner_;  // by module
};

}  // namespace myelin
