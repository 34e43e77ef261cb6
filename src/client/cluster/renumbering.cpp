#include "client/cluster/renumbering.h"

namespace myelin {

Renumbering::Renumbering(std::span<const NodeSpec> from, std::span<const NodeSpec> to) : unused_(to.size()) {
  std::map<std::string_view, NodeId> by_name;
  for (NodeId node = 0; node < to.size(); ++node) by_name[to[node].name] = node;
  for (const NodeSpec& node : from) {
    const auto found = by_name.find(node.name);
    numbers_.push_back(found != by_name.end() ? found->second : unused_++);
  }
}

void Renumbering::apply(NodeId& node) const {
  if (node != kNoNode) node = node < numbers_.size() ? numbers_[node] : unused_;
}

void Renumbering::apply(std::vector<NodeId>& nodes) const {
  for (NodeId& node : nodes) apply(node);
}

void Renumbering::apply(Progress& progress) const {
  apply(progress.former_members);
  apply(progress.draining);
}

void Renumbering::apply(Placement& placement) const {
  for (std::vector<Holder>& holders : placement.holders) {
    for (Holder& holder : holders) apply(holder.node);
  }
  for (auto& [module, homes] : placement.new_homes) apply(homes);
  for (auto& [module, reserve] : placement.reserves) apply(reserve);
}

void Renumbering::apply(msg::Status& status) const {
  apply(status.progress);
  apply(status.members);
  apply(status.leader);
  if (status.placement) apply(*status.placement);
  std::vector<NodeHealth> health;
  for (NodeId node = 0; node < std::min(status.health.size(), numbers_.size()); ++node) {
    health.resize(std::max<std::size_t>(health.size(), numbers_[node] + 1));
    health[numbers_[node]] = std::move(status.health[node]);
  }
  status.health = std::move(health);
}

}  // namespace myelin
