// Gives modules new homes when their activity or a machine has changed for good. The repair of the placement
// then takes them there, as it takes them back after a failure.
#pragma once

#include <deque>

#include "control/balancing/relief.h"

namespace myelin {

class Rebalancer {
 public:
  // A change counts once it has shown in so many samples running.
  static constexpr std::size_t kSamples = 8;
  static constexpr Nanos kSampleGap = kSecond;

  Rebalancer(const RunContext& context, const FailureDetector& detector);

  // For the leader to call before it repairs the placement, which would take a slow node's modules at once.
  Rebalancing replace_slow_nodes();
  // For the leader to call often, while the placement needs no repair. Mostly it has no moves.
  Rebalancing review();

 private:
  struct Sample {
    Measurements measured;
    std::vector<bool> pressed;   // by node: one of its copies has used half of its lead
    std::vector<bool> trailing;  // by node: it computes a third copy that does not keep up
  };
  struct Rest {
    Nanos until = INT64_MIN;
    Nanos length = 0;
    void begin(Nanos now);
  };

  bool may_move() const;
  Sample take_sample();
  // The least or the most that each figure has been.
  Measurements extremes(bool most) const;

  const RunContext& context_;
  const FailureDetector& detector_;
  std::deque<Sample> samples_;  // all of one placement
  std::int64_t version_ = -1;
  Nanos sampled_at_ = 0;
  std::map<NodeId, double> slowness_;  // when last at work: an idle node shows nothing
  std::vector<Rest> node_rests_;       // it is given nothing
  std::vector<Rest> module_rests_;     // it stays where it is
};

}  // namespace myelin
