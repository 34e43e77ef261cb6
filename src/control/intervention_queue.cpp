#include "control/intervention_queue.h"

#include <utility>

#include "model/limits.h"

namespace myelin {
namespace {

// Every member holds them, and every snapshot. All may be for one tick, which is one frame.
constexpr std::size_t kMostWaitingValues = 8 * limits::kSampleValues;

}  // namespace

bool InterventionQueue::overfull_with(const Sample& intervention) const {
  const InterventionBook::Key key = InterventionBook::key_of(intervention);
  return book_.waiting_values() + values_ + intervention.values.size() > kMostWaitingValues &&
         !held_.contains(key) && !book_.accepted(key);
}

void InterventionQueue::hold(Peer from, Sample intervention, bool on_time) {
  const auto [held, is_first] = held_.try_emplace(InterventionBook::key_of(intervention));
  if (is_first) {
    values_ += intervention.values.size();
    held->second = {std::move(intervention), on_time};
  }
  held->second.waiters.insert(from);
}

void InterventionQueue::resolve(Tick oldest, const std::function<void(Peer, msg::Answer)>& answer) {
  using Outcome = msg::Answer::Outcome;
  std::erase_if(held_, [&](const auto& entry) {
    const auto& [key, held] = entry;
    const std::optional<bool> accepted = book_.accepted(key);
    if (!accepted && key.tick >= oldest) return false;
    for (const Peer peer : held.waiters) {
      if (accepted)
        answer(peer, {key.tick, *accepted ? Outcome::kAccepted : Outcome::kLate, key.fingerprint});
    }
    values_ -= held.intervention.values.size();
    return true;
  });
}

void InterventionQueue::propose(entry::Seal& seal, Tick oldest, std::uint64_t leadership) {
  for (auto& [key, held] : held_) {
    if (key.tick < oldest) continue;
    if (std::exchange(held.proposed_under, leadership) == leadership) continue;
    (held.on_time && key.tick >= seal.from ? seal.accepted : seal.late).push_back(held.intervention);
  }
}

}  // namespace myelin
