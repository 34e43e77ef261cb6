// Moves a copy's computing, and not its record. The two holders that stay keep that, and a guest computes in
// the place of either. See docs/internals/moves.md.
#pragma once

#include "control/health/failure_detector.h"

namespace myelin {

bool can_lodge(const RunContext& context, ModuleId module, std::size_t slot);
// A guest of any other module first copies all its pages or synapse lists.
bool is_light(const Blueprint& run, ModuleId module);
// It does not ask whether the node has the memory or the threads.
bool can_lodge_on(const RunContext& context, const FailureDetector& detector, std::span<const Holder> holders,
                  std::size_t slot, NodeId node);
// Begins a move to that node, which may be the keeper. Naming the node that computes the copy calls one off.
void lodge(std::vector<Holder>& holders, std::size_t slot, NodeId node);

// The module's reserve, if it is to be a guest that only stores, so that saving waits for no one machine. A
// guest that computes does that as well. Otherwise kNoNode.
NodeId third_disk(const RunContext& context, ModuleId module);
entry::Place call_third_disks(const RunContext& context, const FailureDetector& detector);

// Both keepers have every chunk before this tick, and no one failure takes them both.
Tick kept_until(const RunContext& context, const FailureDetector& detector, ModuleId module);

// Whether `guest`, which has that status, has a head start that can give `asker` what it lacks.
bool head_start_serves(const RunContext& context, const FailureDetector& detector, const CopyStatus& status,
                       NodeId guest, NodeId asker);

// The next step of each of a module's guests: it takes a copy over, hands it on, parts, or goes.
class GuestReview {
 public:
  // `others` are to hold the module, and not as guests.
  GuestReview(const RunContext& context, const FailureDetector& detector, ModuleId module,
              std::span<const NodeId> others);

  // Whether that slot's keeper need not compute.
  bool has_copy(std::size_t slot) const { return has_copy_[slot]; }
  void add_to(std::vector<Holder>& holders) const;

 private:
  Holder* find(std::size_t slot, Visit visit);
  void review(std::size_t slot);
  bool may_take_over(NodeId next, NodeId present) const;
  bool is_level(ModuleId module, NodeId next, NodeId present) const;
  bool has_stayed_level(const CopyStatus& status, NodeId next, NodeId present) const;
  bool awaits_head_start() const;
  bool stores_in_time(NodeId keeper) const;
  bool has_ticks_before(NodeId node, Tick tick) const;
  bool may_go(const Holder& guest, std::span<const Holder> holders) const;

  const RunContext& context_;
  const FailureDetector& detector_;
  const ModuleId module_;
  std::vector<Holder> guests_;
  std::array<bool, 2> has_copy_{};
};

}  // namespace myelin
