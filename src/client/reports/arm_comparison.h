#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/reports/histogram.h"
#include "protocol/entries.h"

namespace myelin {

// A figure's mean in each arm, from pairs of periods. Neighbours share their weather, so the error is that of
// the pairs' differences, and not of the ticks'.
class PairedMeans {
 public:
  void add(bool on, double sum, double weight = 1);
  // One that lacks an arm is left out.
  void end_pair();
  // {"off", "on", "change", "error", "pairs"}. The change is within the error of the true one 19 times in 20.
  nlohmann::ordered_json describe() const;

 private:
  std::array<double, 2> sums_{};
  std::array<double, 2> weights_{};
  std::array<double, 2> means_{};
  double squares_ = 0;  // of the differences, around their mean
  std::int64_t pairs_ = 0;
};

// Compares the arms of a run that has them.
class ArmComparison {
 public:
  explicit ArmComparison(const Setup& setup) : arms_(setup.options.arms), nodes_(setup.nodes.size()) {}

  void add(const Entry& entry);
  // Adds "arms" and the fields that begin with "arms_".
  void describe(nlohmann::ordered_json& report);

 private:
  struct Node {
    NodeUsage last;
    std::array<ArmUsage, 2> unpaired;
  };

  void reach(Tick tick);
  void pair_usage();

  const Arms& arms_;
  Tick pair_ = 0;
  Tick usage_paired_at_ = 0;
  Nanos finished_ = 0;  // the last save
  std::vector<Node> nodes_;
  std::array<Histogram, 2> lateness_;
  PairedMeans late_, mean_lateness_, pace_, cores_, messages_;
};

}  // namespace myelin
