#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/reports/histogram.h"
#include "protocol/entries.h"

namespace myelin {

// When half of the nodes or modules were done, when 90% were, and the last: at the start, and in each tick.
class PhaseTimes {
 public:
  void add(const Entry& entry);
  // The start's times count from the command, so they need the report's "startup_s".
  void describe(nlohmann::ordered_json& report) const;

 private:
  std::optional<entry::Start> start_;  // the first that was timed
  Histogram half_;
  Histogram most_;
  Histogram last_;
  Histogram tail_;
};

}  // namespace myelin
