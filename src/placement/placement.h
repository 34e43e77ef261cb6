// Which machines should hold each module.
#pragma once

#include <algorithm>

#include "model/wiring.h"
#include "placement/costs.h"
#include "protocol/plan.h"

namespace myelin {

// Of a tick. A paced run needs no shorter one, which leaves it a quarter to spare.
inline constexpr double kComfortableShare = 0.75;

enum class Fill : std::uint8_t {
  kFitted,  // nodes may be fuller than others, or idle, where that shortens loops or saves messages
  kEven,    // every node gets its share of the work
};

struct PlanOptions {
  Fill fill = Fill::kFitted;
  double one_way_ms = 0.8;                // between two usual nodes
  std::size_t most_computing = SIZE_MAX;  // nodes, apart from those that modules are pinned to
  std::uint32_t departures = 2;  // as in Plan. Searches take this number, and a plan then gets the best
  // For machines that may turn bad: nodes stay half empty, and some idle, as far as there are enough.
  bool headroom = false;
  // As in Plan. The planner chooses them.
  bool relayed = false;
  bool one_sided = false;
};

// Throws InputError with fewer than three machines.
Plan plan_placement(const Model& model, const Wiring& wiring, const Costs& costs,
                    const std::vector<NodeSpec>& nodes, unsigned copies, const PlanOptions& options = {});

}  // namespace myelin
