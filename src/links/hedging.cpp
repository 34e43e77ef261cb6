#include "links/hedging.h"

#include <algorithm>

namespace myelin {
namespace {

// How long the preferred node may be silent while a module waits for it.
constexpr Nanos kHurriedPatience = 3 * kMillisecond;
constexpr Nanos kCalmPatience = 2 * kLazyBatch * kTickLength;
// A slow sender is never silent for long, so in a hurry a module with half its lead gone waits only this.
constexpr Nanos kLatePatience = 500 * kMicrosecond;
// After a suspicion that came to nothing the whole run is probably late, and only a longer silence counts.
constexpr Nanos kRespite = 400 * kMillisecond;
constexpr Nanos kRespitePatience = 7 * kMillisecond;
// But a slow node's twin may not have been far enough ahead yet. While the run is all but on time, each step
// further behind earns another look.
constexpr Nanos kSlipStep = 3 * kMillisecond;
constexpr Nanos kAllButOnTime = 8 * kMillisecond;

constexpr Tick kHurriedMargin = 3;
constexpr Tick kCalmMargin = 2 * kLazyBatch;

constexpr Nanos kSuspicionTime = 20 * kMillisecond;
constexpr Nanos kProvenTime = 50 * kMillisecond;
// Long batches keep a late side from holding up the saved mark. They go on only while they bring news.
constexpr Nanos kLateEnough = 50 * kMillisecond;
constexpr Nanos kLazyTime = 100 * kMillisecond;
constexpr Nanos kLazyRespite = kSecond;

bool is_mirror(const auto& modules, std::size_t nodes, auto node_of) {
  std::vector<bool> first_side(nodes);
  for (const auto& holders : modules) first_side[std::invoke(node_of, holders[0])] = true;
  return std::ranges::none_of(
      modules, [&](const auto& holders) { return first_side[std::invoke(node_of, holders[1])]; });
}

}  // namespace

Hedging::Hedging(RunContext& context) : context_(context), suspicions_(context.run->nodes.size()) {
  follow_placement();
}

void Hedging::follow_placement() {
  // A repair that happens to make a mirror of another plan leaves copies catching up on both sides.
  const std::size_t nodes = suspicions_.size();
  mirrored_ = is_mirror(context_.placement.holders, nodes, &Holder::node) &&
              is_mirror(context_.run->plan.homes, nodes, std::identity());
}

Hedging::Level Hedging::level(NodeId preferred) const {
  if (context_.now < suspicions_[preferred].until) return Level::kFull;
  return context_.now < lazy_until_ ? Level::kLazy : Level::kNone;
}

void Hedging::starved(NodeId preferred, Tick tick, Nanos since) {
  const RunOptions& options = context_.run->options;
  const bool paced = options.paced && context_.running();
  const Nanos overdue = paced ? context_.run_time() - context_.progress.start_of(tick) : 0;
  if (mirrored_ && overdue > kLateEnough && context_.now > lazy_until_ + kLazyRespite) {
    risen_ = true;
    lazy_until_ = context_.now + kLazyTime;
  }

  Suspicion& suspicion = suspicions_[preferred];
  if (context_.now < suspicion.until) return;
  Nanos at = std::max(since, suspicion.heard) + kCalmPatience;
  if (paced && !mirrored_) {
    const bool slipped = suspicion.overdue < kAllButOnTime && overdue > suspicion.overdue + kSlipStep;
    const bool respite = !suspicion.borne_out && !slipped && context_.now < suspicion.until + kRespite;
    at = std::max(since, suspicion.heard) + (respite ? kRespitePatience : kHurriedPatience);
    if (!respite && overdue > -options.lead / 2) at = std::min(at, since + kLatePatience);
  }
  // The node may be sending every link but this one, if its copy of the sender is catching up.
  at = std::min(at, since + 2 * kCalmPatience);
  if (!context_.reached(at)) return;
  suspicion.overdue = overdue;
  suspect(preferred, false);
}

void Hedging::overtaken(NodeId preferred, Tick ticks) {
  if (ticks > kLazyBatch / 2 && context_.now < lazy_until_) lazy_until_ = context_.now + kLazyTime;
  if (ticks > (mirrored_ ? kCalmMargin : kHurriedMargin)) suspect(preferred, true);
}

void Hedging::suspect(NodeId node, bool with_proof) {
  Suspicion& suspicion = suspicions_[node];
  risen_ |= context_.now >= suspicion.until;
  suspicion.until = context_.now + (with_proof || mirrored_ ? kProvenTime : kSuspicionTime);
  suspicion.borne_out = with_proof;
}

}  // namespace myelin
