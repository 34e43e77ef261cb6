// A large suffix travels in pieces, so that no turn of the leader is long enough to get it deposed. The
// follower takes it only when it is whole, so it still switches to a leader's log in one step. One that
// has that log already extends it piece by piece.
// After a loss the pieces go on from the last that it has.
#pragma once

#include "consensus/log_state.h"

namespace myelin::consensus {

class CatchUpSender {
 public:
  CatchUpSender(const LogState& log, LogIndex from, Nanos now);

  // The last piece reaches the log's present end. The log may grow in between, but not otherwise change. If
  // it forgets what is yet to be sent, the pieces begin again.
  SuffixPart next(const LogState& log, Nanos now);
  // The first entry that it may yet have to send.
  LogIndex needed() const { return std::min(next_, arrived_); }
  // False if that is of another catch-up. Throws DecodeError.
  bool hear(const CatchUpPlace& place, const LogState& log);
  // To a place that it has heard of.
  void rewind(const CatchUpPlace& place);

  void note_growth(std::size_t bytes) { grown_bytes_ += bytes; }
  // The log grows so fast that the pieces may never reach its end.
  bool outrun() const;

 private:
  Nanos began_at_;
  std::uint64_t serial_ = 0;
  std::shared_ptr<const Bytes> snapshot_;
  std::size_t offset_ = 0;  // in the snapshot
  LogIndex from_;
  LogIndex next_;
  LogIndex arrived_;
  std::size_t sent_bytes_ = 0;
  std::size_t grown_bytes_ = 0;
};

// How long proposals may wait for a follower's catch-ups. One on a bad link must not set the pace for good.
class CatchUpAllowance {
 public:
  // `sender` is null while the follower is not catching up.
  void observe(const CatchUpSender* sender, Incarnation follower, Nanos now);
  bool spent() const;

 private:
  Incarnation follower_ = 0;
  Nanos observed_at_ = kNever;  // in a catch-up, last
  bool catching_up_ = false;
  Nanos outrun_for_ = 0;
  Nanos kept_up_for_ = 0;
};

class CatchUpReceiver {
 public:
  // The suffix, if this piece completes it and none was lost.
  std::optional<Suffix> add(const Ballot& ballot, SuffixPart piece, Nanos sent_at = 0);
  // What has come since the last call, for a log that is already the sender's.
  std::optional<Suffix> take_part();
  std::optional<CatchUpPlace> place() const { return whole_ ? std::nullopt : place_; }

 private:
  Suffix take();

  std::optional<CatchUpPlace> place_;
  bool whole_ = false;
  LogIndex from_ = 0;  // of `entries_`
  std::optional<Bytes> snapshot_;
  std::vector<Bytes> entries_;
};

}  // namespace myelin::consensus
