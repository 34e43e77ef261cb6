// What the rules for moving copies share: how the machines stand, who may take what, and making a move.
#pragma once

#include "control/balancing/outlook.h"
#include "control/balancing/rebalancing.h"
#include "control/balancing/situation.h"
#include "control/repair/memory_budget.h"
#include "placement/short_loops.h"

namespace myelin {

struct CopyId {
  ModuleId module;
  std::size_t slot;
};
using Copies = std::vector<CopyId>;

// What holds moves back.
struct Restraint {
  struct Copy {
    double moved = 0;  // how often it has lately. Each time, the next move must gain more
    // It has left the others of its keeper, for their load or its loop, and is not to rejoin them.
    bool stays_apart = false;
  };
  Copy& operator[](CopyId copy) { return copies[copy.module][copy.slot]; }

  std::vector<std::array<Copy, 2>> copies;    // by module and slot
  std::size_t moves_under_way = 0;            // from one node to another
  std::vector<bool> rests;                    // by node: it is given nothing
  std::vector<bool> moving;                   // by node: copies are coming or going
  std::vector<std::pair<Nanos, Nanos>> full;  // by node: since and until when it was last too full
  // A good machine that is being vacated, and the one whose copies it is for.
  NodeId vacated = kNoNode;
  NodeId heir = kNoNode;
};

// For one review. Each move that it adds to `change` counts in all that it says afterwards.
class Mover {
 public:
  Mover(const RunContext& leader, const FailureDetector& reports, const ShortLoops& short_loops,
        Restraint& held_back, Rebalancing& change);

  // The healthy nodes that compute.
  const std::vector<NodeId>& busy_nodes() const { return busy_; }
  // The copies that it computes, or is about to.
  const Copies& residents(NodeId node) const { return residents_[node]; }
  NodeId node_of(CopyId copy) const { return least.node_of(copy.module, copy.slot); }
  NodeId twin_of(CopyId copy) const { return least.node_of(copy.module, 1 - copy.slot); }
  // The most that any of them has.
  double moved(const Copies& copies) const;
  // As in Situation, were those copies there too. It goes by the round trips that the run has now.
  double sensitivity(NodeId node, const Copies& further = {}) const;
  // How much its stalls cost the run, against those of a node whose tight loops are all within it.
  double weight(NodeId node) const;
  // With no short loop between any two groups. The heaviest comes first.
  std::vector<Copies> groups_of(const Copies& copies) const;

  Situation now_on(NodeId node) const;
  // Were those copies there too.
  Situation feared_on(NodeId node, const Copies& further) const;
  // What speaks against a machine that is good enough, as strain.
  double drawbacks(const Copies& copies, NodeId to) const;

  bool may_begin_a_move() const;
  // It is free, its figures are known, and it is another machine than the one that the copies are on.
  bool may_relieve(NodeId node, NodeId from) const;
  bool may_take(NodeId node) const;
  bool is_cheap_to_move(CopyId copy) const;
  bool have_room(const Copies& copies, NodeId to) const;
  // They are all on one node. `why` follows the colon in the log.
  void move(const Copies& copies, NodeId to, std::string_view why = {});

  const RunContext& context;
  const Blueprint& run;
  const FailureDetector& detector;
  const CapacityGauge& gauge;
  const ShortLoops& loops;
  Restraint& restraint;
  // By the least and the most work of the last seconds.
  Outlook least;
  Outlook most;

 private:
  Rebalancing& change_;
  MemoryBudget memory_;
  std::vector<Copies> residents_;
  std::vector<NodeId> busy_;
  double usual_load_ = 0;  // of those
};

// The module's holders in `place`, which is given the present ones if it has none.
std::vector<Holder>& holders_in(entry::Place& place, const Placement& placement, ModuleId module);

}  // namespace myelin
