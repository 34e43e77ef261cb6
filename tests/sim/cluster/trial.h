// One seed's run, from the first command to the last check.
#pragma once

#include "sim/cluster/nemesis.h"
#include "sim/cluster/stopwatch.h"
#include "sim/cluster/zone_watcher.h"

namespace myelin::sim {

class Trial {
 public:
  Trial(std::uint64_t seed, Mode mode, Scenario scenario, Plant plant, Tally& tally);
  ~Trial();

  // Throws Violation, or whatever ended a node.
  void run();
  World& world() { return cluster_.world(); }
  Cluster& cluster() { return cluster_; }
  const Scenario& scenario() const { return scenario_; }

 private:
  void weather_storms();
  void measure_failovers(int count);
  void measure_failover(Stopwatch& stopwatch, Reader& reader, std::set<NodeId>& slowed);
  void endure_noise();
  void follow_drift();
  void fall_behind();
  void catch_up_after_burst();
  void ride_out_weather();
  void lose_a_pair();
  void ruin_every_copy();
  void diverge();
  void diverge_unseen(ModuleId faulty, NodeId faulty_node);
  void lose_zone();
  void await_spread();

  template <class Kind, class... Arguments>
  Kind& add_user(Arguments&&... arguments) {
    auto user = std::make_unique<Kind>(cluster_, std::forward<Arguments>(arguments)...);
    Kind& added = *user;
    users_.push_back(std::move(user));
    added.start();
    return added;
  }
  void add_users();
  std::vector<StreamId> all_streams() const;
  bool finished() const;
  void await_ticks(Tick saved);
  void await_redundancy();
  void await_users();
  void wait_for_next_storm();
  void repeat_failed_launch();
  void stop_and_finish();
  void finish();

  Mode mode_;
  Scenario scenario_;
  Cluster cluster_;
  std::vector<std::unique_ptr<User>> users_;
  Operator& operator_;
  const ZoneWatcher* zone_watcher_ = scenario_.has_zones ? &add_user<ZoneWatcher>() : nullptr;
};

}  // namespace myelin::sim
