#include "control/input_log/intervention_turns.h"

#include "model/intervention.h"

namespace myelin {

InterventionTurns::InterventionTurns(const InterventionBook::Waiting& waiting) {
  for (const auto& [place, values] : waiting) {
    given_[{place.tick, place.stamp, place.fingerprint}] = place.turn;
    last_ = std::max(last_, place.turn);
  }
}

std::uint64_t InterventionTurns::give(const InterventionKey& key) {
  const auto next = given_.upper_bound(key);
  const bool overtaken = next != given_.end() && next->first.tick == key.tick &&
                         sender_of(next->first.stamp) == sender_of(key.stamp);
  return given_[key] = overtaken ? next->second : ++last_;
}

}  // namespace myelin
