#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "client/reports/histogram.h"
#include "client/reports/node_overloads.h"

namespace myelin {

// Adds up what the input log says of the causes of late ticks, and of the network that they crossed.
class OverrunCauses {
 public:
  explicit OverrunCauses(const Setup& setup);

  // Throws DecodeError.
  void add(const Entry& entry);
  // Adds "round_trip_ms", "overrun_causes" and "late_loops".
  void describe(nlohmann::ordered_json& report) const;

 private:
  using Blames = std::map<OverrunCause, std::int64_t>;

  void judge(const Blames& of_node, Blames& all) const;
  nlohmann::ordered_json describe(const OverrunCause& cause) const;
  nlohmann::ordered_json describe(const std::vector<LinkId>& loop) const;
  const std::string& name(ModuleId module) const { return setup_.model.module_of(module).name; }

  const Setup& setup_;
  Wiring wiring_;
  Feeds feeds_;
  NodeOverloads overloads_{setup_};
  Blames blamed_;
  std::map<NodeId, Blames> unjudged_;  // until the node's next usage shows whether it had too much to do
  std::map<std::vector<LinkId>, std::int64_t> loops_;
  Histogram round_trips_;
};

}  // namespace myelin
