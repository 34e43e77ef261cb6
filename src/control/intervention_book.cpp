#include "control/intervention_book.h"

#include "model/intervention.h"
#include "protocol/messages.h"

namespace myelin {

InterventionBook::Key InterventionBook::key_of(const Sample& intervention) {
  return {intervention.tick, stamp_of(intervention.values), fingerprint(intervention.values)};
}

void InterventionBook::take(const entry::Seal& seal, Raster& feed) {
  for (const Sample& late : seal.late) MYELIN_WELL_FORMED(accepted_.emplace(key_of(late), false).second);
  for (const Sample& intervention : seal.accepted) {
    const Key key = key_of(intervention);
    MYELIN_WELL_FORMED(accepted_.emplace(key, true).second);
    waiting_values_ += (waiting_[key] = intervention.values).size();
  }
  for (Tick tick = seal.from; tick < seal.to; ++tick) {
    for (auto next = waiting_.begin(); next != waiting_.end() && next->first.tick == tick;
         next = waiting_.erase(next)) {
      feed.add_floats(next->second);
      waiting_values_ -= next->second.size();
    }
    feed.close_tick();
  }
  accepted_.erase(accepted_.begin(), accepted_.lower_bound({seal.to - msg::kMaxTicksBehind}));
}

std::optional<bool> InterventionBook::accepted(const Key& key) const {
  const auto found = accepted_.find(key);
  return found == accepted_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace myelin
