#include "control/input_log/intervention_book.h"

#include <algorithm>

#include "model/intervention.h"
#include "protocol/messages.h"

namespace myelin {

InterventionKey InterventionBook::key_of(const PackedSample& intervention) {
  std::vector<float> scratch;
  const std::span<const float> values = intervention.values.view(scratch);
  return {intervention.tick, stamp_of(values), stored_half(fingerprint(values))};
}

void InterventionBook::feed(const entry::Seal& seal, Waiting& waiting, Raster& ticks) {
  for (const PackedSample& intervention : seal.accepted) {
    const InterventionKey key = key_of(intervention);
    waiting[{key.tick, intervention.turn, key.stamp, key.fingerprint}] = intervention.values.unpacked();
  }
  for (Tick tick = seal.from; tick < seal.to; ++tick) {
    for (auto next = waiting.begin(); next != waiting.end() && next->first.tick == tick;
         next = waiting.erase(next)) {
      ticks.add_floats(next->second);
    }
    ticks.close_tick();
  }
}

void InterventionBook::take(const entry::Seal& seal, Raster& ticks) {
  for (const PackedSample& late : seal.late)
    MYELIN_WELL_FORMED(accepted_.emplace(key_of(late), false).second);
  for (const InterventionKey& key : seal.refused) {
    MYELIN_WELL_FORMED(accepted_.emplace(key, false).second);
    refused_.push_back(key);
  }
  for (const PackedSample& intervention : seal.accepted) {
    MYELIN_WELL_FORMED(accepted_.emplace(key_of(intervention), true).second);
    waiting_values_ += intervention.values.size();
  }
  const std::size_t fed = ticks.count();
  feed(seal, waiting_, ticks);
  waiting_values_ -= ticks.count() - fed;
}

Tick InterventionBook::forget(Tick stop, std::size_t most) {
  Tick from = 0;
  for (; accepted_.size() > most && accepted_.begin()->first.tick < stop;
       accepted_.erase(accepted_.begin())) {
    from = accepted_.begin()->first.tick + 1;
    std::erase(refused_, accepted_.begin()->first);
  }
  return from;
}

std::optional<InterventionBook::Fate> InterventionBook::fate(const InterventionKey& key) const {
  const auto found = accepted_.find(key);
  if (found == accepted_.end()) return std::nullopt;
  if (found->second) return Fate::kAccepted;
  return std::ranges::count(refused_, key) > 0 ? Fate::kRefused : Fate::kLate;
}

}  // namespace myelin
