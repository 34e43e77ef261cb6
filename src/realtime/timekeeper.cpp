#include "realtime/timekeeper.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace myelin {
namespace {

// Few, so that the first tick of a burst is enough to call in more threads.
constexpr int kRecentJobs = 4;

std::int32_t microseconds(Nanos duration) {
  return static_cast<std::int32_t>(std::clamp<Nanos>(duration / kMicrosecond, 0, INT32_MAX));
}

}  // namespace

Timekeeper::Timekeeper(TickContext& context, ModuleId module)
    : context_(context),
      cost_(static_cast<Nanos>(std::fmin(std::fmax(context.run->plan.work[module], 0), kMaxThreads) *
                               kTickLength)),
      stalled_(context.stalled()),
      lateness_us_(kBlockTicks, kUntimed),
      holdups_{context.self, std::vector(kBlockTicks, kNoFeed), std::vector<std::int32_t>(kBlockTicks),
               std::vector<std::int32_t>(kBlockTicks)} {}

void Timekeeper::note_cost(Tick ticks, const JobTimes& times) {
  const Nanos early = std::exchange(early_time_, 0);
  const Nanos whole = std::max<Nanos>(early + times.thread_time, 1);
  cost_ += (whole / ticks - cost_) / kRecentJobs;
  duration_ += ((context_.now - submitted_) / ticks - duration_) / kRecentJobs;
  if (early > 0 && ticks == 1)
    late_share_ +=
        (static_cast<double>(times.thread_time) / static_cast<double>(whole) - late_share_) / kRecentJobs;

  HopStages& stages = context_.figures.stages;
  stages.waking.add(times.began - submitted_);
  stages.computing.add(context_.now - times.began, ticks);
  stages.thread_time.add(whole, ticks);
}

void Timekeeper::finished(Tick from, Tick to, const JobTimes& times) {
  note_cost(to - from, times);
  const RunView& view = context_.view;
  if (from < view.end) finished_ = {view.has_clock ? view.clock : 0, context_.now + view.clock_offset};
  for (Tick tick = from; tick < to; ++tick) {
    const auto slot = static_cast<std::size_t>(tick % kBlockTicks);
    lateness_us_[slot] = context_.pacer.lateness_us(tick, context_.now);
    holdups_.waited_for[slot] = std::exchange(waited_for_, kNoFeed);
    holdups_.compute_us[slot] = microseconds(context_.now - std::exchange(submitted_, context_.now));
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
