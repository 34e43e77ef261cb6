#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "client/folder/run_folder.h"
#include "client/reports/histogram.h"
#include "client/reports/module_overruns.h"
#include "protocol/entries.h"

namespace myelin {

// The timing that the input log's entries record, taken in their order.
class LoggedTiming {
 public:
  explicit LoggedTiming(const Setup& setup);
  void add(const Entry& entry);

  const Histogram& lateness() const { return lateness_; }
  const Histogram& publish_lag() const { return publish_lag_; }
  const std::vector<std::int64_t>& overruns() const { return overruns_; }  // by module

 private:
  void add_save(const entry::Save& save);

  struct Finished {
    Tick tick;
    Nanos at;
  };

  ModuleOverruns by_module_;
  Nanos lead_;
  std::optional<entry::Start> start_;  // of the current clock
  std::deque<Finished> unpublished_;
  Histogram lateness_;
  Histogram publish_lag_;
  std::vector<std::int64_t> overruns_;
};

// What `myelin report --json` prints; docs/guide/report.md lists the fields.
nlohmann::ordered_json run_report(const RunFolder& run);

}  // namespace myelin
