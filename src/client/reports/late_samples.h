#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "client/reports/histogram.h"
#include "protocol/entries.h"

namespace myelin {

// Tells the samples that left their senders too late from those that were held up afterwards.
class LateSamples {
 public:
  explicit LateSamples(const Model& model) : model_(model) {}

  // Only ticks before `saved` count.
  void add(const entry::Seal& seal, Tick saved);
  void add(const entry::Save& save);
  // Adds nothing if no late sample has a trace.
  void describe(nlohmann::ordered_json& report) const;

 private:
  const Model& model_;
  std::int64_t sent_late_ = 0;
  std::map<std::pair<NodeId, std::uint64_t>, std::uint64_t> refused_in_time_;  // by a member's process
  Histogram leaving_;
  Histogram transit_;
};

}  // namespace myelin
