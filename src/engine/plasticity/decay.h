#pragma once

#include <algorithm>
#include <numbers>
#include <span>

#include "base/types.h"
#include "engine/numerics.h"

namespace myelin::engine {

inline float octaves_in_a_tick(double tau) { return static_cast<float>(-std::numbers::log2e / tau); }

// exp(-age / tau) for whole ages up to a limit, and 0 beyond.
class Decay {
 public:
  Decay(double tau, Tick oldest) : shares_(oldest + 2) {
    for (Tick age = 0; age <= oldest; ++age) shares_[age] = exp(-age / tau);
  }
  double operator()(Tick age) const { return shares_[std::min<std::size_t>(age, shares_.size() - 1)]; }
  std::span<const double> shares() const { return shares_; }

 private:
  std::vector<double> shares_;
};

}  // namespace myelin::engine
