#pragma once

#include <set>

#include "archive/redundancy.h"

namespace myelin::archive {

// Compares what all disks hold, and orders the repairs. The node whose name comes first, of those that store
// anything, does this for the cluster. Orders only ever add copies, so two coordinators at once do no harm.
class RepairCoordinator {
 public:
  explicit RepairCoordinator(Context& context);
  // The cluster's nodes have changed.
  void start_over();

  // That node acts as a coordinator.
  void heard(Peer coordinator);
  void receive(Peer from, Catalog catalog);
  void receive(Peer from, RunId run, InventoryAnswer answer);
  void poll(bool has_anything);

 private:
  struct Contact {
    std::optional<Catalog> catalog;  // with its contents
    unsigned unanswered = 0;
    bool present() const;
  };
  struct Review {
    RunId run = 0;
    Digest state = 0;
    std::set<Peer> awaited;
    std::map<Peer, Bytes> inventories;
    Nanos until = 0;  // kNever while they are assessed
  };
  struct Verdict {
    Digest state = 0;
    Nanos until = 0;
  };

  Nanos patience() const;
  void call_next();
  void spread_deletions(Peer to);
  RunId next_run() const;
  std::optional<Digest> state_of(RunId run) const;
  void consider(RunId run);
  void conclude();
  void give_orders(RunId run, Assessment assessment);

  Context& context_;
  std::vector<Peer> by_name_;
  std::size_t rank_ = 0;  // this node's place among those
  Nanos takes_over_at_ = kNever;
  std::vector<Contact> contacts_;  // by peer; none unless this node is a coordinator
  std::size_t calls_ = 0;          // since it took over
  Nanos call_at_ = INT64_MIN;
  std::set<RunId> deleted_;

  bool sweep_due_ = false;
  Nanos sweep_at_ = INT64_MIN;
  RunId swept_ = 0;  // the last that this sweep considered, or 0 between sweeps
  std::optional<Review> review_;
  std::map<RunId, Verdict> verdicts_;
};

}  // namespace myelin::archive
