// What a layout's tight loops cost, kept up to date as modules move.
#pragma once

#include <set>

#include "placement/timing.h"

namespace myelin {

// A model has too many loops to price them all, so this watches those that have been found tight.
class LoopPrices {
 public:
  explicit LoopPrices(const Layout& layout);

  // Watches the tightest loop through each link as well, if it is among the tightest that there are now.
  void look_for_more();

  // To be called after the layout has moved it.
  void moved(ModuleId module, Pair from);

  // In the layout's unit. It rises steeply with each loop's share, so the tightest count for most.
  double cost();

 private:
  struct Loop {
    std::vector<std::uint32_t> hops;  // in the order of Timing::hops
    double price = 0;
    bool stale = false;
  };

  void watch(std::vector<std::uint32_t> hops);
  void make_stale(std::uint32_t loop);
  void touch(ModuleId module);
  double price(const Loop& loop) const;

  const Layout& layout_;
  Timing timing_;
  std::vector<Loop> loops_;
  std::set<std::vector<std::uint32_t>> watched_;
  std::vector<std::vector<std::uint32_t>> loops_of_;  // by module
  std::vector<std::uint32_t> stale_;
  std::vector<NodeId> changed_;
  std::vector<double> priced_load_;  // by node, when its modules' loops were last priced
  double cost_ = 0;
};

}  // namespace myelin
