#include "links/hedging.h"

#include <algorithm>

namespace myelin {
namespace {

// How long the preferred node may be silent while a module waits for it.
constexpr Nanos kPatience = 3 * kMillisecond;
constexpr Nanos kUnpacedPatience = 32 * kMillisecond;
// A run this late is overloaded, perhaps by its messages. Once a few of the peers are under suspicion,
// only a longer wait counts.
constexpr Nanos kOverloaded = 50 * kMillisecond;
constexpr int kMostSuspected = 3;
constexpr Nanos kOverloadedPatience = 7 * kMillisecond;

constexpr Tick kMargin = 3;
constexpr Tick kUnpacedMargin = 32;

constexpr Nanos kSuspicionTime = 20 * kMillisecond;
constexpr Nanos kProvenTime = 50 * kMillisecond;

}  // namespace

Hedging::Hedging(RunContext& context)
    : context_(context),
      send_policy_(send_policy_for(*context.run)),
      suspicions_(context.run->nodes.size()) {}

bool Hedging::suspects_many() const {
  int peers = 0;
  int suspected = 0;
  for (const Suspicion& suspicion : suspicions_) {
    peers += context_.now < suspicion.heard + kProvenTime ? 1 : 0;
    suspected += context_.now < suspicion.until ? 1 : 0;
  }
  return suspected >= std::min(peers / 4, kMostSuspected);
}

Nanos Hedging::patient_until(const Suspicion& suspicion, Tick tick, Nanos since) const {
  const RunOptions& options = context_.run->options;
  const Nanos silent_since = std::max(since, suspicion.heard);
  // The node may be sending every link but this one, if its copy of the sender is catching up.
  if (!options.paced || !context_.running())
    return std::min(silent_since + kUnpacedPatience, since + 2 * kUnpacedPatience);

  const Nanos overdue = context_.run_time() - context_.progress.start_of(tick);
  if (send_policy_.limits_hedging && overdue > kOverloaded && suspects_many())
    return since + kOverloadedPatience;
  // A slow sender is never silent for long, so a module with half its lead gone hardly waits.
  const Nanos half_lead_gone = context_.now - overdue - options.lead / 2;
  return std::min(silent_since + kPatience, std::max(since + send_policy_.late_patience, half_lead_gone));
}

void Hedging::disconnected(NodeId node) { suspect(node, kProvenTime); }

void Hedging::starved(NodeId preferred, Tick tick, Nanos since) {
  if (context_.reached(patient_until(suspicions_[preferred], tick, since)))
    suspect(preferred, kSuspicionTime);
}

void Hedging::overtaken(NodeId preferred, Tick ticks) {
  if (ticks > (context_.run->options.paced ? kMargin : kUnpacedMargin)) suspect(preferred, kProvenTime);
}

void Hedging::suspect(NodeId node, Nanos duration) {
  risen_ |= !suspects(node);
  suspicions_[node].until = std::max(suspicions_[node].until, context_.now + duration);
}

}  // namespace myelin
