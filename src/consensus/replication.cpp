#include <spdlog/spdlog.h>

#include <utility>

#include "consensus/member.h"

namespace myelin::consensus {
namespace {

// A little over a tick, so that in a live run new marks ride on the next entry.
constexpr Nanos kMarkWait = kTickLength * 6 / 5;
constexpr Nanos kMarkOverdue = kMarkWait + kTickLength / 5;
constexpr Nanos kCatchUpWait = 250 * kMillisecond;
constexpr Nanos kLongestWaitForClient = 20 * kMillisecond;
constexpr Nanos kBacklogWait = kMillisecond;
// If every member is slow, handing over does not help.
constexpr Nanos kHandOverGap = 5 * kSecond;
// With so much, no live sensor is waiting for the commits.
constexpr Nanos kUnhurriedPatience = 100 * kMillisecond;
// Nothing is kept or held back for a follower that has been silent for longer.
constexpr Nanos kAnswerTime = kSecond;
constexpr Nanos kLongestBreak = 10 * kSecond;  // in place of that, for keeping what its catch-up needs
constexpr std::size_t kMostBacklog = std::size_t{256} * 1024;

}  // namespace

void Member::handle(NodeId from, Append& append) {
  if (append.ballot < promised_) {
    // This member's own leader is merely between ballots. Any other must hear at once that it is outdated.
    if (from != leader_) return send_status(from);
    quiet_since_ = now_;
    report_owed_ = true;
    return;
  }
  promised_ = append.ballot;
  raise_ceiling(promised_.round);
  reign_.reset();
  campaign_.reset();
  request_.reset();
  granted_.reset();
  leader_ = from;
  leaders_patience_ = append.patience;
  hold_ = append.hold;
  has_followed_ = true;
  limit_commit_mark();
  quiet_since_ = now_;
  silence_excused_ = false;
  attempts_ = 0;
  report_owed_ = true;

  const Sender& sender = contacts_[from].last;
  if (user_.is_full()) {
    // It tells of no gap, so the leader sends nothing twice until there is room.
    waiting_.clear();
    return take({{.ballot = append.ballot, .admitted = append.admitted}, sender.commit});
  }
  if (append.piece) append.suffix = catch_up_.add(append.ballot, std::move(*append.piece), sender.sent_at);
  if (append.piece && !append.suffix && log_.accepted == append.ballot) append.suffix = catch_up_.take_part();
  take_waiting();
  const bool waits = !append.outlines.empty() || (!waiting_.empty() && append.suffix &&
                                                  append.suffix->from > log_.end() && !append.piece);
  Arrival arrival{std::move(append), sender.commit, sender.sent_at, now_};
  if (!waits) return take(std::move(arrival));
  // The marks need not wait.
  take({{.ballot = arrival.append.ballot, .admitted = arrival.append.admitted}, arrival.commit});
  waiting_.add(std::move(arrival));
}

// Of the promised ballot, and whole.
void Member::take(Arrival arrival) {
  Append& append = arrival.append;
  if (append.suffix && !log_.adopt(append.ballot, std::move(*append.suffix))) gap_ = arrival.sent_at;
  if (log_.accepted != append.ballot) return;
  log_.commit = std::max(log_.commit, std::min(arrival.commit, log_.end()));
  accept_log(append.admitted == incarnation_);
}

// A client's copy may come a little after the leader's outline. If it does not, the gap gets the whole entry.
Nanos Member::take_waiting() {
  if (waiting_.empty()) return kNever;
  const Ballot ballot = waiting_.first().append.ballot;
  if (ballot != promised_ || ballot.epoch != log_.epoch.number || leader_ != ballot.node) waiting_.clear();
  while (std::optional<Arrival> whole = waiting_.take_whole(log_, user_)) take(std::move(*whole));
  if (waiting_.empty()) return kNever;
  const Nanos until = waiting_.first().arrived_at + std::min(leaders_patience_ / 2, kLongestWaitForClient);
  if (now_ < until) return until;
  gap_ = waiting_.last().sent_at;
  waiting_.clear();
  return kNever;
}

// The log is now that of the promised ballot's leader.
void Member::accept_log(bool admitted) {
  admitted = admitted && !is_written_off(options_.self);
  // In an epoch that may be over, admission says nothing about promises in the next: it lasts one ballot.
  const Standing earned = admitted && !log_.stopped() ? Standing::kVoter : Standing::kCopy;
  if (earned > log_.standing) {
    log_.standing = earned;
    disk_.touch();
    if (earned == Standing::kVoter) spdlog::info("input log: node {} has caught up and votes", options_.self);
  }
  if ((admitted || log_.standing == Standing::kVoter) && log_.vote()) disk_.touch();
}

Nanos Member::poll_follower() {
  if (leader_ == kNoNode || leader_ == options_.self) return kNever;
  return std::min(report_to_leader(), share_vote());
}

// The followers' two votes commit an entry, so a leader that has sent it and then stalls holds it up no
// longer.
Nanos Member::share_vote() {
  const LogIndex voted = committed_by(disk_.synced().last_vote(), log_.position());
  if (log_.commit >= awaited_commit_) share_at_ = kNever;
  if (share_at_ == kNever && voted > log_.commit && voted != awaited_commit_) {
    awaited_commit_ = voted;
    share_at_ = now_ + kMarkOverdue;
  }
  if (now_ < share_at_) return share_at_;
  awaited_commit_ = voted;
  share_at_ = kNever;
  tell_other_follower();
  return kNever;
}

void Member::tell_other_follower() {
  greet_at_ = now_ + kSecond;
  for (const NodeId node : members()) {
    if (node != options_.self && node != leader_) send_status(node);
  }
}

Nanos Member::report_to_leader() {
  const Position vote = disk_.synced().last_vote();
  if (!gap_ && vote == reported_vote_) {
    if (!report_owed_) return kNever;
    const Nanos due = reported_at_ + leaders_patience_ / 2;
    if (now_ < due) return due;
  }
  send(leader_,
       Status{
           .log = log_.position(), .gap = std::exchange(gap_, std::nullopt), .catch_up = catch_up_.place()});
  reported_vote_ = vote;
  reported_at_ = now_;
  report_owed_ = false;
  // Followers seldom have anything to say to each other, but a take-over must not wait for a connection.
  if (now_ >= greet_at_) tell_other_follower();
  return kNever;
}

void Member::handle(NodeId from, Status& status) {
  if (!reign_) return;
  Follower& follower = *std::ranges::find(reign_->followers, from, &Follower::node);
  const Sender& sender = contacts_[from].last;
  // One that has promised a later ballot can no longer be admitted by this one.
  const bool may_vote = sender.standing == Standing::kVoter ||
                        (sender.incarnation == follower.admitted && !(sender.promised > promised_));
  if (may_vote && !is_written_off(from) && !sender.disk_failed && sender.promised.node == options_.self) {
    follower.supported_at = std::max(follower.supported_at, now_);
    silence_excused_ = false;
  }
  const LogIndex held = status.log.ballot == log_.accepted ? status.log.end : sender.commit;
  const bool restart = follower.catching_up_until
                           ? held >= follower.next || now_ >= *follower.catching_up_until
                           : status.gap && *status.gap > follower.rewound_at;
  if (resume_catch_up(follower, status, restart && held < follower.next) || follower.catch_up || !restart)
    return;
  follower.sent.reset();
  follower.catching_up_until.reset();
  follower.next = std::min(held, log_.end());
  follower.rewound_at = follower.heartbeat_at = now_;
}

bool Member::resume_catch_up(Follower& follower, const Status& status, bool overdue) {
  std::optional<CatchUpSender>& sender = follower.catch_up ? follower.catch_up : follower.sent;
  if (!sender || !status.catch_up || !sender->hear(*status.catch_up, log_)) return false;
  const bool lost = status.catch_up->gap > follower.rewound_at;
  if (!lost && (follower.catch_up || !overdue)) return false;
  sender->rewind(*status.catch_up);
  if (!follower.catch_up) follower.catch_up.swap(follower.sent);
  follower.catching_up_until = kNever;
  follower.rewound_at = now_;
  return true;
}

bool Member::answers(const Follower& follower) const { return heard_within(follower, kAnswerTime); }

bool Member::heard_within(const Follower& follower, Nanos time) const {
  const auto contact = contacts_.find(follower.node);
  return contact != contacts_.end() && contact->second.heard_at > now_ - time - patience_with(follower.node);
}

// Otherwise a catch-up that takes longer than a compaction would begin again for ever.
LogIndex Member::needed_by_followers() const {
  LogIndex needed = log_.end();
  if (!reign_) return needed;
  for (const Follower& follower : reign_->followers) {
    const std::optional<CatchUpSender>& sender = follower.catch_up ? follower.catch_up : follower.sent;
    if (heard_within(follower, sender ? kLongestBreak : kAnswerTime))
      needed = std::min(needed, sender ? sender->needed() : follower.next);
  }
  return needed;
}

// One that votes needs no help: if its vote is ever needed, commits wait for it by themselves.
bool Member::outruns_a_member() const {
  return reign_ && std::ranges::any_of(reign_->followers, [this](const Follower& follower) {
           if (!follower.catch_up || !follower.catch_up->outrun() || !answers(follower)) return false;
           const Contact& contact = contacts_.at(follower.node);
           return contact.last.standing != Standing::kVoter && !contact.allowance.spent();
         });
}

void Member::hand_over(NodeId to) {
  now_ = host_.now();
  if (!reign_ || now_ < may_hand_over_at_) return;
  const auto follower = std::ranges::find(reign_->followers, to, &Follower::node);
  if (follower == reign_->followers.end() || now_ - follower->supported_at >= patience_with(to)) return;
  may_hand_over_at_ = now_ + kHandOverGap;
  resign(to);
}

// A slow leader delays every commit, but may never be silent for long enough to be deposed.
bool Member::should_hand_over() {
  // An entry that leaves before the next heartbeat is due shows a prompt leader. Otherwise a busy one would
  // be judged by its stalls alone.
  const bool proposed = std::exchange(reign_->polled_end, log_.end()) != log_.end();
  if (now_ < reign_->poll_at && (!proposed || now_ < reign_->judged_at + kTickLength)) return false;
  reign_->judged_at = now_;
  const Nanos most_lag = std::max(patience_ / 10, kTickLength);
  reign_->lag += (std::min(now_ - std::min(now_, reign_->poll_at), 3 * most_lag) - reign_->lag) / 16;
  if (reign_->lag < most_lag || now_ < may_hand_over_at_) return false;
  // A catch-up begins again under each leader, and where all are slow it would never end.
  const auto catches_up = [&](const Follower& follower) {
    return follower.catching_up_until && answers(follower);
  };
  if (patience_ >= kUnhurriedPatience && std::ranges::any_of(reign_->followers, catches_up)) return false;
  may_hand_over_at_ = now_ + kHandOverGap;
  return true;
}

Nanos Member::poll_leader() {
  Nanos supported_until = 0;
  for (const Follower& follower : reign_->followers) {
    supported_until = std::max(supported_until, follower.supported_at + patience_with(follower.node) * 4 / 3);
  }
  if (now_ >= supported_until || should_hand_over()) {
    resign();
    return campaign_time();
  }
  Nanos next = supported_until;
  for (Follower& follower : reign_->followers) next = std::min(next, feed(follower));
  reign_->poll_at = next;
  for (Follower& follower : reign_->followers) next = std::min(next, send_piece(follower));
  return next;
}

// Every suffix runs to the end of the log, so a follower switches to a new leader's log in one step.
Nanos Member::feed(Follower& follower) {
  const LogIndex voted = committed_by(disk_.synced().last_vote(), log_.position());
  const bool has_news = follower.told != log_.commit + voted &&
                        contacts_[follower.node].last.commit < std::max(log_.commit, voted);
  const Nanos due =
      has_news ? std::min(follower.heartbeat_at, follower.sent_at + kMarkWait) : follower.heartbeat_at;
  const bool has_entries = follower.next < log_.end() && !follower.catching_up_until;
  if (!has_entries && follower.told_hold == hold_ && now_ < due) return due;

  follower.told_hold = hold_;
  follower.told = log_.commit + voted;
  follower.sent_at = now_;
  follower.heartbeat_at = now_ + patience_ / 3;
  if (host_.backlog(follower.node, Channel::kUrgent) > kMostBacklog) return follower.heartbeat_at;

  Append append{.ballot = log_.accepted, .admitted = follower.admitted, .patience = patience_, .hold = hold_};
  if (!follower.catching_up_until) {
    if (reign_->outlines.put_suffix(append, log_, follower.next, follower.unsent)) {
      follower.unsent = follower.next = log_.end();
    } else if (campaign_) {
      // The ballot is about to be replaced.
      follower.catching_up_until = follower.heartbeat_at;
    } else {
      follower.catch_up.emplace(log_, follower.next, now_);
      follower.catching_up_until = kNever;
    }
  }
  send(follower.node, std::move(append));
  return follower.heartbeat_at;
}

// One in each poll, with heartbeats and ticks in between.
Nanos Member::send_piece(Follower& follower) {
  if (answers(follower)) {
    Contact& contact = contacts_.at(follower.node);
    contact.allowance.observe(follower.catch_up ? &*follower.catch_up : nullptr, contact.last.incarnation,
                              now_);
  }
  if (!follower.catch_up) return kNever;
  if (host_.backlog(follower.node, Channel::kInputLog) > kMostBacklog) return now_ + kBacklogWait;
  SuffixPart piece = follower.catch_up->next(log_, now_);
  if (piece.last) {
    follower.sent = std::exchange(follower.catch_up, std::nullopt);
    follower.unsent = follower.next = log_.end();
    follower.catching_up_until = now_ + kCatchUpWait + 2 * patience_with(follower.node);
  }
  send(follower.node,
       Append{.ballot = log_.accepted,
              .admitted = follower.admitted,
              .patience = patience_,
              .piece = std::move(piece),
              .hold = hold_},
       Channel::kInputLog);
  return follower.catch_up ? now_ + 1 : kNever;
}

}  // namespace myelin::consensus
