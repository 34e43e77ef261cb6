#include "control/input_log/clock_gaps.h"

#include <algorithm>
#include <utility>

namespace myelin {

void ClockGaps::look(Nanos now) {
  const Nanos gap = now - std::min(now, std::exchange(looked_, now));
  if (gap <= 2 * kLookPeriod) return;
  total_ += gap;
  for (auto& [peer, sender] : senders_) sender.jumped += gap;
}

void ClockGaps::hear(Peer sender, Nanos sent) {
  constexpr std::size_t kMaxSenders = 64;
  if (looked_ == kNever) return;
  // No clock shows that, and the sums would overflow.
  if (sent < -kNever / 4 || sent > kNever / 4) return;
  if (senders_.size() == kMaxSenders && !senders_.contains(sender)) senders_.erase(senders_.begin());
  const Nanos offset = looked_ - sent;
  Sender& known = senders_.try_emplace(sender, Sender{total_, offset}).first->second;
  known.jumped = std::clamp<Nanos>(offset - known.offset, 0, known.jumped);
  known.offset = std::min(known.offset, offset - known.jumped);
}

Nanos ClockGaps::jumped_since(Nanos total) const {
  Nanos most = total_ - total;
  for (const auto& [peer, sender] : senders_)
    most = std::min(most, std::max<Nanos>(sender.earlier_gaps - total, 0) + sender.jumped);
  return most;
}

}  // namespace myelin
