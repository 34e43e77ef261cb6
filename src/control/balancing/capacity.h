// What each machine can do now, and is likely to do next. See journal/bad-weather.md.
#pragma once

#include <deque>

#include "control/balancing/trend.h"
#include "protocol/run_context.h"

namespace myelin {

class FailureDetector;

// Sound machines of one cluster differ by less.
inline constexpr double kNotableContrast = 1.5;

class CapacityGauge {
 public:
  struct Machine {
    explicit Machine(const NodeSpec& spec, double surveyed_delay_ms);

    Trend lost;  // the share of its threads' time that goes to its host or to other programs
    // How many times as long as a usual machine it takes over the same work, in the time that it has.
    double slowness;
    Trend delay_ms;  // what its frames' round trip has beyond the usual one
    Trend trailing{0,
                   0};  // the share of time in which a copy of its own making could not stand in for its twin
    double further_loss = 0;  // that an idle one would have at work
    Fading record;  // what it has lost at work, or would have, in the last minutes. A delay counts too
    bool computes = false;
    bool known = false;  // its figures are fresh, and of long enough
  };

  explicit CapacityGauge(const Setup& run);
  void add_nodes(const Setup& run);

  // Every member calls it at each review, so that a new leader knows the machines' pasts.
  void review(const RunContext& context, const FailureDetector& detector);

  const Machine& operator[](NodeId node) const { return machines_[node]; }
  // The share of time that both have lately lost at once, as two guests of one host do.
  double lost_together(NodeId one, NodeId other) const;
  // As the nodes of a local run do. What one of them loses, the other would too.
  bool share_cores(NodeId one, NodeId other) const;
  // By module: the threads of a usual machine that a copy keeps busy. The others are of the last 8 s.
  const std::vector<double>& work() const { return work_; }
  const std::vector<double>& least_work() const { return least_work_; }
  const std::vector<double>& most_work() const { return most_work_; }
  // What even the better busy machines lose, a spare will too once it is busy: to the node's other threads,
  // or to a host that has too much to do.
  double usual_loss() const { return usual_loss_; }
  double usual_round_trip_ms() const { return usual_round_trip_ms_; }

 private:
  struct Watch {
    std::optional<NodeUsage> last;
    Nanos renewed_at = 0;
    Nanos watched = 0;
    double surveyed_delay_ms = 0;
    Fading log_slowness;
    Nanos worked = 0;
    Nanos computes_since = kNever;
    Nanos left_at = INT64_MIN;
    double lost_at_first = 0;
    double lost_at_last = 0;
    // What it lost both as its last copies came and as they left, beyond what it showed afterwards. A host
    // may have room for an idle guest only.
    Fading hidden_loss;
    std::deque<float> lost_by_second;
  };
  // Of one node's copies, in one review.
  struct Sums {
    double cost = 0;
    double twin_cost = 0;  // of the same on a usual machine, going by their twins
    bool computes = false;
    bool trails = false;
  };

  void see_times(const NodeSpec& spec, NodeId node, const NodeUsage& usage, Nanos now);
  void see_module(const RunContext& context, const FailureDetector& detector, ModuleId module,
                  std::vector<Sums>& sums);
  void see_costs(const NodeSpec& spec, NodeId node, const Sums& sums, Nanos elapsed);
  void see_stay(NodeId node, Nanos now, Nanos elapsed);
  void find_usual_loss(const FailureDetector& detector);
  void see_round_trips(const FailureDetector& detector, Nanos elapsed);
  void end_second();

  std::vector<Machine> machines_;
  std::vector<Watch> watches_;
  std::vector<double> work_;
  std::deque<std::vector<double>> work_by_second_;
  std::vector<double> least_work_;
  std::vector<double> most_work_;
  double surveyed_round_trip_ms_;
  double usual_round_trip_ms_ = surveyed_round_trip_ms_;
  double usual_loss_ = 0;
  Nanos reviewed_at_ = kNever;
  Nanos second_ends_ = INT64_MIN;
};

}  // namespace myelin
