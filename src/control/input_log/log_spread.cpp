#include "control/input_log/log_spread.h"

#include <algorithm>
#include <ranges>

#include "control/health/time_outs.h"

namespace myelin {
namespace {

// For a restart, or a change of members, and the catch-up. One that never ends must not halt the run.
constexpr Nanos kWaitForOtherZone = 3 * kSecond;
// A voter's disk that has stalled must first count as hung, since only then does its seat move.
constexpr Nanos kWaitForAVoter = 6 * kSecond;
// One whose disk is slow may need several syncs for a vote, and counts as hung only after up to 20 s.
constexpr Nanos kWaitForASlowDisk = 22 * kSecond;
constexpr Nanos kTimeToMoveASeat = kSecond;

// Nobody hears a new leader until the lone member has synced, so that says nothing against one node.
bool alone_hears_no_leader(const RunContext& context, const FailureDetector& detector, NodeId node) {
  return detector.trouble(node) == msg::kHearsNoLeader &&
         detector.trouble(context.self) != msg::kHearsNoLeader;
}

Nanos patience_with_lone(const RunContext& context, const FailureDetector& detector, NodeId lone,
                         NodeId other_member, Nanos if_it_answers) {
  const auto answers = [&](NodeId node) {
    // All say the last during a change of leader.
    return !detector.missed(node) &&
           (detector.trouble(node).empty() || detector.only_slow(node) || detector.only_gives_way(node) ||
            detector.trouble(node) == msg::kHearsNoLeader);
  };
  const auto could_succeed = [&](NodeId node) {
    return context.run->domains.apart(other_member, node) && detector.up(node) && !detector.suspected(node) &&
           !context.progress.is_draining(node) && answers(node);
  };
  const auto nodes = std::views::iota(NodeId{0}, static_cast<NodeId>(context.run->nodes.size()));
  if (answers(lone) || std::ranges::any_of(nodes, could_succeed))
    return detector.missed(lone) ? kWaitForOtherZone : if_it_answers;
  // After a stall of its own, a member misses everyone.
  return detector.trouble(lone).empty() ? kSuspicionTime : 0;
}

}  // namespace

NodeId lone_member(const FailureDomains& domains, const std::vector<NodeId>& members) {
  const auto is_alone = [&](NodeId member) { return domains.lost_with(member, members) == 1; };
  return std::ranges::count_if(members, is_alone) == 1 ? *std::ranges::find_if(members, is_alone) : kNoNode;
}

bool spreads_the_log(const FailureDomains& domains, const std::vector<NodeId>& members, NodeId node) {
  if (domains.spread(members)) return node == lone_member(domains, members);
  return domains.lost_with(node, members) == 0;
}

NodeId LogSpread::member_to_await(const RunContext& context, const ReplicatedLog& log,
                                  const FailureDetector& detector) {
  const std::vector<NodeId>& members = log.members();
  const NodeId lone = context.progress.over() ? kNoNode : lone_member(context.run->domains, members);
  const LogIndex synced = lone == kNoNode ? 0 : log.synced_by(lone);
  if (lone != lone_ || synced > synced_) {
    waiting_since_ = kNever;
    given_up_ = false;
    lone_ = lone;
    synced_ = synced;
  }
  if (lone == kNoNode || given_up_) return kNoNode;
  const msg::Report* report = detector.report(lone);
  if (waiting_since_ == kNever)
    voter_ = report != nullptr && report->voting ? std::optional(report->usage.incarnation) : std::nullopt;
  const bool is_stalled_voter = report != nullptr && voter_ == report->usage.incarnation;
  waiting_since_ = log.held_back() > 0 ? std::min(waiting_since_, context.now) : kNever;
  if (waiting_since_ == kNever) return lone;
  if (is_stalled_voter && report->voting && report->trouble != msg::kHungDisk &&
      !alone_hears_no_leader(context, detector, lone))
    could_vote_at_ = context.now;
  const Nanos with_voter =
      std::clamp(could_vote_at_ - waiting_since_ + kTimeToMoveASeat, kWaitForAVoter, kWaitForASlowDisk);
  given_up_ = context.now - waiting_since_ >=
              patience_with_lone(context, detector, lone, members[members[0] == lone ? 1 : 0],
                                 is_stalled_voter ? with_voter : kWaitForOtherZone);
  return given_up_ ? kNoNode : lone;
}

bool LogSpread::should_lead(const RunContext& context, const ReplicatedLog& log,
                            const FailureDetector& detector, const Ledger& ledger) {
  bool any_failed = false;
  bool cut_off = false;
  for (NodeId node = 0; context.running() && node < context.run->nodes.size(); ++node) {
    if (node == context.self || !ledger.standing(node).failed || context.progress.is_draining(node) ||
        !spreads_the_log(context.run->domains, log.members(), node))
      continue;
    any_failed = true;
    // The note on a slow one stays as it is if the leader then loses it.
    const bool is_sound = ledger.standing(node).slow ? alone_hears_no_leader(context, detector, node)
                                                     : detector.trouble(node).empty() ||
                                                           detector.trouble(node) == msg::kHearsNoLeader;
    cut_off |= detector.up(node) && is_sound;
  }
  // If that has not helped, the lead must not go to and fro.
  has_led_ = any_failed && (has_led_ || log.leader() == context.self);
  cut_off_since_ = cut_off ? std::min(cut_off_since_, context.now) : kNever;
  return !has_led_ && context.now - kLinkTimeOut >= cut_off_since_;
}

}  // namespace myelin
