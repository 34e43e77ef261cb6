#pragma once

#include <map>

#include "realtime/tick_context.h"

namespace myelin {

// The order in which a late node computes its copies. A tick is finished once one copy has it, so a copy that
// is ahead of the module's others always goes first, and one that is behind gives way. Of copies that are
// level, the module's leading holder goes first.
//
// Spare time goes to one copy at a time, that which is furthest. So the faster twin overtakes the slower one
// module by module, before the controller has heard of it.
class Precedence {
 public:
  struct Copy {
    ModuleId module;
    Tick tick;  // its next
    Nanos tick_cost;
  };

  // The turn of a copy that computes nothing, since it expects its twin's checkpoint.
  static constexpr std::uint32_t kSkips = 1U << 17U;

  Precedence(TickContext& context, const RunView& view)
      : context_(context), view_(view), standings_(context.run->wiring.modules.size()) {}

  void receive(NodeId from, const msg::Frames& frames, Nanos now);
  // Decides anew for this node's copies, and tells twins how far they have got. Returns when to call it
  // again.
  Nanos poll(std::span<const Copy> copies, Tick paced_limit, Nanos now);
  // 0 for all that go first. The others give way to those, and to each other in this order.
  std::uint32_t turn(ModuleId module) const { return standings_[module].turn; }
  bool gives_way(ModuleId module) const { return turn(module) > 0; }
  // Whether this node's copy is catching up without the others.
  bool goes_alone(ModuleId module, Nanos now) const;

 private:
  struct Standing {
    // Of the furthest other copy.
    Nanos heard_at = INT64_MIN;
    Tick tick = 0;
    std::optional<Tick> ahead_by;  // of this node's, when it was heard
    // Of this node's copy.
    Nanos catches_up_until = INT64_MIN;  // from an overload until it is on time, or has long gone first
    std::uint32_t turn = 0;
    Nanos skips_until = kNever;
  };

  double surge(const Copy& copy) const;
  double load(std::span<const Copy> copies) const;
  bool skips(const Copy& copy, double surge_of_first, Nanos now);
  void trace(std::span<const Copy> copies, Tick paced_limit, Nanos now);
  void tell(NodeId node, std::span<const Copy> copies, bool asks, Nanos now);

  TickContext& context_;
  const RunView& view_;
  std::vector<Standing> standings_;  // by module
  std::vector<NodeId> leaders_;
  std::int64_t placement_version_ = -1;
  std::map<NodeId, bool> to_tell_;  // and whether to ask in return
  double lasting_load_ = 0;
  Nanos polled_at_ = 0;
  Nanos next_asking_ = INT64_MIN;
  Nanos next_trace_ = INT64_MIN;
};

}  // namespace myelin
