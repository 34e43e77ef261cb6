#pragma once

#include <nlohmann/json.hpp>

#include "protocol/entries.h"

namespace myelin {

// Finds the nodes with the most messages and the most memory, from the usage in the input log.
class NodeLoads {
 public:
  explicit NodeLoads(const Setup& setup) : setup_(setup), nodes_(setup.nodes.size()) {}

  void add(const Entry& entry);
  // Adds "busiest_node" and "largest_node", unless nothing has been saved.
  void describe(nlohmann::ordered_json& report) const;

 private:
  nlohmann::ordered_json describe_hops() const;

  struct Load {
    HopStages stages;
    NodeUsage last;
    Usage total;
    std::int64_t peak_memory = 0;
    double messages() const {
      return static_cast<double>(total.messages) + static_cast<double>(total.received);
    }
  };

  const Setup& setup_;
  std::vector<Load> nodes_;
  Tick ticks_ = 0;  // that the usage covers
};

}  // namespace myelin
