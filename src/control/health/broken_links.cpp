#include "control/health/broken_links.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "control/health/failure_detector.h"
#include "control/health/time_outs.h"
#include "control/input_log/log_spread.h"

namespace myelin {

bool BrokenLinks::broken(NodeId one, NodeId other) const {
  const auto found = reported_since_.find(std::minmax(one, other));
  return found != reported_since_.end() && context_.now >= found->second + kLinkTimeOut;
}

void BrokenLinks::observe(const FailureDetector& detector) {
  const Progress& progress = context_.progress;
  const std::map<Link, Nanos> before = std::exchange(reported_since_, {});
  // Otherwise nodes do not try their links again.
  const bool in_progress = context_.has_clock() && !progress.over();
  for (NodeId node = 0; in_progress && node < blamed_for_.size(); ++node) {
    if (!detector.up(node)) continue;
    for (const NodeId other : detector.report(node)->unreached) {
      if (!detector.up(other)) continue;
      const Link link = std::minmax(node, other);
      const auto known = before.find(link);
      reported_since_[link] = known == before.end() ? context_.now : known->second;
    }
  }
  for (NodeId node = 0; node < blamed_for_.size(); ++node) {
    if (!broken(node, blamed_for_[node])) blamed_for_[node] = kNoNode;
  }
  const bool idle = context_.run->options.lockstep && progress.saved >= progress.savable();
  if (std::exchange(saved_, progress.saved) != progress.saved || idle) stalled_since_ = context_.now;
}

bool BrokenLinks::spreads_log(NodeId node) const {
  return spreads_the_log(context_.run->domains, context_.members, node);
}

// The one that has lost more links, or else the one without which the input log is better off.
NodeId BrokenLinks::end_to_blame(Link link) const {
  const auto guilt = [&](NodeId node) {
    const auto ends_there = [&](const auto& lost) {
      return lost.first.first == node || lost.first.second == node;
    };
    return std::tuple(node != context_.self, std::ranges::count_if(reported_since_, ends_there),
                      !spreads_log(node), std::ranges::count(context_.members, node) == 0);
  };
  return guilt(link.first) > guilt(link.second) ? link.first : link.second;
}

void BrokenLinks::review(const FailureDetector& detector) {
  observe(detector);
  // A node that is to blame stores nothing, and the run must not go on in one zone for a verdict.
  const auto is_slow = [&](NodeId node) { return detector.only_slow(node) && !spreads_log(node); };
  const auto is_sound = [&](NodeId node) {
    return detector.healthy(node) || (detector.only_slow(node) && !is_slow(node));
  };
  for (const auto& [link, since] : reported_since_) {
    const auto [one, other] = link;
    if (!broken(one, other) || blamed_for_[one] != kNoNode || blamed_for_[other] != kNoNode) continue;
    // One that waited for the link may have passed for slow, and must not get its modules back meanwhile.
    NodeId blamed = is_slow(one) ? one : is_slow(other) ? other : kNoNode;
    const bool stalled = context_.now - kLinkTimeOut >= stalled_since_;
    if (stalled && is_sound(one) && is_sound(other)) blamed = end_to_blame(link);
    if (blamed == kNoNode) continue;
    blamed_for_[blamed] = blamed == one ? other : one;
    stalled_since_ = context_.now;  // that may be enough
  }
}

bool BrokenLinks::should_lead(const FailureDetector& detector, const Ledger& ledger) const {
  if (!context_.has_clock() || context_.progress.over() || context_.now - kLinkTimeOut < stalled_since_)
    return false;
  const auto cut_off = [&](const Holder& holder) {
    return ledger.standing(holder.node).failed && detector.trouble(holder.node) == msg::kHearsNoLeader;
  };
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    const auto serves = [&](const Holder& holder) {
      return !ledger.standing(holder.node).failed && detector.has_saved_state(module, holder.node);
    };
    const std::vector<Holder>& holders = context_.placement.holders[module];
    if (std::ranges::any_of(holders, cut_off) && std::ranges::none_of(holders, serves)) return true;
  }
  return false;
}

void BrokenLinks::review_as_noted(const FailureDetector& detector, const Ledger& ledger) {
  observe(detector);
  std::ranges::fill(blamed_for_, kNoNode);
  for (const auto& [link, since] : reported_since_) {
    for (const auto& [node, other] : {link, Link(link.second, link.first)}) {
      if (broken(node, other) && ledger.standing(node).failed && !spreads_log(node))
        blamed_for_[node] = other;
    }
  }
}

}  // namespace myelin
