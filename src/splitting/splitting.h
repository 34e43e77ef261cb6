// Which modules to compute in parts, in how many, and where.
#pragma once

#include "placement/costs.h"
#include "placement/placement.h"

namespace myelin {

inline constexpr std::size_t kMostParts = 256;  // of one module

// What the user has fixed. The rest is chosen.
struct SplitRequest {
  std::map<ModuleId, std::size_t> parts;
  std::optional<std::size_t> others;
  std::vector<Part> exactly;  // in place of those: the parts of a run whose state is taken over
  std::optional<std::size_t> of(ModuleId module) const {
    return parts.contains(module) ? parts.at(module) : others;
  }
};

struct SplitConditions {
  const std::vector<NodeSpec>& nodes;
  unsigned copies = 2;
  PlanOptions options;
  bool paced = true;
  double shared_cores = 0;  // of the machine, if all nodes are on one
};

// What becomes of a module that is split, or that would need to be.
struct Verdict {
  enum class Limit : std::uint8_t {
    kNone,
    kLoop,      // between its parts: more of them would only wait for each other
    kMachines,  // there are no more, or it is pinned to some
    kCuts,      // its work lies in neurons that must stay together, or in one strip of targets
  };
  ModuleId module = 0;
  std::size_t parts = 1;
  double whole_ms = 0;  // its longest tick on the best machine
  double tick_ms = 0;   // and in those parts
  Limit limit = Limit::kNone;
  // With kLoop: the ticks that a hop of the tightest loop has, and the ms that it needs, in enough parts.
  double hop_ticks = 0;
  double hop_ms = 0;
  unsigned threads_enough = 0;  // on each of its machines, to keep time; 0 if no number is
};

struct Splitting {
  std::vector<Part> parts;  // for Model::parts
  Costs costs;              // by part
  Plan plan;                // of those parts
  std::vector<Verdict> verdicts;
  // The wall seconds of a simulated one, with the quickest parts and a perfect placement. At least 1.
  double floor_s = 1;
};

// `model` and its `costs` are of whole modules. Throws InputError for a request of too many parts,
// and as plan_placement does.
Splitting choose_parts(const Model& model, const Costs& costs, const SplitConditions& conditions,
                       const SplitRequest& request);

}  // namespace myelin
