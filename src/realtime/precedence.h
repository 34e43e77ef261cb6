#pragma once

#include <map>

#include "realtime/tick_context.h"

namespace myelin {

// One copy first. A tick is finished once one copy has it, so in a burst each module's *leading* holder gets
// its node's threads, and the other copy gives way and follows. Leaders are chosen so that nodes share the
// work. A copy follows only while its twin answers and is no further behind, and until it is on time again.
class Precedence {
 public:
  struct Copy {
    ModuleId module;
    Tick tick;  // its next
    Nanos tick_cost;
  };

  Precedence(TickContext& context, const RunView& view)
      : context_(context), view_(view), twins_(context.run->wiring.modules.size()) {}

  void receive(NodeId from, const msg::Frames& frames, Nanos now);
  // Decides anew for this node's copies, and tells twins how far they have got. Returns when to call it
  // again.
  Nanos poll(std::span<const Copy> copies, Tick paced_limit, Nanos now);
  bool gives_way(ModuleId module) const { return twins_[module].gives_way; }

 private:
  struct Twin {
    Nanos heard_at = INT64_MIN;
    Tick tick = 0;
    bool gives_way = false;  // this node's copy, to it
  };

  void choose_leaders();
  void tell(NodeId node, std::span<const Copy> copies, bool asks, Nanos now);

  TickContext& context_;
  const RunView& view_;
  std::vector<Twin> twins_;  // by module
  std::vector<NodeId> leaders_;
  std::int64_t placement_version_ = -1;
  std::map<NodeId, bool> to_tell_;  // and whether to ask in return
  Nanos next_asking_ = INT64_MIN;
};

}  // namespace myelin
