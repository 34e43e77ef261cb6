#pragma once

#include <set>

#include "client/connection.h"

namespace myelin {

// A run's `run.log`. No failure to write it ends a command: the input log has the events too.
class RunLog {
 public:
  explicit RunLog(const RunFolder& folder);

  void record(const std::string& text) const;
  // The lines for those of the input log's notes that have come, and that no earlier command recorded.
  std::vector<std::string> news(Connection& connection);

 private:
  std::filesystem::path folder_;
  std::multiset<std::string> earlier_;
};

// Until every note of the entries that the connection knows of has come, for a few seconds at most.
void await_notes(Connection& connection);

// Records what happened while no command watched the run.
void complete_run_log(const RunFolder& folder);

}  // namespace myelin
