// Decides which rows of coarse bundles go into the same sums of 16 bits. It changes no result: should a sum
// wrap after all, the kernel notices.
#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

class ShortPlan {
 public:
  // Of the sums' unit over their channel's. With more, a sum would not fit 31 bits of the latter.
  static constexpr int kMostShift = 15;
  // Fewer sums are full before they have repaid their start.
  static constexpr std::uint32_t kFewestSlots = 256;

  // How many of a strip's `rows` there is room for, if their weights are shifted up so far. It takes them.
  std::uint32_t take(const Bundle& bundle, int shift, std::uint32_t rows) {
    if (shift < 0 || shift > kMostShared) return 0;
    const double each = bundle.degree / bundle.rows_per_source / bundle.targets.size();
    const double largest = bundle.weights.largest << shift;
    const double room = (kRoom[shift] - load_) / (each * largest);
    if (room < rows) rows = static_cast<std::uint32_t>(std::max(room, 0.0));
    events_ += each * rows;
    load_ += each * rows * largest;
    return rows;
  }

  // Short sums cost a pass over them, and another if they must be joined with others.
  bool pays(bool alone) const { return events_ >= (alone ? 1.0 / 16 : 1.0 / 3); }

 private:
  static constexpr int kMostShared = 2;
  // By shift: the mean load under which a sum passes 2^16 less than once in 10^8 times.
  static constexpr std::array<double, kMostShared + 1> kRoom = {38'000, 29'000, 19'000};

  // That a target can expect, and their sum if each had its bundle's largest weight.
  double events_ = 0;
  double load_ = 0;
};

}  // namespace myelin::engine
