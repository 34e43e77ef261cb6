#include "node/timekeeper.h"

#include <algorithm>
#include <utility>

#include "node/pacer.h"

namespace myelin {
namespace {

std::int32_t microseconds(Nanos duration) {
  return static_cast<std::int32_t>(std::clamp<Nanos>(duration / kMicrosecond, 0, INT32_MAX));
}

}  // namespace

Timekeeper::Timekeeper(const RunContext& context)
    : context_(context),
      stalled_(context.stalled()),
      lateness_us_(kBlockTicks, kUntimed),
      holdups_{context.self, std::vector(kBlockTicks, kNoFeed), std::vector<std::int32_t>(kBlockTicks),
               std::vector<std::int32_t>(kBlockTicks)} {}

void Timekeeper::finished(Tick from, Tick to) {
  tick_cost_ += ((context_.now - began_) / (to - from) - tick_cost_) / 4;
  if (from < context_.progress.end) finished_ = context_.clock.read(context_.now);
  for (Tick tick = from; tick < to; ++tick) {
    const auto slot = static_cast<std::size_t>(tick % kBlockTicks);
    lateness_us_[slot] = lateness_us(context_, tick);
    holdups_.waited_for[slot] = std::exchange(waited_for_, kNoFeed);
    holdups_.compute_us[slot] = microseconds(context_.now - std::exchange(began_, context_.now));
    holdups_.stalled_us[slot] =
        microseconds(context_.stalled() - std::exchange(stalled_, context_.stalled()));
  }
}

void Timekeeper::stamp(Block& block) const {
  block.lateness_us = lateness_us_;
  block.clock = finished_.clock;
  block.finished = finished_.time;
  if (std::ranges::max(lateness_us_) > notable_lateness_us(context_.run->options)) block.holdups = holdups_;
}

}  // namespace myelin
