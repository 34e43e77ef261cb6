#include "client/node_loads.h"

#include "base/errors.h"

namespace myelin {

void NodeLoads::add(const Entry& entry) {
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr) return;
  for (const NodeUsage& usage : save->usage) {
    MYELIN_WELL_FORMED(usage.node < nodes_.size());
    Load& load = nodes_[usage.node];
    load.total += usage.since(load.last);
    load.last = usage;
    load.peak_memory = std::max(load.peak_memory, usage.peak_memory);
    ticks_ = save->to - setup_.options.first_tick;
  }
}

void NodeLoads::describe(nlohmann::ordered_json& report) const {
  if (ticks_ <= 0) return;
  const auto busiest = std::ranges::max_element(nodes_, {}, &Load::messages);
  const auto largest = std::ranges::max_element(nodes_, {}, &Load::peak_memory);
  const auto name = [&](auto load) { return setup_.nodes[load - nodes_.begin()].name; };
  report["busiest_node"] = {{"name", name(busiest)},
                            {"messages_a_tick", busiest->messages() / static_cast<double>(ticks_)}};
  report["largest_node"] = {{"name", name(largest)},
                            {"peak_mb", static_cast<double>(largest->peak_memory) / 1e6}};
}

}  // namespace myelin
