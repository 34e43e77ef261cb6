#pragma once

#include <algorithm>

#include "base/types.h"

namespace myelin::posix {

// How often a thread may offer its core to others. A busy program would keep it for milliseconds each time,
// so over a while the thread is away for at most a fifth of its time.
class YieldBudget {
 public:
  bool allows(Nanos now) const { return now >= next_; }
  void spend(Nanos left, Nanos returned) {
    repaid_at_ = std::max(repaid_at_, left) + kPrice * (returned - left);
    next_ = std::max(left + kLeastGap, repaid_at_ - kCredit);
  }

 private:
  static constexpr Nanos kLeastGap = 80 * kMicrosecond;
  static constexpr int kPrice = 5;
  static constexpr Nanos kCredit = 50 * kMillisecond;

  Nanos next_ = 0;
  Nanos repaid_at_ = 0;
};

}  // namespace myelin::posix
