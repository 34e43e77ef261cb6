#include "consensus/outlines.h"

#include "base/errors.h"
#include "base/hash.h"

namespace myelin::consensus {

void Outlines::add(const LogState& log, Bytes outline) {
  outlines_.erase(outlines_.begin(), outlines_.lower_bound(log.first()));
  const LogIndex index = log.end() - 1;
  outlines_[index] = {index, hash(log.at(index)), std::move(outline)};
}

bool Outlines::put_suffix(Append& append, const LogState& log, LogIndex from, LogIndex unsent) const {
  constexpr std::size_t kMostSampleBytes = 32 << 10;
  if (from < log.first()) return false;
  Suffix suffix{.from = std::min(from, log.end()), .successors = log.successors()};
  std::vector<Outline> outlines;
  std::size_t bytes = 0;
  std::size_t sample_bytes = 0;
  auto next = outlines_.lower_bound(from);
  for (LogIndex index = from; index < log.end(); ++index) {
    const Outline* outline = next != outlines_.end() && next->first == index ? &next++->second : nullptr;
    const bool whole = outline == nullptr || index < unsent;
    bytes += whole ? log.at(index).size() : outlines.emplace_back(*outline).bytes.size();
    if (whole && outline != nullptr) sample_bytes += log.at(index).size();
    if (bytes > kBulkyBytes || sample_bytes > kMostSampleBytes) return false;
    whole ? suffix.entries.push_back(log.at(index)) : suffix.entries.push_back({});
  }
  append.suffix = std::move(suffix);
  append.outlines = std::move(outlines);
  return true;
}

std::optional<Arrival> WaitingAppends::take_whole(const LogState& log, LogUser& user) {
  if (arrivals_.empty()) return std::nullopt;
  Append& append = arrivals_.front().append;
  Suffix& suffix = append.suffix.value();
  for (; !append.outlines.empty(); append.outlines.pop_back()) {
    Outline& outline = append.outlines.back();
    if (outline.index < log.kept_under(append.ballot)) continue;
    std::optional<Bytes> entry;
    try {
      if (!outline.bytes.empty()) entry = user.fill_in(outline.bytes);
    } catch (const DecodeError&) {
      outline.bytes.clear();
    }
    // The follower has other samples than the leader. Trying again would cost as much in each poll.
    if (entry && hash(*entry) != outline.digest) outline.bytes.clear();
    if (!entry || outline.bytes.empty()) return std::nullopt;
    suffix.entries[outline.index - suffix.from] = std::move(*entry);
  }
  Arrival whole = std::move(arrivals_.front());
  arrivals_.pop_front();
  return whole;
}

}  // namespace myelin::consensus
