#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.h"

namespace myelin {

// How often a node hears that the saved mark has moved.
class SavingRhythm {
 public:
  explicit SavingRhythm(Nanos now) : last_move_(now) {}

  void note_move(Nanos now) { gaps_[moves_++ % gaps_.size()] = now - std::exchange(last_move_, now); }
  Nanos last_move() const { return last_move_; }
  // The longest of late, but for one, which may have been a failure.
  Nanos usual_gap() const {
    auto sorted = gaps_;
    std::ranges::sort(sorted, std::greater());
    return sorted[1];
  }

 private:
  Nanos last_move_;
  std::array<Nanos, 8> gaps_{};
  std::size_t moves_ = 0;
};

}  // namespace myelin
