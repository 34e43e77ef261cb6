#include "consensus/log_state.h"

#include <utility>

#include "base/errors.h"

namespace myelin::consensus {
namespace {

// Entries kept behind a snapshot, so that a member that is only just behind does not need it.
constexpr LogIndex kOverlap = 64;
// And for one that is catching up.
constexpr std::size_t kMostKeptBytes = std::size_t{512} << 20;

}  // namespace

Suffix LogState::suffix(LogIndex from) const {
  Suffix suffix{.from = std::min(from, end()), .successors = successors_};
  if (from < first_) {
    suffix.from = snapshot_next_;
    suffix.snapshot = snapshot_;
  }
  suffix.entries.reserve(end() - suffix.from);
  for (LogIndex index = suffix.from; index < end(); ++index) suffix.entries.push_back(at(index));
  return suffix;
}

bool LogState::is_bulky(LogIndex from) const {
  if (from < first_) return true;
  std::size_t bytes = 0;
  for (LogIndex index = from; index < end() && bytes <= kBulkyBytes; ++index) bytes += at(index).size();
  return bytes > kBulkyBytes;
}

void LogState::add(Bytes entry, std::vector<NodeId> successors) {
  changed_from_ = std::min(changed_from_, end());
  entries_.push_back(std::make_shared<const Bytes>(std::move(entry)));
  successors_ = std::move(successors);
}

bool LogState::adopt(const Ballot& ballot, Suffix suffix) {
  const bool same_leader = ballot == accepted;
  if (same_leader && suffix.end() <= end()) return true;
  const LogIndex keep = kept_under(ballot);
  if (suffix.from > keep && !suffix.snapshot) return false;
  if (suffix.end() < keep) throw RunError(kCommitsAreLost);
  const LogIndex from = std::max(keep, suffix.from);
  if (suffix.from <= keep) suffix.snapshot.reset();
  overwrite(from, std::move(suffix));
  accepted = ballot;
  return true;
}

void LogState::overwrite(LogIndex keep, Suffix suffix) {
  MYELIN_CHECK(suffix.from <= keep && keep <= suffix.end());
  if (suffix.snapshot) {
    first_ = snapshot_next_ = commit = keep;
    snapshot_ = std::move(suffix.snapshot);
    changed_from_ = -1;
  }
  MYELIN_CHECK(first_ <= keep && keep <= end());
  entries_.resize(keep - first_);
  for (Bytes& entry : std::span(suffix.entries).subspan(keep - suffix.from))
    entries_.push_back(std::make_shared<const Bytes>(std::move(entry)));
  successors_ = std::move(suffix.successors);
  changed_from_ = std::min(changed_from_, keep);
}

void LogState::claim(const Ballot& ballot) {
  if (!stopped()) successors_.clear();
  accepted = ballot;
  commit = std::max(commit, epoch.start);
  changed_from_ = std::min(changed_from_, end());
}

bool LogState::vote() {
  if (last_vote() == position()) return false;
  std::erase_if(votes,
                [&](const Position& vote) { return vote.end <= commit_mark() || vote.ballot == accepted; });
  votes.push_back(position());
  return true;
}

void LogState::compact(LogIndex next, Bytes snapshot, LogIndex needed, std::size_t most_bytes) {
  snapshot_next_ = next;
  snapshot_ = std::make_shared<const Bytes>(std::move(snapshot));
  std::size_t bytes = 0;
  for (LogIndex index = std::max(needed, first_); index < next; ++index) bytes += at(index).size();
  const bool keeps = needed >= first_ && bytes <= std::min(most_bytes, kMostKeptBytes);
  for (; first_ < std::min(next - kOverlap, keeps ? needed : next); ++first_) entries_.pop_front();
}

LogIndex LogState::take_changed() { return std::exchange(changed_from_, kUnchanged); }

}  // namespace myelin::consensus
