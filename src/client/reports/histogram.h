#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/types.h"

namespace myelin {

// Percentiles of durations, which may be negative, in constant memory. They are exact to the microsecond
// up to 2 ms and within 0.1% beyond, never below the true value. The greatest is exact.
class Histogram {
 public:
  void add(Nanos duration);

  std::int64_t count() const { return count_; }
  Nanos max() const { return max_; }
  // The least value that `fraction` of all do not exceed. 0 without any.
  Nanos percentile(double fraction) const;
  // {"p50", "p99", "p999", "max"} in milliseconds, and "count".
  nlohmann::ordered_json summary() const;
  MYELIN_FIELDS(early_, late_, count_, max_)

 private:
  std::vector<std::int64_t> early_;  // counts, by the bucket of their size
  std::vector<std::int64_t> late_;
  std::int64_t count_ = 0;
  Nanos max_ = 0;
};

}  // namespace myelin
