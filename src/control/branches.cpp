#include "control/branches.h"

#include <algorithm>
#include <utility>

namespace myelin {

void Branches::heard(NodeId branch, const msg::Report& own) {
  unanswered_[branch] = {own.usage.incarnation, own.sent, context_.now};
}

bool Branches::route(NodeId node, NodeId branch) {
  return std::exchange(routes_.try_emplace(node, kNoNode).first->second, branch) != branch;
}

void Branches::spread(msg::Bulletin bulletin) {
  std::map<NodeId, std::vector<msg::Notice>> shares;
  for (msg::Notice& notice : bulletin.notices) {
    const auto route = routes_.find(notice.node);
    if (route != routes_.end()) shares[route->second].push_back(std::move(notice));
  }
  if (shares.empty()) return;
  const std::optional<Placement> placement = std::exchange(bulletin.placement, std::nullopt);
  bulletin.notices.clear();
  // A reading is stale by the time that the messages before it take, so each branch is first in its turn.
  auto next = std::next(shares.begin(), static_cast<std::ptrdiff_t>(turns_++ % shares.size()));
  for (std::size_t left = shares.size(); left > 0; --left) {
    auto& [branch, notices] = *next;
    msg::Bulletin share = bulletin;
    if (std::ranges::any_of(notices, &msg::Notice::needs_placement)) share.placement = placement;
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
