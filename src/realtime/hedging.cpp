#include "realtime/hedging.h"

#include <algorithm>

namespace myelin {
namespace {

// Starting and ending a subscription takes two messages and a round trip, so one lasts for many of those.
constexpr Nanos kSuspicionTime = kBlockTicks * kTickLength;
// Late nodes that are passed by at once. Each adds up to a message a tick to this node's.
constexpr std::size_t kBudget = 4;
// Twins that turn out to be no quicker are heard for only a small part of the time.
constexpr Nanos kTrialGap = 16 * kSuspicionTime;

}  // namespace

// An unpaced run has no deadlines, and its modules go in long strides.
Nanos Hedging::patience(NodeId node) const {
  return context_.pacer.keeps_time() ? context_.patience(node)
                                     : std::max(kSuspicionTime, context_.patience(node));
}

Nanos Hedging::starved(NodeId preferred, Tick tick, Nanos since) {
  const Nanos silent_at = std::max(since, context_.round_trips.last_heard(preferred)) + patience(preferred);
  // The node may be sending every link but this one, if its copy of the sender is catching up.
  Nanos due = std::min(silent_at, since + 2 * patience(preferred));
  if (context_.pacer.keeps_time()) {
    const Nanos at_risk = context_.pacer.at_risk_from(tick);
    Supplier& supplier = suppliers_[preferred];
    if (context_.now >= at_risk) count_wait(supplier, std::max(since, at_risk));
    if (context_.now < at_risk) {
      due = std::min(due, at_risk);
    } else if (context_.now >= supplier.next_trial && supplier.waited >= wait_worth_hedging_) {
      supplier.next_trial = context_.now + kTrialGap;
      due = context_.now;
    }
  }
  if (context_.now < due) return due;
  suspect(preferred);
  return context_.now + kSuspicionTime / 2;
}

void Hedging::count_wait(Supplier& supplier, Nanos since) {
  supplier.waited += context_.now - std::max(since, std::exchange(supplier.counted_until, context_.now));
  if (context_.now < ranked_at_ + kSuspicionTime) return;
  const bool long_ago = context_.now > ranked_at_ + 2 * kSuspicionTime;
  ranked_at_ = context_.now;
  std::vector<Nanos> waits;
  for (Supplier& other : suppliers_) {
    other.waited = long_ago ? 0 : other.waited * 3 / 4;
    if (other.waited > 0) waits.push_back(other.waited);
  }
  std::ranges::sort(waits, std::greater());
  wait_worth_hedging_ = waits.size() > kBudget ? waits[kBudget - 1] : 0;
}

void Hedging::overtaken(NodeId preferred, Tick ticks) {
  if (ticks > 1) suppliers_[preferred].next_trial = INT64_MIN;
  if (ticks * kTickLength > patience(preferred)) suspect(preferred);
}

void Hedging::suspect(NodeId node) {
  risen_ |= !suspects(node);
  suppliers_[node].suspected_until = context_.now + kSuspicionTime;
}

}  // namespace myelin
