#include "control/repair/member_repair.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "control/balancing/seating.h"
#include "control/input_log/log_spread.h"
#include "placement/delays.h"

namespace myelin {
namespace {

constexpr double kMsForEachHeldModule = 0.05;
constexpr Nanos kSeatKeptInOverload = 5 * kSecond;

std::vector<NodeId> members_but(const RunContext& context, NodeId out) {
  std::vector<NodeId> members = context.members;
  std::erase(members, out);
  return members;
}

// In a zone of its own, and not one of the twins of `out`, which have twice as much to send if that has
// failed. Otherwise the one that a sample reaches soonest, behind the messages of its modules.
NodeId best_successor(const RunContext& context, const FailureDetector& detector, NodeId out,
                      const std::vector<NodeId>& candidates) {
  std::vector<std::pair<bool, double>> burden;
  for (const double delay_ms : sample_delays(context.run->nodes)) burden.emplace_back(false, delay_ms);
  std::vector<double> once_it_computes(burden.size(), computing_member_ms(context.run->nodes));
  for (ModuleId module = 0; module < context.placement.holders.size(); ++module) {
    for (const Holder& holder : context.placement.holders[module]) {
      burden[holder.node].first |= context.placement.find(module, out) != nullptr;
      burden[holder.node].second += kMsForEachHeldModule;
      if (holder.computes) burden[holder.node].second += std::exchange(once_it_computes[holder.node], 0);
    }
  }
  const std::vector<NodeId> staying = members_but(context, out);
  return std::ranges::min(candidates, {}, [&](NodeId node) {
    // The nodes of a lost zone time out one after another.
    return std::tuple(detector.missed(node), context.run->domains.lost_with(node, staying), burden[node]);
  });
}

// One that is only slow still votes. Its successor would not until both others had admitted it.
bool still_votes(const FailureDetector& detector, NodeId member) {
  return detector.up(member) && detector.report(member)->trouble.empty() && detector.report(member)->voting;
}

// It would come back and vote, whereas the loss of another member halts the log until a successor does. The
// machine of a starved process keeps its connections, and takes what is sent over them.
bool may_only_be_starved(const RunContext& context, const FailureDetector& detector, NodeId member) {
  const msg::Report* own = detector.report(context.self);
  return context.far_behind() && detector.unchanged_for(member) < kSeatKeptInOverload &&
         (own == nullptr || std::ranges::count(own->unreached, member) == 0);
}

bool have_whole_log(const FailureDetector& detector, const std::vector<NodeId>& members) {
  return std::ranges::all_of(members, [&](NodeId member) {
    return still_votes(detector, member) && detector.report(member)->log_gap == 0;
  });
}

}  // namespace

std::optional<MemberChange> repair_members(const RunContext& context, const FailureDetector& detector) {
  const FailureDomains& domains = context.run->domains;
  const auto replace = [&](NodeId out, const auto& may_join) -> std::optional<MemberChange> {
    std::vector<NodeId> candidates;
    for (NodeId node = 0; node < context.run->nodes.size(); ++node) {
      if (may_join(node) && !context.progress.is_draining(node)) candidates.push_back(node);
    }
    if (candidates.empty()) return std::nullopt;
    return MemberChange{out, best_successor(context, detector, out, candidates)};
  };
  const std::vector<NodeId> followers = members_but(context, context.self);
  for (const NodeId out : followers) {
    if (detector.trouble(out).empty() || still_votes(detector, out)) continue;
    if (may_only_be_starved(context, detector, out)) continue;
    const std::vector<NodeId> staying = members_but(context, out);
    const auto on_a_third_machine = [&](NodeId node) {
      return detector.healthy(node) &&
             std::ranges::none_of(staying, [&](NodeId member) { return domains.same_machine(member, node); });
    };
    if (const auto change = replace(out, on_a_third_machine)) return change;
  }
  for (const NodeId out : followers) {
    const std::vector<NodeId> staying = members_but(context, out);
    if (domains.lost_with(out, staying) == 0 || !have_whole_log(detector, staying)) continue;
    const auto in_an_empty_zone = [&](NodeId node) {
      return detector.steady(node) && !detector.missed(node) && domains.lost_with(node, staying) == 0;
    };
    if (const auto change = replace(out, in_an_empty_zone)) return change;
  }
  return std::nullopt;
}

std::optional<MemberChange> replace_lone_member(const RunContext& context, const FailureDetector& detector,
                                                const std::vector<NodeId>& members) {
  const NodeId lone = lone_member(context.run->domains, members);
  // Nobody hears a new leader until the lone member has synced, not even that leader's own node.
  const auto hears_none = [&](NodeId node) { return detector.trouble(node) == msg::kHearsNoLeader; };
  const auto is_fit = [&](NodeId node) {
    return !detector.missed(node) &&
           (detector.can_store(node) || (hears_none(node) && hears_none(context.self)));
  };
  if (lone == kNoNode || lone == context.self || is_fit(lone)) return std::nullopt;
  std::vector<NodeId> candidates;
  for (NodeId node = 0; node < context.run->nodes.size(); ++node) {
    if (context.run->domains.apart(context.self, node) && is_fit(node) && !detector.overdue(node) &&
        !context.progress.is_draining(node))
      candidates.push_back(node);
  }
  if (candidates.empty()) return std::nullopt;
  return MemberChange{lone, best_successor(context, detector, lone, candidates)};
}

std::optional<MemberChange> unseat(const RunContext& context, const FailureDetector& detector, NodeId out) {
  const std::vector<NodeId> staying = members_but(context, out);
  if (out == kNoNode || !detector.up(out) || !have_whole_log(detector, staying)) return std::nullopt;
  const FailureDomains& domains = context.run->domains;
  const bool votes = detector.report(out)->voting;  // if not, any node is likely to do better
  std::vector<NodeId> candidates;
  for (NodeId node = 0; node < context.run->nodes.size(); ++node) {
    const auto shares_machine = [&](NodeId member) { return domains.same_machine(member, node); };
    const bool is_as_safe = domains.lost_with(node, staying) <= domains.lost_with(out, staying) &&
                            std::ranges::none_of(context.members, shares_machine);
    if (is_as_safe && detector.steady(node) && !detector.missed(node) &&
        (!votes || is_far_better_seat(detector, node, out)))
      candidates.push_back(node);
  }
  if (candidates.empty()) return std::nullopt;
  return MemberChange{out, best_successor(context, detector, out, candidates)};
}

}  // namespace myelin
