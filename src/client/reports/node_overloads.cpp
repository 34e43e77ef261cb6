#include "client/reports/node_overloads.h"

#include <fmt/format.h>

#include <set>
#include <utility>

namespace myelin {
namespace {

double threads_needed(const NodeHealth& node) {
  double threads = 0;
  for (const CopyStatus& copy : node.copies)
    threads += copy.computed < 0 ? 0 : static_cast<double>(copy.tick_cost) / kTickLength;
  return threads;
}

}  // namespace

void NodeOverloads::add(const NodeUsage& usage, Tick saved) {
  const Node at_start{{.incarnation = usage.incarnation},
                      setup_.options.forked_at.value_or(setup_.options.first_tick)};
  Node& node = nodes_.try_emplace(usage.node, at_start).first->second;
  const auto added = [&](TimeSum HopStages::* stage) {
    return static_cast<double>((usage.stages.*stage).nanos - (node.usage.stages.*stage).nanos);
  };
  // A task that a pause has interrupted seems to take that much longer.
  const double busy =
      added(&HopStages::thread_time) / setup_.nodes[usage.node].threads - added(&HopStages::stalled);
  const bool comparable = usage.incarnation == node.usage.incarnation;
  node = {usage, saved, comparable && busy > static_cast<double>(saved - node.saved) * kTickLength};
}

bool NodeOverloads::explains(const OverrunCause& cause) const {
  const auto node = nodes_.find(cause.node);
  if (node == nodes_.end() || !node->second.overloaded) return false;
  // A module that is most of its node's work would be as slow on another.
  double all = 0;
  double largest = cause.kind == OverrunCause::Kind::kCompute ? setup_.plan.work[cause.index] : 0;
  for (ModuleId module = 0; module < setup_.plan.homes.size(); ++module) {
    if (std::ranges::count(std::span(setup_.plan.homes[module]).first(setup_.options.copies), cause.node) ==
        0)
      continue;
    all += setup_.plan.work[module];
    largest = std::max(largest, setup_.plan.work[module]);
  }
  return 2 * largest < all;
}

std::vector<std::string> describe_lacking_copies(const Setup& setup, std::span<const NodeHealth> nodes,
                                                 const std::vector<ModuleHealth>& modules, Tick end) {
  const auto lacks_one = [&](ModuleId module) {
    return modules[module].computed < end && std::cmp_less(modules[module].computing, setup.options.copies);
  };
  std::vector<std::string> overloaded;
  std::set<ModuleId> trailing;
  double needed = 0;
  std::uint32_t threads = 0;
  for (NodeId node = 0; node < nodes.size() && setup.options.paced; ++node) {
    if (threads_needed(nodes[node]) <= setup.nodes[node].threads) continue;
    overloaded.push_back(setup.nodes[node].name);
    needed += threads_needed(nodes[node]);
    threads += setup.nodes[node].threads;
    for (const CopyStatus& copy : nodes[node].copies) {
      if (!copy.live && lacks_one(copy.module)) trailing.insert(copy.module);
    }
  }
  std::vector<std::string> lines;
  if (!trailing.empty()) {
    lines.push_back(fmt::format(
        "too much to do on {}: real time takes {:.1f} threads in place of {}, which leaves {} of {} modules "
        "short of computing copies",
        fmt::join(overloaded, ", "), needed, threads, trailing.size(), modules.size()));
  }
  for (ModuleId module = 0; module < modules.size(); ++module) {
    if (!lacks_one(module) || trailing.contains(module)) continue;
    lines.push_back(fmt::format("module {} has {} of {} computing copies", setup.model.part_name(module),
                                modules[module].computing, setup.options.copies));
  }
  return lines;
}

}  // namespace myelin
