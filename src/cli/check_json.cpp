#include "cli/check_json.h"

#include <nlohmann/json.hpp>
#include <numeric>

#include "cli/disk_report.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

double sum(const std::vector<float>& values) { return std::accumulate(values.begin(), values.end(), 0.0); }

Json module_json(const Checked& checked, ModuleId module) {
  const Costs& costs = checked.splitting.costs;
  ModuleCost whole{.by_phase = std::vector<float>(costs.phases.size())};
  Json parts = Json::array();
  for (const ModuleId part : parts_of(checked.model, module)) {
    const ModuleCost& cost = costs.modules[part];
    whole.cores += checked.feasibility.cores[part];
    whole.bytes += cost.bytes;
    std::ranges::transform(whole.by_phase, cost.by_phase, whole.by_phase.begin(), std::plus());
    Json holders = Json::array();
    for (const NodeId node : checked.plan.homes[part]) holders.push_back(checked.nodes[node].name);
    parts.push_back({{"neurons", checked.model.part(part).neurons.size()}, {"holders", holders}});
  }
  return {{"cores", whole.cores},
          {"peak_cores", std::max(whole.cores, whole.peak())},
          {"memory_bytes", std::llround(whole.bytes)},
          {"spikes_per_s", sum(costs.activity.spikes[module])},
          {"parts", parts}};
}

Json node_json(const Checked& checked, NodeId node) {
  const NodeLoad& load = checked.feasibility.nodes[node];
  return {{"threads", checked.nodes[node].threads},
          {"speed", checked.nodes[node].speed},
          {"load", load.cores / checked.nodes[node].power()},
          {"memory_bytes", std::llround(load.bytes)},
          {"messages_per_tick", load.sent_per_tick}};
}

}  // namespace

Json check_json(const Checked& checked) {
  const Feasibility& feasibility = checked.feasibility;
  const MeanActivity& activity = checked.splitting.costs.activity;
  Json json{{"feasible", checked.feasible()},
            {"cores", std::reduce(feasibility.cores.begin(), feasibility.cores.end())},
            {"tick_ms", feasibility.share()},
            {"wall_s_per_s", feasibility.wall_s},
            {"floor_s_per_s", checked.floor_s()},
            {"round_trip_ms", checked.round_trip.ms},
            {"synaptic_events_per_s", sum(activity.events)},
            {"link_spikes_per_s", sum(activity.link_spikes)},
            {"limits", Json::array()}};
  json["disks"] = disks_json(checked);
  if (!checked.shortage.empty()) json["shortage"] = checked.shortage;
  for (const Limit& limit : feasibility.limits) {
    json["limits"].push_back(
        {{"of", checked.subject(limit)}, {"needed_ms", limit.needed_ms}, {"allowed_ms", limit.allowed_ms}});
  }
  for (ModuleId module = 0; module < checked.model.modules.size(); ++module)
    json["modules"][checked.model.modules[module].name] = module_json(checked, module);
  for (NodeId node = 0; node < checked.nodes.size(); ++node)
    json["nodes"][checked.nodes[node].name] = node_json(checked, node);
  return json;
}

}  // namespace myelin
