// A new run's share of a cluster: its label, its place in the queue, and the nodes that it gets.
#pragma once

#include "cli/launch_options.h"
#include "launch/node_queue.h"

namespace myelin {

// Of a run that this user starts now.
RunLabel label_for(const LaunchOptions& options);

// Throws InputError if the cluster cannot ever have as many nodes as the options ask for.
void check_node_count(const ClusterFile& cluster, const MachineOptions& machines);

class ClusterShare {
 public:
  // While it waited, `cluster up` has added nodes, which its cluster file now lists.
  struct Outgrown : std::exception {};

  // Takes a place in the queue, or that of `earlier`. What it gets is held for as long as this lives.
  ClusterShare(const ClusterFile& cluster, const Setup& setup, const ClusterShare* earlier = nullptr);

  bool has_rivals() const { return std::ranges::count(queue_.states(), NodeState::kTaken) > 0; }
  // And are in service.
  std::vector<NodeSpec> answering(const ClusterFile& cluster, const LaunchOptions& options) const;
  // Leaves only the run's nodes in `cluster`. Throws InputError, RunError and Outgrown.
  Allotment take(ClusterFile& cluster, const Model& model, const Costs& costs, const LaunchOptions& options);

 private:
  NodeQueue queue_;
};

// The same for `check`, as if no node were taken.
void keep_best_nodes(ClusterFile& cluster, const Model& model, const Costs& costs,
                     const MachineOptions& machines);

}  // namespace myelin
