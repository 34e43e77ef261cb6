// What `myelin check` has found out, for its two ways of saying it.
#pragma once

#include "cli/planning.h"
#include "placement/feasibility.h"

namespace myelin {

struct RoundTrip {
  double ms = 0;
  std::string_view origin = "as given";  // how it is known
};

// Whatever it refers to must outlive it.
struct Checked {
  Checked(const Model& of, const std::vector<NodeSpec>& on, const MachineOptions& machines, Planning planning,
          RoundTrip between);

  bool feasible() const { return feasibility.real_time() && shortage.empty(); }
  double floor_s() const { return std::min(splitting.floor_s, feasibility.wall_s); }
  // Such as "the loop a -> b -> a".
  std::string subject(const Limit& limit) const;
  std::string loop_text(const std::vector<ModuleId>& loop) const;
  // The first few of many.
  std::string part_names(const std::vector<ModuleId>& parts, std::string_view separator) const;
  std::string node_names(const std::vector<NodeId>& ids) const;

  const Model& model;
  const std::vector<NodeSpec>& nodes;
  unsigned copies;
  RoundTrip round_trip;
  Wiring wiring;
  Splitting splitting;
  Plan plan;
  Feasibility feasibility;
  std::string shortage;  // of memory
};

}  // namespace myelin
