// Modules on nodes, with the work and the messages that follow, kept up to date as modules move.
#pragma once

#include "placement/problem.h"
#include "protocol/batch.h"

namespace myelin {

// What a ms of delay costs, in messages a tick. Nothing, where the lists end.
struct DelayPrices {
  std::vector<double> by_link;  // between two nodes
  std::vector<double> by_step;  // by module: in its computing
};

class Arrangement {
 public:
  // Work is balanced over the nodes that are `in_use`.
  Arrangement(const Problem& problem, std::vector<Pair> homes, const std::vector<NodeId>& in_use);

  void move(ModuleId module, Pair to);
  void set_prices(DelayPrices prices);

  // In messages a tick, with prices for crowded nodes, uneven work, and delays.
  double cost() const { return cost_; }

  const Problem& problem() const { return problem_; }
  const std::vector<Pair>& homes() const { return homes_; }
  // The modules that a node computes.
  const std::vector<ModuleId>& residents(NodeId node) const { return residents_[node]; }
  // The cores that they take in the node's heaviest phase. Those that peak at different times share them.
  double work(NodeId node) const { return work_[node]; }
  // The share of its threads' time that this takes.
  double load(NodeId node) const { return work_[node] / problem_.nodes[node].power(); }
  double bytes(NodeId node) const { return bytes_[node]; }
  // By how much of its memory they are too large for it.
  double overfill(NodeId node) const;
  // Messages a tick, in and out, of those copies. A twin's double them, but the earlier of the two counts.
  double traffic(NodeId node) const { return static_cast<double>(traffic_[node]) * (1.0 / kPeriod); }
  // The ms of a tick in which its network is busy with many spikes, to both copies of their targets.
  double bulk_ms(NodeId node) const { return bulk_ms_[node]; }
  // What a hop between two nodes takes beyond the usual transit, without the wait behind other messages.
  double extra_ms(NodeId from, NodeId to) const { return extra_ms_[from] + extra_ms_[to]; }
  // Whether the link rode on the messages of short ones in the first homes. It is taken to go on doing so.
  bool rides(LinkId link) const { return !rides_.empty() && rides_[link]; }
  // To all the copies that hear it.
  double sent_per_tick(NodeId node) const;
  // What departures would add to its traffic if each of their modules sent by itself.
  double traffic_saved(NodeId node) const;
  bool sends(NodeId from, NodeId to) const;
  // The copy of a link's source that times a copy of its target: one on its node, or else its own side's. The
  // other is heard too, but a failure may leave only this one.
  unsigned heard_copy(const Link& link, unsigned copy) const;

 private:
  // Rates count messages in this many ticks, which makes them whole numbers.
  static constexpr std::int32_t kPeriod = 720'720;

  // The links that share the messages from one node to another.
  struct NodePair {
    std::array<std::int32_t, kLongestBatch + 1> links{};  // by batch, and first those with a timetable
    std::uint64_t batches = 0;                            // a bit for each that has links
    double senders(int batch) const;
    std::int32_t fresh_rate(Tick departures) const;
    std::int32_t rate = 0;
  };

  void count_priced(int sign);
  void count_module(ModuleId module, int sign);
  void count_work(ModuleId module, int sign);
  void count_link(LinkId id, int sign);
  NodePair& open_pair(NodeId from, NodeId to);
  void add_traffic(NodeId node, std::int64_t change);
  double fair_threads(NodeId node) const;  // by which a node gets its share
  double work_price(NodeId node) const;

  Problem problem_;
  std::vector<Pair> homes_;
  std::vector<bool> rides_;
  std::vector<NodePair> node_pairs_ = {NodePair{}};  // the first stands for all that never had a link
  std::vector<std::uint32_t> node_pair_of_;          // by sender, then receiver
  std::vector<std::int64_t> traffic_;                // by node: the rate of messages in and out
  std::vector<double> work_;
  std::vector<double> bytes_;
  std::vector<double> bulk_ms_;
  std::vector<double> extra_ms_;
  std::vector<double> phase_work_;  // by node, then phase
  DelayPrices prices_;
  std::vector<double> step_price_;   // by node: of a ms more in all its modules' steps
  std::vector<double> queue_price_;  // by node: of one more message a tick, to the hops that wait for it
  std::vector<std::vector<ModuleId>> residents_;
  double fair_work_per_thread_ = 0;
  double mean_threads_ = 0;
  double tolerated_ = 0;  // how far a node may be from its share of the work, as a part of that
  double overload_ = 1;   // how many times too slow the nodes are in all, if they are
  double cost_ = 0;
};

}  // namespace myelin
