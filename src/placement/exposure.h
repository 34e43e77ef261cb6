// The risks of an arrangement's short loops, kept up to date as its modules move.
#pragma once

#include "placement/arrangement.h"
#include "placement/short_loops.h"

namespace myelin {

// The pace hardly changes with a second loop that is cut as badly as the first. But each is two more machines
// whose bad spells make ticks late.
class Exposure {
 public:
  explicit Exposure(const Arrangement& arrangement);

  void see_move(ModuleId module);
  double total() const { return total_; }
  const std::vector<double>& by_loop() const { return risks_; }
  // Of the tightest loop, were it cut everywhere, between usual nodes.
  double of_a_cut() const { return of_a_cut_; }

  // The module, and those with its homes that tight loops tie to it.
  std::vector<ModuleId> group_of(ModuleId module) const;

 private:
  void recount(std::uint32_t loop);

  const Arrangement& arrangement_;
  ShortLoops loops_;
  std::vector<double> risks_;  // by loop
  double total_ = 0;
  double of_a_cut_ = 0;
};

// Of any one loop of the leading side.
double worst_risk(const Problem& problem, const std::vector<Pair>& homes);

}  // namespace myelin
