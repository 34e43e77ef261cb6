#pragma once

#include "protocol/entries.h"

namespace myelin {

// Tells from one node's reports how many cores its process has lately kept busy.
class CoreMeter {
 public:
  void see(const NodeUsage& usage, Nanos now);
  double average() const { return cores_; }

 private:
  std::optional<NodeUsage> last_;
  Nanos seen_at_ = 0;
  double cores_ = 0;
};

}  // namespace myelin
