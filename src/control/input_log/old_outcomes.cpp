#include "control/input_log/old_outcomes.h"

#include <algorithm>

#include "base/errors.h"

namespace myelin {
namespace {

// Both are in each snapshot.
constexpr std::size_t kMostFingerprints = 1 << 16;
constexpr std::size_t kMostStretches = 1 << 15;

}  // namespace

std::optional<std::uint64_t> OldOutcomes::at(Tick tick) const {
  if (tick >= from_) {
    const auto found = by_tick_.find(tick);
    return found == by_tick_.end() ? kNoSample : found->second;
  }
  const auto next = std::ranges::upper_bound(stretches_, tick, {}, &Stretch::from);
  if (next == stretches_.begin() || next[-1].has == Has::kSample) return std::nullopt;
  return next[-1].has == Has::kMarker ? kLateSample : kNoSample;
}

void OldOutcomes::add(Tick tick, std::uint64_t outcome) {
  if (has_dropped(tick)) return;
  MYELIN_WELL_FORMED(at(tick) == kNoSample);
  tick >= from_ ? void(by_tick_.emplace_hint(by_tick_.end(), tick, outcome)) : mark(tick);
}

void OldOutcomes::mark(Tick tick) {
  auto next = std::ranges::upper_bound(stretches_, tick, {}, &Stretch::from);
  if (tick + 1 < (next == stretches_.end() ? from_ : next->from)) {
    next = stretches_.insert(next, {tick + 1, Has::kNothing});
  } else if (next != stretches_.end() && next->has == Has::kMarker) {
    next = stretches_.erase(next);
  }
  if (next[-1].from == tick) next = stretches_.erase(next - 1);
  if (next == stretches_.begin() || next[-1].has != Has::kMarker)
    stretches_.insert(next, {tick, Has::kMarker});
}

void OldOutcomes::extend(Tick to, Has has) {
  if (to <= from_) return;
  if (stretches_.empty() || stretches_.back().has != has) stretches_.push_back({from_, has});
  from_ = to;
}

void OldOutcomes::forget_before(Tick tick) {
  while (!by_tick_.empty() && (by_tick_.begin()->first < tick || by_tick_.size() > kMostFingerprints)) {
    const auto first = by_tick_.extract(by_tick_.begin());
    extend(first.key(), Has::kNothing);
    extend(first.key() + 1, first.mapped() == kLateSample ? Has::kMarker : Has::kSample);
  }
  extend(tick, Has::kNothing);
  if (stretches_.size() > kMostStretches)
    stretches_.erase(stretches_.begin(), stretches_.end() - kMostStretches * 7 / 8);
}

}  // namespace myelin
