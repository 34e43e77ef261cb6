#include "client/reports/node_loads.h"

#include "base/errors.h"

namespace myelin {
namespace {

constexpr std::array kStages = {
    std::pair{"round_trip", &HopStages::round_trip}, std::pair{"waking", &HopStages::waking},
    std::pair{"computing", &HopStages::computing}, std::pair{"holding", &HopStages::holding},
    std::pair{"thread_time", &HopStages::thread_time}};

void add_stages(HopStages& total, const NodeUsage& usage, const NodeUsage& before) {
  for (const auto& [name, stage] : kStages) {
    const TimeSum earlier = usage.incarnation == before.incarnation ? before.stages.*stage : TimeSum{};
    (total.*stage).nanos += (usage.stages.*stage).nanos - earlier.nanos;
    (total.*stage).count += (usage.stages.*stage).count - earlier.count;
  }
}

}  // namespace

// Each stage's mean on the median node, and on the slowest.
nlohmann::ordered_json NodeLoads::describe_hops() const {
  auto hops = nlohmann::ordered_json::object();
  for (const auto& [name, stage] : kStages) {
    std::vector<std::pair<double, NodeId>> means;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      const auto [nanos, count] = nodes_[node].stages.*stage;
      if (count > 0)
        means.emplace_back(static_cast<double>(nanos) / static_cast<double>(count) / kMillisecond, node);
    }
    if (means.empty()) continue;
    std::ranges::sort(means);
    hops[name] = {{"median", means[means.size() / 2].first},
                  {"slowest", means.back().first},
                  {"node", setup_.nodes[means.back().second].name}};
  }
  return hops;
}

void NodeLoads::add(const Entry& entry) {
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr) return;
  for (const NodeUsage& usage : save->usage) {
    MYELIN_WELL_FORMED(usage.node < nodes_.size());
    Load& load = nodes_[usage.node];
    load.total += usage.since(load.last);
    add_stages(load.stages, usage, load.last);
    load.last = usage;
    load.peak_memory = std::max(load.peak_memory, usage.peak_memory);
    ticks_ = save->to - setup_.options.forked_at.value_or(setup_.options.first_tick);
  }
}

void NodeLoads::describe(nlohmann::ordered_json& report) const {
  if (ticks_ <= 0) return;
  const auto busiest = std::ranges::max_element(nodes_, {}, &Load::messages);
  const auto largest = std::ranges::max_element(nodes_, {}, &Load::peak_memory);
  const auto name = [&](auto load) { return setup_.nodes[load - nodes_.begin()].name; };
  const auto hops = describe_hops();
  for (const auto& [stage, figures] : hops.items()) report["hop_" + stage + "_ms"] = figures;
  report["busiest_node"] = {{"name", name(busiest)},
                            {"messages_a_tick", busiest->messages() / static_cast<double>(ticks_)}};
  report["largest_node"] = {{"name", name(largest)},
                            {"peak_mb", static_cast<double>(largest->peak_memory) / 1e6}};
}

}  // namespace myelin
