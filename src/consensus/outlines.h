// Clients give large samples to all members, so the leader sends such an entry as an outline, without them.
// A follower fills it in and checks it before it takes it. So a log holds whole entries only, and a vote
// means what it always does. Whatever goes wrong here is as harmless as a lost message.
#pragma once

#include <deque>
#include <map>

#include "consensus/log_state.h"

namespace myelin::consensus {

// A leader's, of the entries that it has proposed.
class Outlines {
 public:
  // For the log's last entry.
  void add(const LogState& log, Bytes outline);
  // Gives it the log from that entry on, with outlines from `unsent` on. False if that would hold up other
  // messages.
  bool put_suffix(Append& append, const LogState& log, LogIndex from, LogIndex unsent) const;

 private:
  std::map<LogIndex, Outline> outlines_;
};

// An Append with entries, and what its sender said of itself.
struct Arrival {
  Append append;
  LogIndex commit = 0;
  Nanos sent_at = 0;
  Nanos arrived_at = 0;
};

// A follower's: those of one ballot that wait for a client's bytes, or behind one that does.
class WaitingAppends {
 public:
  bool empty() const { return arrivals_.empty(); }
  const Arrival& first() const { return arrivals_.front(); }
  const Arrival& last() const { return arrivals_.back(); }
  void add(Arrival arrival) { arrivals_.push_back(std::move(arrival)); }
  void clear() { arrivals_.clear(); }
  // The first, if it can be made whole now.
  std::optional<Arrival> take_whole(const LogState& log, LogUser& user);

 private:
  std::deque<Arrival> arrivals_;
};

}  // namespace myelin::consensus
