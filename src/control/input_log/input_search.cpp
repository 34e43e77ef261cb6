#include "control/input_log/input_search.h"

#include <utility>

namespace myelin {

std::optional<InputSearch::Logged> InputSearch::found(const Input& input) const {
  const auto query = queries_.find(input);
  return query == queries_.end() ? std::nullopt : query->second.logged;
}

bool InputSearch::is_absent(const Input& input) const {
  const auto query = queries_.find(input);
  return query != queries_.end() && query->second.searched && !query->second.logged;
}

void InputSearch::see(const Entry& entry) {
  using Fate = InterventionBook::Fate;
  const auto* seal = std::get_if<entry::Seal>(&entry);
  if (seal == nullptr || queries_.empty()) return;
  const auto note = [&](const InterventionKey& key, Fate fate, const PackedFloats& values) {
    const auto query = queries_.find({seal->sensor, key});
    if (query == queries_.end()) return;
    query->second.logged = Logged{fate, fingerprint_of(values)};
    ++revision_;
  };
  const auto key_of = [&](const PackedSample& sample) {
    return sensors_[seal->sensor].takes_interventions() ? InterventionBook::key_of(sample)
                                                        : InterventionKey{sample.tick};
  };
  for (const PackedSample& sample : seal->accepted) note(key_of(sample), Fate::kAccepted, sample.values);
  for (const PackedSample& sample : seal->late) note(key_of(sample), Fate::kLate, sample.values);
  for (const InterventionKey& key : seal->refused) note(key, Fate::kRefused, {});
}

std::optional<LogIndex> InputSearch::next_to_reread(LogIndex entries) {
  if (queries_.empty()) next_ = end_;
  if (next_ == end_ && std::exchange(waiting_, false)) {
    next_ = 0;
    end_ = entries;
    for (auto& [input, query] : queries_) query.in_pass = true;
  }
  return next_ < end_ ? std::optional(next_) : std::nullopt;
}

void InputSearch::reread(const Entry& entry) {
  see(entry);
  if (++next_ < end_) return;
  for (auto& [input, query] : queries_) query.searched = query.in_pass;
  ++revision_;
}

}  // namespace myelin
