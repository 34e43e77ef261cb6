#include "consensus/member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/errors.h"
#include "platform/discard.h"

namespace myelin {

std::unique_ptr<ReplicatedLog> ReplicatedLog::open(Host& host, LogUser& user, LogOptions options) {
  return std::make_unique<consensus::Member>(host, user, std::move(options));
}

namespace consensus {
namespace {

// Members compact at the same entry. If they also rewrote their files together, commits would wait.
constexpr Nanos kRewriteStagger = 250 * kMillisecond;

// A stored log may take seconds to apply, and the node has to answer meanwhile.
constexpr Nanos kRereadingTurn = 50 * kMillisecond;

bool forgot_nothing(const Marks& stored, const Marks* synced) {
  return synced != nullptr && stored.epoch.number == synced->epoch.number &&
         stored.ceiling >= synced->ceiling && stored.accepted >= synced->accepted &&
         stored.last_vote() >= synced->last_vote();
}

}  // namespace

Member::Member(Host& host, LogUser& user, LogOptions options)
    : host_(host),
      user_(user),
      options_(std::move(options)),
      incarnation_(host.random() | 1),
      disk_(host, options_, [this](LoadedLog loaded) { start(std::move(loaded)); }) {
  MYELIN_CHECK(options_.founders.size() == kMembers);
  log_.epoch.members = options_.founders;
}

void Member::start(LoadedLog loaded) {
  if (loaded.damaged) spdlog::warn("input log: the file of node {} is damaged", options_.self);
  if (loaded.state) log_ = std::move(*loaded.state);
  if (loaded.damaged || !forgot_nothing(log_, options_.synced_as_voter.get()))
    log_.standing = std::min(log_.standing, Standing::kIntact);
  if (options_.founding && is_member()) log_.standing = Standing::kVoter;
  stored_commit_ = log_.commit;
  promised_ = log_.ceiling;
  highest_round_ = promised_.round;
  started_ = true;
  quiet_since_ = now_ = host_.now();
  if (!is_member()) return;
  raise_ceiling(highest_round_);
  disk_.touch();
  if (options_.founding && members().front() == options_.self) begin_campaign();
}

// A later ballot has all that earlier ones committed, unless it was held in a copy of the cluster.
bool Member::shows_another_history(const Message& message) const {
  const auto lacks_commits = [&](const auto& body) {
    if constexpr (requires { body.log; })
      return body.log.ballot > log_.accepted && body.log.end < log_.commit;
    return false;
  };
  return std::visit(lacks_commits, message.body) ||
         (!message.sender.history.empty() && !user_.shares(message.sender.history));
}

void Member::ignore_rival(NodeId node, Incarnation incarnation) {
  contacts_[node].rival = incarnation;
  spdlog::warn("input log: node {} has another history of the run, and is ignored", node);
}

void Member::receive(NodeId from, ByteView bytes) {
  Message message = decode_message(bytes, options_.nodes);
  if (!takes_part()) return;
  const Incarnation rival = contacts_[from].rival;
  if (rival != 0 && rival == message.sender.incarnation) return;
  if (shows_another_history(message)) return ignore_rival(from, message.sender.incarnation);
  now_ = host_.now();
  const std::uint64_t epoch = message.sender.epoch.number;
  note_sender(from, std::move(message.sender));
  if (epoch < log_.epoch.number) return send_status(from);
  if (epoch > log_.epoch.number) enter(contacts_[from].last.epoch);
  if (!is_member() || !contains(members(), from)) return;
  heard_at_ = now_;
  if (contacts_[from].last.epoch.newcomer == kNoNode) log_.epoch.newcomer = kNoNode;
  for (const NodeId node : contacts_[from].last.written_off) write_off(node);
  std::visit([&](auto& body) { handle(from, body); }, message.body);
}

std::vector<NodeId> Member::written_off() const {
  std::vector<NodeId> nodes;
  for (const NodeId node : members()) {
    if (node < options_.names.size() && std::ranges::count(log_.written_off, options_.names[node]) > 0)
      nodes.push_back(node);
  }
  return nodes;
}

// Readers count on it to cast no vote in this epoch. It hears so before anything that it could vote for.
void Member::write_off(NodeId node) {
  if (node >= options_.names.size() || !contains(members(), node) || is_written_off(node)) return;
  log_.written_off.push_back(options_.names[node]);
  disk_.touch();
  if (node != options_.self) return;
  log_.standing = std::min(log_.standing, Standing::kIntact);
  if (reign_) resign();
}

void Member::note_sender(NodeId from, Sender sender) {
  Contact& contact = contacts_[from];
  if (sender.echo) contact.round_trip.observe(*sender.echo, now_);
  highest_round_ = std::max(highest_round_, sender.promised.round);
  contact.last = std::move(sender);
  contact.heard_at = now_;
}

// Followers had nothing to answer while their leader stalled, and a follower's stall may have been common to
// all. It counts once in each silence, or a member that always wakes late would never notice one.
void Member::allow_for_own_stall() {
  const Nanos patience = patience_with(leader_);
  if (now_ - patience / 6 <= poll_due_ || std::exchange(silence_excused_, true)) return;
  quiet_since_ = std::max(quiet_since_, now_ - patience / 2);
  if (!reign_) return;
  for (Follower& follower : reign_->followers) follower.supported_at = std::max(follower.supported_at, now_);
}

Nanos Member::poll() {
  now_ = host_.now();
  Nanos next = kNever;
  if (takes_part()) {
    next = take_waiting();
    count_votes();
    if (is_member()) {
      allow_for_own_stall();
      const bool led = reign_.has_value();
      next = std::min(next, poll_election());
      if (!led && reign_) {
        // A new leader's first proposals should share the sync of its ballot, and not wait for it.
        count_votes();
        apply_committed();
        return poll_due_ = now_;
      }
      next = std::min(next, reign_ ? poll_leader() : poll_follower());
    }
  }
  poll_due_ = next;
  next = std::min(next, disk_.poll(log_, now_));
  const bool was_rereading = rereading_;
  apply_committed();
  if (was_rereading) quiet_since_ = host_.now();
  return was_rereading || rereading_ ? now_ : next;
}

void Member::send(NodeId to, Body body, Channel channel) {
  if (is_newcomer() && disk_.synced().standing > Standing::kBlank) log_.epoch.newcomer = kNoNode;
  Sender sender{.epoch = log_.epoch,
                .incarnation = incarnation_,
                .standing = std::min(log_.standing, disk_.synced().standing),
                .disk_failed = disk_.failed(),
                .promised = promised_,
                .vote = disk_.synced().last_vote(),
                .commit = log_.commit,
                .sent_at = now_,
                .written_off = written_off()};
  if (!voting() || std::holds_alternative<Promise>(body)) sender.history = user_.history();
  const Contact& contact = contacts_[to];
  if (contact.heard_at) sender.echo = contact.last.sent_at + (now_ - *contact.heard_at);
  user_.send(to, channel, encode_message({std::move(sender), std::move(body)}));
}

void Member::send_to_members(const Body& body) {
  for (const NodeId node : members()) {
    if (node != options_.self) send(node, body);
  }
}

void Member::send_status(NodeId to) { send(to, Status{.log = log_.position()}); }

// Any member can do this, so a follower need not wait for its own vote to come back as a commit mark.
void Member::count_votes() {
  Ballot decisive;
  if (log_.commit < log_.end()) {
    const auto vote_of = [&](NodeId node) {
      return node == options_.self ? disk_.synced().last_vote() : contacts_[node].last.vote;
    };
    for (std::size_t i = 0; i < kMembers; ++i) {
      const NodeId one = members()[i];
      const NodeId other = members()[(i + 1) % kMembers];
      const Position vote = vote_of(one);
      if (vote.ballot > log_.accepted) continue;
      // A change of members needs the two that stay, so that the next epoch starts with two copies.
      const auto& next = log_.successors();
      const bool may_finish = next.empty() || (contains(next, one) && contains(next, other));
      const LogIndex limit = log_.end() - (may_finish ? 0 : 1);
      const LogIndex commit = std::min(limit, committed_by(vote, vote_of(other)));
      if (commit <= log_.commit) continue;
      log_.commit = commit;
      decisive = vote.ballot;
    }
  }
  for (const NodeId node : members()) {
    LogIndex& synced = contacts_[node].synced;
    synced = std::max(synced, std::min(synced_by(node), log_.commit));
  }
  review_hold();
  if (log_.stopped() && log_.commit == log_.end()) {
    const auto added = std::ranges::mismatch(log_.successors(), members()).in1;
    const NodeId newcomer = added == log_.successors().end() ? kNoNode : *added;
    enter({log_.epoch.number + 1, log_.successors(), log_.end(), newcomer, decisive});
  }
}

void Member::enter(Epoch epoch) {
  const Epoch old = std::exchange(log_.epoch, std::move(epoch));
  const bool stays =
      is_member() && contains(old.members, options_.self) && log_.epoch.number == old.number + 1;
  if (!stays) log_.standing = std::min(log_.standing, Standing::kIntact);
  log_.written_off.clear();
  spdlog::info("input log: node {} learns that the members are now {}", options_.self,
               fmt::join(members(), ", "));
  raise_ceiling(highest_round_);
  disk_.touch();
  campaign_.reset();
  request_.reset();
  granted_.reset();
  quiet_since_ = now_;
  attempts_ = 0;
  if (!is_member() || !contains(members(), leader_)) {
    // There is no leader to wait for.
    leader_ = kNoNode;
    quiet_since_ -= patience_with(leader_);
  }
  if (!reign_) return;
  if (!is_member()) return resign();
  reign_.reset();
  for (const NodeId node : old.members) {
    if (!contains(members(), node)) send_status(node);
  }
  begin_campaign();
}

void Member::review_hold() {
  if (reign_ || !has_followed_) {
    const Hold own{to_await_, std::max(applied_, stored_commit_)};
    hold_ = to_await_ == kNoNode ? std::nullopt : std::optional(own);
  }
  if (hold_) hold_->synced = std::max(hold_->synced, synced_by(hold_->awaited));
  limit_commit_mark();
}

// The awaited member's own mark reaches its disk with the entries that it covers.
void Member::limit_commit_mark() {
  const bool limited = hold_ && hold_->awaited != options_.self;
  log_.hold_from(limited ? std::max({hold_->synced, applied_, stored_commit_}) : INT64_MAX);
}

LogIndex Member::held_back() const {
  const bool established = reign_ && log_.commit >= reign_->inherited && !log_.stopped();
  return established ? log_.commit - applicable() : 0;
}

void Member::apply_committed() {
  if (applied_ < log_.first()) {
    applied_ = log_.snapshot_next();
    user_.restore(applied_, *log_.snapshot());
  }
  for (rereading_ = false; applied_ < applicable() && !rereading_; ++applied_) {
    user_.apply(applied_, log_.shared(applied_));
    rereading_ = applied_ + 1 < stored_commit_ && host_.now() > now_ + kRereadingTurn;
  }
}

std::uint64_t Member::leadership() const {
  return reign_ && applied_ >= reign_->inherited && !log_.stopped() ? reign_->number : 0;
}

void Member::propose(Bytes entry) {
  MYELIN_CHECK(leadership() != 0 && !entry.empty());
  for (Follower& follower : reign_->followers) {
    if (follower.catch_up) follower.catch_up->note_growth(entry.size());
  }
  if (!std::exchange(reign_->has_proposed, true)) {
    if (Bytes signature = user_.signature(incarnation_, entry); !signature.empty())
      log_.add(std::move(signature));
  }
  log_.add(std::move(entry));
  log_.vote();
}

void Member::propose_outlined(Bytes entry, Bytes outline) {
  propose(std::move(entry));
  reign_->outlines.add(log_, std::move(outline));
}

bool Member::replace_member(NodeId out, NodeId in) {
  MYELIN_CHECK(leadership() != 0 || held_back() > 0);
  return contains(members(), out) && !contains(members(), in) && end_epoch(out, in);
}

// The marks are of one epoch, so this also voids those on nodes that are away.
bool Member::reinstate_member() {
  MYELIN_CHECK(leadership() != 0);
  const auto back = std::ranges::find_if(reign_->followers, [&](const Follower& follower) {
    return is_written_off(follower.node) && answers(follower);
  });
  return back != reign_->followers.end() && end_epoch(back->node, back->node);
}

bool Member::end_epoch(NodeId out, NodeId in) {
  now_ = host_.now();
  for (const Follower& follower : reign_->followers) {
    const bool votes = contacts_[follower.node].last.standing == Standing::kVoter &&
                       now_ - follower.supported_at < patience_with(follower.node);
    if (follower.node != out && !votes) return false;
  }
  std::vector<NodeId> successors = members();
  std::ranges::replace(successors, out, in);
  log_.add({}, std::move(successors));
  log_.vote();
  return true;
}

LogIndex Member::synced_by(NodeId member) const {
  if (member == options_.self) return committed_by(disk_.synced().last_vote(), log_.position());
  const auto contact = contacts_.find(member);
  return contact == contacts_.end() ? 0 : committed_by(contact->second.last.vote, log_.position());
}

bool Member::voting() const {
  return !disk_.failed() && std::min(log_.standing, disk_.synced().standing) == Standing::kVoter;
}

std::shared_ptr<const Marks> Member::synced_as_voter() const {
  return voting() ? std::make_shared<const Marks>(disk_.synced()) : nullptr;
}

bool Member::all_vote() const {
  return reign_ && voting() && std::ranges::all_of(reign_->followers, [this](const Follower& follower) {
           if (is_given_up(follower.node)) return true;
           if (!answers(follower)) return false;
           const Sender& last = contacts_.at(follower.node).last;
           return last.standing == Standing::kVoter && !last.disk_failed;
         });
}

LogIndex Member::synced_by_all() const {
  LogIndex synced = log_.commit;
  for (const NodeId node : members()) {
    const auto contact = contacts_.find(node);
    if (!is_given_up(node))
      synced = std::min(synced, contact == contacts_.end() ? 0 : contact->second.synced);
  }
  return synced;
}

void Member::compact(LogIndex next, Bytes snapshot) {
  MYELIN_CHECK(next <= applied_);
  if (next <= log_.snapshot_next()) return;
  LogState before = log_;
  log_.compact(next, std::move(snapshot), needed_by_followers(), user_.bytes_to_spare());
  discard(host_, std::move(before));
  const auto turn = std::ranges::find(members(), options_.self) - members().begin();
  disk_.rewrite_by(host_.now() + turn * kRewriteStagger);
}

void Member::set_patience(Nanos silence) {
  MYELIN_CHECK(silence > 0);
  if (std::exchange(patience_, silence) <= silence || !reign_) return;
  // The followers have been answering at the slower pace.
  now_ = host_.now();
  for (Follower& follower : reign_->followers) {
    follower.heartbeat_at = now_;
    follower.supported_at = std::max(follower.supported_at, now_);
  }
}

void Member::hurry(Nanos silence) {
  if (leaders_patience_ <= silence) return;
  leaders_patience_ = silence;
  // Its heartbeats have been rare.
  quiet_since_ = std::max(quiet_since_, host_.now());
}

Nanos Member::patience_with(NodeId node) const {
  const auto contact = contacts_.find(node);
  const Nanos round_trip = contact == contacts_.end() ? 0 : contact->second.round_trip.get();
  return std::max({patience_, leaders_patience_, 2 * round_trip});
}

}  // namespace consensus
}  // namespace myelin
