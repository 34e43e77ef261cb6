#include "launch/remote_nodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <thread>

#include "client/cluster/key_file.h"
#include "client/cluster/roll_call.h"
#include "launch/added_nodes.h"
#include "launch/interrupts.h"
#include "launch/known_clusters.h"
#include "launch/launch_command.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

using Kind = LaunchOrder::Kind;
using Failures = std::map<NodeId, std::string>;

constexpr std::size_t kLaunchesAtOnce = 128;
constexpr auto kRemoteLookPeriod = std::chrono::milliseconds(50);
constexpr Nanos kTimeForAnothersLaunch = 2 * kSecond;

// A start is done once the node answers, even if its command has returned, as one that detaches it does.
void launch_together(const ClusterFile& cluster, std::span<const NodeId> nodes, Kind kind,
                     const std::vector<Presence>& before, Failures& failures) {
  std::optional<KeyOffer> key;
  LaunchOrder order{.kind = kind, .nodes = cluster.nodes};
  if (kind == Kind::kStart) order.ticket = key.emplace(cluster, nodes).ticket();
  std::map<NodeId, LaunchCommand> pending;
  for (const NodeId node : nodes) {
    order.pid = static_cast<pid_t>(before[node].pid);
    pending.try_emplace(node, cluster, node, order);
  }
  const Nanos deadline = monotonic_now() + kLaunchPatience;
  while (!pending.empty() && monotonic_now() < deadline && !interrupted()) {
    std::this_thread::sleep_for(kRemoteLookPeriod);
    const std::vector<Presence> roll = kind == Kind::kStart ? call_roll(cluster) : std::vector<Presence>();
    for (const NodeId node : nodes) {
      if (!pending.contains(node)) continue;
      const std::optional<Exit>& exit = pending.at(node).exit();
      const bool failed = exit && exit->failed;
      if (failed) failures[node] = exit->description;
      if (failed || (kind == Kind::kStart ? roll[node].up : exit.has_value())) pending.erase(node);
    }
  }
  for (auto& [node, command] : pending) {
    command.cancel();
    failures[node] = command.exit() ? command.exit()->description : "its launch command was given up";
  }
}

Failures launch(const ClusterFile& cluster, const std::vector<NodeId>& nodes, Kind kind,
                const std::vector<Presence>& before) {
  Failures failures;
  for (std::size_t first = 0; first < nodes.size() && !interrupted(); first += kLaunchesAtOnce) {
    const std::size_t count = std::min(kLaunchesAtOnce, nodes.size() - first);
    launch_together(cluster, std::span(nodes).subspan(first, count), kind, before, failures);
  }
  return failures;
}

}  // namespace

std::vector<std::string> start_nodes(const ClusterFile& cluster) {
  remember_cluster(cluster);
  if (!exists(cluster.key_file)) {
    write_new_key(cluster.key_file);
    fmt::print(stderr, "made the key {}\n", cluster.key_file.string());
  }
  std::vector<Presence> roll = call_roll(cluster);
  std::vector<NodeId> absent;
  for (NodeId node = 0; node < roll.size(); ++node) {
    if (!roll[node].up && !cluster.launches[node].command.empty()) absent.push_back(node);
  }
  Failures failures = launch(cluster, absent, Kind::kStart, roll);
  if (!absent.empty()) roll = call_roll(cluster);
  // A launch also fails if another command's got there first, and that node may be yet to get its key.
  const auto any_down = [&] {
    return std::ranges::any_of(absent, [&](NodeId node) { return !roll[node].up; });
  };
  for (const Nanos end = monotonic_now() + kTimeForAnothersLaunch;
       any_down() && monotonic_now() < end && !interrupted();) {
    std::this_thread::sleep_for(kRemoteLookPeriod);
    roll = call_roll(cluster);
  }
  if (const auto started = std::ranges::count_if(absent, [&](NodeId node) { return roll[node].up; })) {
    fmt::print(stderr, "started {} of {} nodes, which run until `myelin cluster down`\n", started,
               roll.size());
    introduce_nodes(cluster);
  }
  std::vector<std::string> messages;
  for (NodeId node = 0; node < roll.size(); ++node) {
    if (roll[node].up) continue;
    if (cluster.launches[node].command.empty()) failures[node] = "it has no launch template";
    messages.push_back(fmt::format("node {} is not up ({}){}{}", cluster.nodes[node].name, roll[node].error,
                                   failures.contains(node) ? "; " : "",
                                   failures.contains(node) ? failures[node] : ""));
  }
  return messages;
}

// Silent nodes get the order too: they may be stuck, or have another key.
std::vector<std::string> stop_nodes(const ClusterFile& cluster) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (!cluster.launches[node].command.empty()) nodes.push_back(node);
  }
  const auto roll = [&] {
    return exists(cluster.key_file) ? call_roll(cluster) : std::vector<Presence>(cluster.nodes.size());
  };
  Failures failures = launch(cluster, nodes, Kind::kStop, roll());
  for (NodeId node = 0; const Presence& presence : roll()) {
    if (presence.up) failures.try_emplace(node, "it answers, and was not started with this launch template");
    ++node;
  }
  std::vector<std::string> messages;
  for (const auto& [node, cause] : failures) {
    messages.push_back(fmt::format("node {} may still be running: {}", cluster.nodes[node].name, cause));
  }
  return messages;
}

}  // namespace myelin
