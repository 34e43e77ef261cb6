#include "control/intervention_book.h"

#include "model/intervention.h"
#include "protocol/messages.h"

namespace myelin {

InterventionBook::Key InterventionBook::key_of(const Sample& intervention) {
  return {intervention.tick, stamp_of(intervention.values), fingerprint(intervention.values)};
}

void InterventionBook::feed(const entry::Seal& seal, Waiting& waiting, Raster& ticks) {
  for (const Sample& intervention : seal.accepted) waiting[key_of(intervention)] = intervention.values;
  for (Tick tick = seal.from; tick < seal.to; ++tick) {
    for (auto next = waiting.begin(); next != waiting.end() && next->first.tick == tick;
         next = waiting.erase(next)) {
      ticks.add_floats(next->second);
    }
    ticks.close_tick();
  }
}

void InterventionBook::take(const entry::Seal& seal, Raster& ticks) {
  for (const Sample& late : seal.late) MYELIN_WELL_FORMED(accepted_.emplace(key_of(late), false).second);
  for (const Sample& intervention : seal.accepted) {
    MYELIN_WELL_FORMED(accepted_.emplace(key_of(intervention), true).second);
    waiting_values_ += intervention.values.size();
  }
  const std::size_t fed = ticks.count();
  feed(seal, waiting_, ticks);
  waiting_values_ -= ticks.count() - fed;
}

std::optional<bool> InterventionBook::accepted(const Key& key) const {
  const auto found = accepted_.find(key);
  return found == accepted_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace myelin
