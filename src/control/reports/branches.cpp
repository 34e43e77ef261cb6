#include "control/reports/branches.h"

#include <algorithm>
#include <utility>

namespace myelin {

void Branches::heard(NodeId branch, const msg::Report& own) {
  unanswered_[branch] = {own.usage.incarnation, own.sent, context_.now};
}

bool Branches::route(NodeId node, NodeId branch) {
  routes_.resize(context_.run->nodes.size(), kNoNode);
  return std::exchange(routes_[node], branch) != branch;
}

void Branches::spread(msg::Bulletin bulletin) {
  if (routes_.empty()) return;
  routes_.resize(context_.run->nodes.size(), kNoNode);
  std::map<NodeId, std::vector<msg::Notice>> shares;
  for (msg::Notice& notice : bulletin.notices) {
    if (const NodeId branch = routes_[notice.node]; branch != kNoNode)
      shares[branch].push_back(std::move(notice));
  }
  if (shares.empty()) return;
  const auto moves = std::exchange(bulletin.placement.moves, {});
  bulletin.notices.clear();
  // A reading is stale by the time that the messages before it take, so each branch is first in its turn.
  auto next = std::next(shares.begin(), static_cast<std::ptrdiff_t>(turns_++ % shares.size()));
  for (std::size_t left = shares.size(); left > 0; --left) {
    auto& [branch, notices] = *next;
    msg::Bulletin share = bulletin;
    std::int64_t& since = share.placement.since;
    since = std::max(
        since, std::ranges::min_element(notices, {}, &msg::Notice::placement_version)->placement_version);
    std::ranges::copy_if(moves, std::back_inserter(share.placement.moves),
                         [&](const auto& move) { return move.first > since; });
    share.notices = std::move(notices);
    share.reading = context_.clock.read(context_.now);
    share.echo.reset();
    if (const auto report = unanswered_.extract(branch)) {
      const auto [incarnation, sent, arrived] = report.mapped();
      share.echo = {incarnation, sent, context_.now - arrived};
    }
    context_.send(branch, std::move(share));
    if (++next == shares.end()) next = shares.begin();
  }
}

}  // namespace myelin
