// One member's copy of the log, in memory.
#pragma once

#include <deque>

#include "consensus/messages.h"

namespace myelin::consensus {

// Stored with every write.
struct Marks {
  Epoch epoch;
  Ballot ceiling;   // no promise given is higher
  Ballot accepted;  // whose leader's log this is
  Standing standing = Standing::kBlank;
  LogIndex commit = 0;
  // The last vote, after any earlier ones that reach past `commit`: they may be a commit's only trace.
  std::vector<Position> votes;
  // Store formats up to 3 have two guesses about the file here. Nothing reads them.
  bool unused_torn = false;
  bool unused_restored = false;
  std::vector<NodeId> predecessors;      // the members of the generation before
  std::vector<std::string> written_off;  // members that the operator gave up when this epoch was founded
  MYELIN_FIELDS(epoch, ceiling, accepted, standing, commit, votes, unused_torn, unused_restored, predecessors,
                written_off)

  Position last_vote() const { return votes.empty() ? Position{} : votes.back(); }
};

// A member stops with this RunError when a leader's log lacks entries that it knows to be committed.
inline constexpr const char* kCommitsAreLost =
    "the members of the input log have lost entries that were committed, so more than one disk has been lost "
    "or restored from a backup; this node stops rather than go on with another history of the run";

// So much in one message would hold up the others.
inline constexpr std::size_t kBulkyBytes = std::size_t{256} * 1024;

// A copy shares the entries and the snapshot.
class LogState : public Marks {
 public:
  LogIndex first() const { return first_; }
  LogIndex end() const { return first_ + std::ssize(entries_); }
  Position position() const { return {accepted, end()}; }
  const Bytes& at(LogIndex index) const { return *shared(index); }
  const std::shared_ptr<const Bytes>& shared(LogIndex index) const { return entries_.at(index - first_); }
  LogIndex snapshot_next() const { return snapshot_next_; }
  const std::shared_ptr<const Bytes>& snapshot() const { return snapshot_; }
  const std::vector<NodeId>& successors() const { return successors_; }
  // The last entry changes the members, and nothing may follow it in this epoch.
  bool stopped() const { return !successors_.empty() && accepted.epoch == epoch.number; }

  // For the disk. It stops short of entries that are held, since a restart applies all before it.
  LogIndex commit_mark() const { return std::min(commit, std::max(held_from_, snapshot_next_)); }
  void hold_from(LogIndex index) { held_from_ = index; }

  // Starts at the snapshot if `from` is no longer held.
  Suffix suffix(LogIndex from) const;
  // Whether suffix(from) would hold up other messages.
  bool is_bulky(LogIndex from) const;

  void add(Bytes entry, std::vector<NodeId> successors = {});
  // adopt() takes no entry before this.
  LogIndex kept_under(const Ballot& ballot) const { return ballot == accepted ? end() : commit; }
  // Becomes, or extends, the log of `ballot`. False, and no change, if that would leave a gap.
  bool adopt(const Ballot& ballot, Suffix suffix);
  // Replaces everything from `keep` on, which `suffix` must cover.
  void overwrite(LogIndex keep, Suffix suffix);
  // Makes this the first log of a ballot that this member leads.
  void claim(const Ballot& ballot);
  // Votes for the whole log. False if it already had.
  bool vote();
  // Keeps the entries from `needed` on in memory, unless they are too many.
  void compact(LogIndex next, Bytes snapshot, LogIndex needed = INT64_MAX, std::size_t most_bytes = SIZE_MAX);

  // The first entry that changed since the last call.
  LogIndex take_changed();
  bool changed() const { return changed_from_ != kUnchanged; }

 private:
  static constexpr LogIndex kUnchanged = INT64_MAX;

  LogIndex first_ = 0;
  std::deque<std::shared_ptr<const Bytes>> entries_;
  std::vector<NodeId> successors_;
  LogIndex snapshot_next_ = 0;
  std::shared_ptr<const Bytes> snapshot_;
  LogIndex changed_from_ = kUnchanged;
  LogIndex held_from_ = INT64_MAX;
};

}  // namespace myelin::consensus
