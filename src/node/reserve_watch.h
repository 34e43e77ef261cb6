#pragma once

#include "protocol/run_context.h"

namespace myelin {

// Keeps an unpaced run from saving far ahead of a module's reserve, which can go on alone only from the
// spikes that senders still have. A paced run's readers must not wait for that.
class ReserveWatch {
 public:
  ReserveWatch(const RunContext& context, ModuleId module) : context_(context), module_(module) {}

  void receive(NodeId from, const msg::Fetch& fetch) {
    if (context_.run->options.paced || from != context_.placement.reserve(module_) ||
        context_.placement.find(module_, from) != nullptr || fetch.from < 0)
      return;
    if (std::exchange(reached_, fetch.from) != fetch.from) moved_at_ = context_.now;
  }

  // How far this holder may vouch for blocks.
  Tick limit() const {
    constexpr Nanos kPatience = 500 * kMillisecond;
    return context_.now - kPatience < moved_at_ ? reached_ + kLongestReach - kBlockTicks : kMaxTick;
  }

 private:
  const RunContext& context_;
  const ModuleId module_;
  Tick reached_ = -1;
  Nanos moved_at_ = INT64_MIN;
};

}  // namespace myelin
