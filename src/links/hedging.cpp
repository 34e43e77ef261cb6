#include "links/hedging.h"

#include <algorithm>

namespace myelin {
namespace {

// How long the preferred node may be silent while a module waits for it.
constexpr Nanos kPatience = 3 * kMillisecond;
constexpr Nanos kUnpacedPatience = 32 * kMillisecond;
// A slow sender is never silent for long, so a module with half its lead gone waits only this.
constexpr Nanos kLatePatience = 500 * kMicrosecond;
// A run this late is overloaded, perhaps by its messages. After a suspicion that came to nothing, only a
// longer wait counts for a while.
constexpr Nanos kOverloaded = 50 * kMillisecond;
constexpr Nanos kRespite = 400 * kMillisecond;
constexpr Nanos kRespitePatience = 7 * kMillisecond;

constexpr Tick kMargin = 3;
constexpr Tick kUnpacedMargin = 32;

constexpr Nanos kSuspicionTime = 20 * kMillisecond;
constexpr Nanos kProvenTime = 50 * kMillisecond;

}  // namespace

Hedging::Hedging(RunContext& context) : context_(context), suspicions_(context.run->nodes.size()) {}

Nanos Hedging::patient_until(const Suspicion& suspicion, Tick tick, Nanos since) const {
  const RunOptions& options = context_.run->options;
  const Nanos silent_since = std::max(since, suspicion.heard);
  // The node may be sending every link but this one, if its copy of the sender is catching up.
  if (!options.paced || !context_.running())
    return std::min(silent_since + kUnpacedPatience, since + 2 * kUnpacedPatience);

  const Nanos overdue = context_.run_time() - context_.progress.start_of(tick);
  if (overdue > kOverloaded && !suspicion.borne_out && context_.now < suspicion.until + kRespite)
    return since + kRespitePatience;
  const Nanos half_lead_gone = context_.now - overdue - options.lead / 2;
  return std::min(silent_since + kPatience, std::max(since + kLatePatience, half_lead_gone));
}

void Hedging::starved(NodeId preferred, Tick tick, Nanos since) {
  if (context_.reached(patient_until(suspicions_[preferred], tick, since))) suspect(preferred, false);
}

void Hedging::overtaken(NodeId preferred, Tick ticks) {
  if (ticks > (context_.run->options.paced ? kMargin : kUnpacedMargin)) suspect(preferred, true);
}

void Hedging::suspect(NodeId node, bool with_proof) {
  Suspicion& suspicion = suspicions_[node];
  const Nanos until = context_.now + (with_proof ? kProvenTime : kSuspicionTime);
  if (until < suspicion.until) return;
  risen_ |= !suspects(node);
  suspicion.until = until;
  suspicion.borne_out = with_proof;
}

}  // namespace myelin
