#include "launch/nodes_to_resume.h"

#include <fmt/format.h>

#include "client/cluster/archive_survey.h"
#include "client/cluster/key_file.h"

namespace myelin {
namespace {

// Its own, and if any of those is missing, the others to which the repair has copied parts of it.
std::vector<NodeId> needed_nodes(const Setup& setup, const std::vector<NodeState>& states, const Bytes& key) {
  std::vector<NodeId> needed;
  for (NodeId node = 0; node < setup.own_nodes(); ++node) {
    if (states[node] == NodeState::kFree || states[node] == NodeState::kTaken) needed.push_back(node);
  }
  if (needed.size() == setup.own_nodes() || setup.own_nodes() == setup.nodes.size()) return needed;
  std::vector<NodeSpec> answering = setup.nodes;
  for (NodeId node = 0; node < answering.size(); ++node)
    answering[node].retired |= states[node] == NodeState::kSilent || states[node] == NodeState::kOutOfService;
  const std::vector<std::string> holders = ArchiveSurvey(answering, key).holders(setup.id);
  for (NodeId node = setup.own_nodes(); node < setup.nodes.size(); ++node) {
    if (std::ranges::count(holders, setup.nodes[node].name) > 0) needed.push_back(node);
  }
  return needed;
}

NodeChoice choose_to_resume(const Setup& setup, const std::vector<NodeId>& needed,
                            const std::vector<NodeState>& states) {
  const std::size_t wanted = setup.allotment.nodes == 0 ? setup.nodes.size() : setup.allotment.nodes;
  NodeChoice choice = choose_among(setup.nodes, states, {.pinned = needed, .nodes = wanted});
  std::vector<std::string> taken;
  for (const NodeId node : needed) {
    if (states[node] == NodeState::kTaken) taken.push_back(setup.nodes[node].name);
  }
  // It does not wait for spares.
  choice.lack = taken.empty() ? choose_among(setup.nodes, states, {}).lack
                              : fmt::format("the nodes that hold it, with {}", fmt::join(taken, ", "));
  return choice;
}

}  // namespace

std::unique_ptr<NodeQueue> take_nodes_to_resume(RunFolder& folder, const std::vector<std::string>& gone,
                                                bool wait) {
  const std::shared_ptr<const Setup> setup = folder.without(gone).setup();
  const Bytes key = read_key(folder.key_file());
  auto queue = std::make_unique<NodeQueue>(setup->nodes, key, setup->id, setup->label);
  if (gone.empty() && queue->is_running()) return nullptr;
  const std::vector<NodeId> needed = needed_nodes(*setup, queue->states(), key);
  queue->enter(needed);
  const auto choose = [&](const std::vector<NodeState>& states) {
    NodeChoice choice = choose_to_resume(*setup, needed, states);
    // It may need no node at all. But one that has lost its leader may be founded anew, and not on any node.
    if (queue->is_running()) choice.lack.clear();
    return choice;
  };
  const NodeChoice choice = queue->take(choose, wait);
  RunFolder::KeptOff kept_off;
  for (NodeId node = 0; const NodeState state : queue->states()) {
    const std::string& name = setup->nodes[node].name;
    if (state == NodeState::kOutOfService) kept_off.drained.push_back(name);
    // One that is silent now may yet turn out to hold a part of the run.
    const bool chosen = std::ranges::binary_search(choice.nodes, node++);
    if (!chosen && state != NodeState::kSilent) kept_off.others.push_back(name);
  }
  folder.keep_off(std::move(kept_off));
  return queue;
}

}  // namespace myelin
