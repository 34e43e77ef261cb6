#include <spdlog/spdlog.h>

#include <functional>
#include <ranges>

#include "base/errors.h"
#include "consensus/log_copy.h"
#include "consensus/member.h"

namespace myelin::consensus {
namespace {

// The disk holds a promise this many rounds ahead, so that a take-over need not wait for a sync.
constexpr std::uint64_t kRoundsAhead = 1024;
constexpr Nanos kLongestBackOff = 2 * kSecond;
// A new leader resends this much on the chance that a follower lacks it, to save a round trip.
constexpr LogIndex kResentEntries = 32;

}  // namespace

void Member::raise_ceiling(std::uint64_t round) {
  const Ballot needed{.epoch = log_.epoch.number, .round = round + kRoundsAhead / 2};
  if (log_.ceiling >= needed) return;
  log_.ceiling = {.epoch = log_.epoch.number, .round = round + kRoundsAhead, .node = kNoNode};
  disk_.touch();
}

void Member::handle(NodeId from, Prepare& prepare) {
  highest_round_ = std::max(highest_round_, prepare.ballot.round);
  if (prepare.ballot <= promised_) return send_status(from);
  if (reign_ || (request_ && request_->prepare.ballot > prepare.ballot && from != leader_)) return;
  request_ = Request{from, prepare};
  // Any other waits for the poll: after a stall of this member, word from its leader may lie just behind it.
  if (from == leader_ || leader_ == kNoNode) consider_request();
}

// A member that hears its leader joins no campaign, so one that was paused or cut off deposes nobody.
Nanos Member::consider_request() {
  if (!request_) return kNever;
  const Nanos loyal_until = quiet_since_ + patience_with(leader_) * 3 / 4;
  const bool loyal = leader_ != kNoNode && leader_ != options_.self && leader_ != request_->from;
  if (loyal && now_ < loyal_until) return loyal_until;

  const Request request = *request_;
  request_.reset();
  const Ballot& ballot = request.prepare.ballot;
  if (ballot <= promised_ || disk_.failed()) return kNever;
  if (campaign_ && campaign_->ballot > ballot) {
    send(request.from, Prepare{campaign_->ballot, log_.position()});
    return kNever;
  }
  if (log_.position() > request.prepare.log && log_.is_bulky(contacts_[request.from].last.commit)) {
    // Rather than wait for a candidate that is far behind, this member stands itself.
    attempts_ = 0;
    return kNever;
  }

  promised_ = ballot;
  raise_ceiling(ballot.round);
  campaign_.reset();
  granted_ = request;
  leader_ = request.from;
  quiet_since_ = now_;
  ++attempts_;
  return kNever;
}

void Member::send_promise() {
  const auto [to, prepare] = *granted_;
  granted_.reset();
  Promise promise{.ballot = prepare.ballot, .log = log_.position()};
  if (promise.log > prepare.log) promise.suffix = log_.suffix(contacts_[to].last.commit);
  std::ranges::copy_if(members(), std::back_inserter(promise.added),
                       std::bind_front(&Member::is_added, this));
  send(to, std::move(promise));
  quiet_since_ = now_;
}

void Member::handle(NodeId from, Promise& promise) {
  if (!campaign_ || promise.ballot != campaign_->ballot) return;
  campaign_->answers[from] = {contacts_[from].last.standing, std::move(promise),
                              contacts_[from].last.history};
}

void Member::handle(NodeId from, Resign& resign) {
  if (from != leader_) return;
  // A successor does not wait for its turn.
  quiet_since_ = now_ - (resign.to_successor ? 2 : 1) * patience_with(from);
  attempts_ = 0;  // a promise to the one that has given up is no reason to back off
}

Nanos Member::poll_election() {
  const Nanos next = consider_request();
  if (disk_.failed()) {
    if (reign_) resign();
    campaign_.reset();
    granted_.reset();
    return next;
  }
  if (granted_ && ceiling_covers(granted_->prepare.ballot)) send_promise();
  if (campaign_ && campaign_won()) lead();
  // Another ballot would only wait for the same sync.
  if (granted_ || (campaign_ && !ceiling_covers(campaign_->ballot))) return next;
  if (reign_ && !campaign_) {
    if (!needs_new_ballot()) return next;
  } else if (const Nanos time = campaign_time(); now_ < time) {
    return std::min(next, time);
  }
  begin_campaign();
  return std::min(next, campaign_time());
}

Nanos Member::campaign_time() const {
  const Nanos patience = patience_with(leader_);
  // Members stand in turn: voters first, and the leader that fell silent last.
  Nanos turn = log_.standing == Standing::kVoter ? 0 : 2;
  for (const NodeId node : members()) {
    if (node == options_.self && node != leader_) break;
    if (node != leader_ && node != log_.epoch.newcomer) ++turn;
  }
  Nanos wait = patience;
  for (int i = 0; i < attempts_ && wait < kLongestBackOff; ++i) wait = std::min(2 * wait, kLongestBackOff);
  if (attempts_ > 0) wait += static_cast<Nanos>(jitter_ % (wait / 2 + 1));
  return quiet_since_ + wait + turn * patience / 3;
}

// A follower that has promised more, or has restarted, can take part only in a ballot that begins now.
bool Member::needs_new_ballot() const {
  return std::ranges::any_of(reign_->followers, [&](const Follower& follower) {
    const auto contact = contacts_.find(follower.node);
    if (contact == contacts_.end() || !contact->second.heard_at) return false;
    const Sender& last = contact->second.last;
    return last.promised > promised_ ||
           (last.standing != Standing::kVoter && last.incarnation != follower.admitted);
  });
}

void Member::begin_campaign() {
  campaign_ = Campaign{.ballot = {log_.epoch.number, ++highest_round_, options_.self, incarnation_},
                       .began_at = now_};
  for (const NodeId node : members()) campaign_->admitted[node] = contacts_[node].last.incarnation;
  raise_ceiling(highest_round_);
  if (!reign_) leader_ = kNoNode;
  quiet_since_ = now_;
  ++attempts_;
  jitter_ = host_.random();
  if (may_lead()) return send_to_members(Prepare{campaign_->ballot, log_.position()});
  // It only asks whether the epoch is over.
  campaign_.reset();
  send_to_members(Status{.log = log_.position()});
}

bool Member::campaign_won() const {
  if (!ceiling_covers(campaign_->ballot) || !may_lead()) return false;
  // The repair's copy of a lone seed must not complete a founding that died halfway.
  const auto was_led = [](const auto& answer) { return answer.second.promise.log.ballot.round > 0; };
  const bool only_seeded = generation_of(log_.epoch) != 0 && log_.accepted.round == 0 &&
                           std::ranges::none_of(campaign_->answers, was_led);
  // One that is written off has cast no vote in this epoch, so both others have every commit.
  const auto counts = [&](NodeId node) { return !is_written_off(node) || only_seeded; };
  if (std::ranges::none_of(std::views::keys(campaign_->answers), counts)) return false;
  std::vector<NodeId> silent = members();
  std::erase_if(silent, [&](NodeId node) {
    return node == options_.self || campaign_->answers.contains(node) || !counts(node);
  });
  const auto lost_its_log = [&](NodeId node, Standing standing) {
    if (!silent.empty()) return standing <= Standing::kCopy;
    return standing <= (only_seeded ? Standing::kCopy : Standing::kBlank) && node != log_.epoch.newcomer;
  };
  int voters = voting() ? 1 : 0;
  std::size_t lost = silent.size() + (lost_its_log(options_.self, log_.standing) ? 1 : 0);
  for (const auto& [node, answer] : campaign_->answers) {
    voters += answer.standing == Standing::kVoter ? 1 : 0;
    lost += counts(node) && lost_its_log(node, answer.standing) ? 1 : 0;
  }
  // Among all three, one lost or old disk hides nothing. Two might. One that is given up is a lost disk.
  const auto is_given_up_by_all = [&](NodeId node) {
    const auto awaits_it = [&](const auto& answer) { return contains(answer.second.promise.added, node); };
    return is_written_off(node) || (is_given_up(node) && std::ranges::none_of(campaign_->answers, awaits_it));
  };
  return voters >= 2 || (std::ranges::all_of(silent, is_given_up_by_all) && lost <= 1);
}

bool Member::includes_a_stray(const Campaign& campaign) {
  if (campaign.answers.size() + 1 < kMembers) return false;
  std::vector<Bytes> histories;
  histories.reserve(kMembers);
  for (const NodeId node : members())
    histories.push_back(node == options_.self ? user_.history() : campaign.answers.at(node).history);
  const std::optional<std::size_t> stray = user_.stray(histories);
  if (stray && members()[*stray] != options_.self)
    ignore_rival(members()[*stray], contacts_[members()[*stray]].last.incarnation);
  return stray.has_value();
}

void Member::lead() {
  Campaign won = std::move(*campaign_);
  campaign_.reset();
  request_.reset();
  if (includes_a_stray(won)) return;
  const auto log_of = [](const auto& entry) { return entry.second.promise.log; };
  Promise& best = std::ranges::max_element(won.answers, {}, log_of)->second.promise;
  if (best.log > log_.position()) {
    // The suffix starts too late if its sender last heard from an earlier incarnation of this member.
    if (!best.suffix || !log_.adopt(best.log.ballot, std::move(*best.suffix))) return;
    reign_.reset();
  }
  // Earlier releases could commit a change without one member that stays, which may then lack it.
  if (log_.position() < Position{log_.epoch.agreed_in, log_.epoch.start}) return;
  if (log_.end() < log_.epoch.start) throw RunError(kCommitsAreLost);
  MYELIN_CHECK(won.ballot > promised_);
  promised_ = won.ballot;
  log_.claim(won.ballot);
  accept_log(true);
  leader_ = options_.self;
  leaders_patience_ = 0;
  attempts_ = 0;

  if (!reign_) {
    reign_ = Reign{.number = won.ballot.round, .inherited = log_.end()};
    spdlog::info("input log: node {} leads from entry {}", options_.self, log_.end());
  }
  reign_->followers.clear();
  for (const NodeId node : members()) {
    if (node == options_.self) continue;
    const LogIndex next = std::max({contacts_[node].last.commit, log_.commit - kResentEntries, log_.first()});
    reign_->followers.push_back({.node = node,
                                 .admitted = won.admitted[node],
                                 .next = std::min(next, log_.end()),
                                 .heartbeat_at = now_,
                                 // The first answer takes as long as the promise did.
                                 .supported_at = now_ + std::min(now_ - won.began_at, kLongestBackOff)});
  }
}

// Whoever hears of it stands before the others have run out of patience.
void Member::resign(NodeId successor) {
  spdlog::info("input log: node {} stops leading", options_.self);
  reign_.reset();
  campaign_.reset();
  leader_ = kNoNode;
  quiet_since_ = now_;
  attempts_ = 1;
  successor == kNoNode ? send_to_members(Resign{}) : send(successor, Resign{.to_successor = true});
}

}  // namespace myelin::consensus
