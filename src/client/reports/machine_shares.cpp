#include "client/reports/machine_shares.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "client/reports/figures.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kCopyStages = {std::pair{"computing", &HopStages::computing},
                                    std::pair{"frames", &HopStages::for_frames},
                                    std::pair{"samples", &HopStages::for_samples}};
constexpr std::array kThreadKinds = {
    std::pair{"computing", &MachineUse::computing_ms}, std::pair{"sending", &MachineUse::sending_ms},
    std::pair{"receiving", &MachineUse::receiving_ms}, std::pair{"logs", &MachineUse::logs_ms},
    std::pair{"disk", &MachineUse::disk_ms},           std::pair{"jobs", &MachineUse::jobs_ms}};

// Each machine counts by how much it has computed, so that spares do not water the figures down.
Json mean_of(const std::vector<Json>& machines, const std::vector<double>& weights, const char* group) {
  Json mean;
  for (const auto& [name, unused] : machines.front()[group].items()) {
    double sum = 0;
    double all = 0;
    for (std::size_t index = 0; index < machines.size(); ++index) {
      sum += weights[index] * machines[index][group][name].get<double>();
      all += weights[index];
    }
    mean[name] = to_hundredths(sum / all);
  }
  return mean;
}

}  // namespace

void MachineShares::add(const Entry& entry) {
  if (std::holds_alternative<entry::Prepare>(entry)) {
    for (Node& node : nodes_) node.comparable = false;
  }
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr) return;
  for (const NodeUsage& usage : save->usage) {
    if (usage.node >= nodes_.size() || usage.machine.at == 0) continue;
    Node& node = nodes_[usage.node];
    if (node.last.incarnation != usage.incarnation) {
      node.last = {};
      node.comparable = false;
    }
    const NodeUsage before = std::exchange(node.last, usage);
    add_change(node.use, before.use, usage.use);
    node.ticks += static_cast<double>(usage.stages.computing.count - before.stages.computing.count);
    node.late_ticks += static_cast<double>(usage.stages.late_ticks - before.stages.late_ticks);
    for (std::size_t index = 0; const auto& [name, stage] : kCopyStages)
      node.nanos.at(index++) +=
          static_cast<double>((usage.stages.*stage).nanos - (before.stages.*stage).nanos);
    const MachineTimes change = usage.machine - before.machine;
    const std::optional<Service> served = service_in(change, setup_.nodes[usage.node]);
    if (!std::exchange(node.comparable, true) || !served) continue;
    node.watched += static_cast<double>(change.at);
    if (served->is_bad()) node.bad += static_cast<double>(change.at);
  }
}

Json MachineShares::describe_machine(std::span<const NodeId> nodes) const {
  const auto rate = [&](NodeId node, std::uint64_t MachineUse::* count) {
    return static_cast<double>(nodes_[node].use.*count) / static_cast<double>(nodes_[node].use.wall_ms);
  };
  const auto sum = [&](const auto& figure) {
    double all = 0;
    for (const NodeId node : nodes) all += figure(node);
    return all;
  };
  const auto rates = [&](auto count) { return sum([&](NodeId node) { return rate(node, count); }); };
  const auto part = [&](double Node::* some, double Node::* all) {
    return to_percent(sum([&](NodeId node) { return nodes_[node].*some; }) /
                      std::max(sum([&](NodeId node) { return nodes_[node].*all; }), 1.0));
  };
  const NodeId longest = std::ranges::max(nodes, {}, [&](NodeId node) { return nodes_[node].use.wall_ms; });
  const std::uint32_t cores = nodes_[longest].last.machine.cores;

  Json shares;
  const double stolen = rate(longest, &MachineUse::stolen_ms) / cores;
  const double idle = rate(longest, &MachineUse::idle_ms) / cores;
  double others = 1 - stolen - idle;
  for (const auto& [name, kind] : kThreadKinds) {
    shares[name] = to_percent(rates(kind) / cores);
    others -= rates(kind) / cores;
  }
  shares.update({{"others", to_percent(std::max(others, 0.0))},
                 {"stolen", to_percent(stolen)},
                 {"idle", to_percent(idle)}});

  Json names;
  for (const NodeId node : nodes) names.push_back(setup_.nodes[node].name);
  return {
      {"nodes", std::move(names)},
      {"cores", cores},
      {"pinned_threads", std::llround(sum([&](NodeId node) { return nodes_[node].last.machine.pinned; }))},
      {"bad_percent", part(&Node::bad, &Node::watched)},
      {"late_percent", part(&Node::late_ticks, &Node::ticks)},
      {"cores_percent", std::move(shares)},
      {"traffic",
       {{"packets_a_ms", to_hundredths(rates(&MachineUse::packets))},
        {"sent_mb_s", to_hundredths(rates(&MachineUse::sent_kb))},
        {"written_mb_s", to_hundredths(rates(&MachineUse::written_kb))}}}};
}

void MachineShares::describe(Json& report) const {
  std::map<std::pair<std::uint32_t, NodeId>, std::vector<NodeId>> sharing;
  Node all;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const Node& node = nodes_[id];
    all.ticks += node.ticks;
    std::ranges::transform(all.nanos, node.nanos, all.nanos.begin(), std::plus());
    add_change(all.use, {}, node.use);
    const std::uint32_t core_set = node.last.machine.core_set;
    if (node.use.wall_ms > 0 && node.last.machine.cores > 0)
      sharing[{core_set, core_set == 0 ? id : 0}].push_back(id);
  }
  for (std::size_t index = 0; all.ticks > 0 && index < kCopyStages.size(); ++index)
    report["copy_tick_ms"][kCopyStages.at(index).first] = all.nanos.at(index) / all.ticks / kMillisecond;
  if (sharing.empty()) return;

  std::vector<Json> machines;
  std::vector<double> weights;
  for (const auto& [key, nodes] : sharing) {
    machines.push_back(describe_machine(nodes));
    weights.push_back(1);
    for (const NodeId node : nodes) weights.back() += nodes_[node].ticks;
  }
  for (const char* group : {"cores_percent", "traffic"}) report[group] = mean_of(machines, weights, group);
  report["dropped_packets"] = {{"unsent", all.use.unsent}, {"unread", all.use.unread}};
  std::ranges::sort(machines, {}, [](const Json& machine) {
    return std::pair(-machine["bad_percent"].get<double>(), machine["nodes"][0].get<std::string>());
  });
  report["machines"] = std::move(machines);
}

}  // namespace myelin
