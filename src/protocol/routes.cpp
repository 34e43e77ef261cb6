#include "protocol/routes.h"

namespace myelin {

Routes::Routes(const Wiring& wiring, const std::vector<Homes>& computers, NodeId self)
    : wiring_(wiring), computers_(computers) {
  const auto is_here = [&](ModuleId module) { return std::ranges::count(computers[module], self) > 0; };
  for (ModuleId module = 0; module < computers.size(); ++module) {
    if (!is_here(module)) continue;
    for (const LinkId id : wiring.modules[module].incoming) {
      const Link& link = wiring.links[id];
      if (link.reach >= kRelayedReach || is_here(link.source)) continue;
      for (const NodeId node : computers[link.source]) {
        line_from_.resize(std::max<std::size_t>(line_from_.size(), node + 1));
        line_from_[node] = true;
      }
    }
  }
}

bool Routes::has_lines(ModuleId module) const {
  const auto has_line = [&](NodeId node) { return node < line_from_.size() && line_from_[node]; };
  return !computers_[module].empty() && std::ranges::all_of(computers_[module], has_line);
}

bool Routes::share_a_node(ModuleId one, ModuleId other) const {
  return std::ranges::find_first_of(computers_[one], computers_[other]) != computers_[one].end();
}

std::optional<ModuleId> Routes::relay_of(LinkId id) const {
  const Link& link = wiring_.links[id];
  if (link.reach < kRelayedReach || has_lines(link.source) || share_a_node(link.source, link.target))
    return std::nullopt;
  // Each link begins its search at itself, which spreads them over the relays.
  const std::vector<LinkId>& siblings = wiring_.modules[link.source].outgoing;
  const std::size_t first = std::ranges::lower_bound(siblings, id) - siblings.begin();
  for (std::size_t step = 1; step < siblings.size(); ++step) {
    const Link& sibling = wiring_.links[siblings[(first + step) % siblings.size()]];
    const ModuleId relay = sibling.target;
    // One that has lost a copy would leave the link with a single way.
    if (sibling.reach < kRelayedReach && has_lines(relay) &&
        computers_[relay].size() >= std::min<std::size_t>(computers_[link.source].size(), 2) &&
        !share_a_node(relay, link.source) && !share_a_node(relay, link.target))
      return relay;
  }
  return std::nullopt;
}

std::vector<bool> links_on_lines(const Wiring& wiring, const std::vector<Homes>& computers) {
  std::map<NodeId, Routes> routes;
  std::vector<bool> on_lines(wiring.links.size());
  for (LinkId id = 0; id < on_lines.size(); ++id) {
    const Link& link = wiring.links[id];
    const auto is_served = [&](NodeId node) {
      const Routes& into = routes.try_emplace(node, wiring, computers, node).first->second;
      return into.has_lines(link.source) || into.relay_of(id);
    };
    on_lines[id] = link.reach >= kRelayedReach && std::ranges::all_of(computers[link.target], is_served);
  }
  return on_lines;
}

std::optional<std::size_t> side_of(const std::vector<Homes>& homes, NodeId node) {
  const auto is_on = [&](std::size_t side) {
    return std::ranges::any_of(homes, [&](const Homes& pair) { return pair[side] == node; });
  };
  if (is_on(0) == is_on(1)) return std::nullopt;
  return is_on(0) ? 0 : 1;
}

}  // namespace myelin
