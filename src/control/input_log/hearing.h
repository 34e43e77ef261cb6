#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "platform/host.h"

namespace myelin {

// After an outage the leader may lack samples that another member had in time. It summons them all, and
// closes no tick without a sample until each has told what it has, or is silent for too long.
class Hearing {
 public:
  Hearing(std::vector<NodeId> witnesses, Nanos now, Nanos outage)
      : unheard_(std::move(witnesses)), opened_(now), outage_(outage) {}

  // Those witnesses sat the last hearing out, which covered all but the last `outage`. Awaiting a dead one
  // for the whole backlog again would make the next backlog.
  void expect_less_of(std::vector<NodeId> absent, Nanos outage) {
    absent_ = std::move(absent);
    outage_of_absent_ = std::min(outage, outage_);
  }

  Nanos id() const { return opened_; }
  const std::vector<NodeId>& unheard() const { return unheard_; }
  // After a stall of its own, the leader must first read its sockets. It waits longer while `in_doubt()` says
  // that a silent member's word could save a sample.
  bool goes_on(Nanos now, const auto& in_doubt) {
    silence_ += std::min(now - std::exchange(polled_, now), kCallGap);
    const auto is_absent = [&](NodeId witness) { return std::ranges::count(absent_, witness) > 0; };
    const Nanos outage = std::ranges::all_of(unheard_, is_absent) ? outage_of_absent_ : outage_;
    return !unheard_.empty() && silence_ < std::min(outage, kPatienceInDoubt) &&
           (silence_ < kUsualPatience || in_doubt());
  }

  // Whom to summon now. A call may be lost while connections are being made.
  std::vector<NodeId> summon(Nanos now) {
    if (now < next_call_) return {};
    next_call_ = now + kCallGap;
    return unheard_;
  }
  void hear(NodeId witness, bool has_more) {
    std::erase(absent_, witness);
    if (has_more) silence_ = 0;
    if (!has_more) std::erase(unheard_, witness);
  }

 private:
  static constexpr Nanos kUsualPatience = 250 * kMillisecond;
  static constexpr Nanos kPatienceInDoubt = 2 * kSecond;
  static constexpr Nanos kCallGap = 10 * kMillisecond;

  std::vector<NodeId> unheard_;
  std::vector<NodeId> absent_;
  Nanos opened_;
  Nanos outage_;
  Nanos outage_of_absent_ = 0;
  Nanos silence_ = 0;
  Nanos polled_ = opened_;
  Nanos next_call_ = opened_;
};

}  // namespace myelin
