#include "control/input_log/verdicts.h"

#include <fmt/core.h>

namespace myelin {
namespace {

using AnswerOutcome = msg::Answer::Outcome;

msg::Answer forgotten(Tick tick, msg::Fingerprint fingerprint) {
  return {tick, AnswerOutcome::kUnknown, fingerprint,
          fmt::format("the input log has gone too far past tick {} to tell whether it took this; the run's "
                      "list of inputs says",
                      tick)};
}

msg::Answer answer_for(InterventionBook::Fate fate, Tick tick, msg::Fingerprint offered) {
  using Fate = InterventionBook::Fate;
  if (fate == Fate::kRefused)
    return {tick, AnswerOutcome::kError, offered, "too many interventions wait for their ticks"};
  return {tick, fate == Fate::kLate ? AnswerOutcome::kLate : AnswerOutcome::kAccepted, offered};
}

bool is_repeat(msg::Fingerprint outcome) { return is_same_sample(outcome, fingerprint({})); }
bool leads_back(msg::Fingerprint outcome) { return outcome <= kLateSample || is_repeat(outcome); }

}  // namespace

std::optional<msg::Answer> Verdicts::answer(const InterventionKey& key, msg::Fingerprint fingerprint) {
  if (fingerprint != kFingerprintOfNothing && ledger_.has_forgotten(sensor_, key))
    return of_forgotten(key, fingerprint);
  if (key.fingerprint != kFingerprintOfNothing) return of_intervention(key, fingerprint);
  if (key.tick >= ledger_.progress().sealed[sensor_]) return std::nullopt;
  if (fingerprint == kFingerprintOfNothing)
    return msg::Answer{key.tick, AnswerOutcome::kAccepted, fingerprint};
  return of_sample(key.tick, fingerprint);
}

std::optional<msg::Answer> Verdicts::of_intervention(const InterventionKey& key,
                                                     msg::Fingerprint offered) const {
  const auto fate = ledger_.interventions(sensor_).fate(key);
  return fate ? std::optional(answer_for(*fate, key.tick, offered)) : std::nullopt;
}

std::optional<msg::Answer> Verdicts::of_forgotten(const InterventionKey& key,
                                                  msg::Fingerprint offered) const {
  const std::optional<InputSearch::Logged> logged = search_.found({sensor_, key});
  if (!logged) return std::nullopt;
  // What differs may be a repeat that stands for these very values.
  if (logged->fate == InterventionBook::Fate::kAccepted && logged->fingerprint != offered)
    return forgotten(key.tick, offered);
  return answer_for(logged->fate, key.tick, offered);
}

std::optional<msg::Answer> Verdicts::of_sample(Tick tick, msg::Fingerprint offered) {
  std::optional<msg::Fingerprint> outcome = ledger_.outcome(sensor_, tick);
  if (outcome == kNoSample) return std::nullopt;
  if (outcome == kLateSample) return msg::Answer{tick, AnswerOutcome::kLate, offered};
  if (outcome && !is_same_sample(*outcome, offered) && spec_.holds() && is_repeat(*outcome))
    outcome = repeated_in(tick);
  if (!outcome) return forgotten(tick, offered);
  if (is_same_sample(*outcome, offered)) return msg::Answer{tick, AnswerOutcome::kAccepted, offered};
  return msg::Answer{tick, AnswerOutcome::kError, offered,
                     fmt::format("tick {} already has another sample", tick)};
}

// It gets no marker, which would be read with the values of another sample.
std::optional<msg::Answer> Verdicts::of_repeat(Tick tick, msg::Fingerprint repeated) {
  if (tick >= ledger_.progress().sealed[sensor_]) return std::nullopt;
  msg::Answer answer = of_sample(tick, repeated).value_or(msg::Answer{tick, AnswerOutcome::kError});
  if (answer.outcome == AnswerOutcome::kLate) answer.outcome = AnswerOutcome::kError;
  answer.fingerprint = fingerprint({});
  return answer;
}

std::optional<msg::Fingerprint> Verdicts::last_accepted() {
  const Tick last = ledger_.progress().sealed[sensor_] - 1;
  const std::optional<msg::Fingerprint> outcome = ledger_.outcome(sensor_, last);
  return outcome && leads_back(*outcome) ? repeated_in(last) : outcome;
}

// The fingerprint of the sample that a repeat stands for.
std::optional<msg::Fingerprint> Verdicts::repeated_in(Tick tick) {
  Tick before = tick;
  std::optional<msg::Fingerprint> outcome = fingerprint({});
  while (outcome && leads_back(*outcome) && before != repeat_tick_)
    outcome = ledger_.outcome(sensor_, --before);
  if (before != repeat_tick_) repeated_ = outcome;
  repeat_tick_ = tick;
  return repeated_;
}

}  // namespace myelin
