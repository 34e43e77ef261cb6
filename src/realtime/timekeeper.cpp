#include "realtime/timekeeper.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "realtime/pacer.h"

namespace myelin {
namespace {

// Few, so that the first tick of a burst is enough to have ticks sliced.
constexpr int kRecentTasks = 4;

std::int32_t microseconds(Nanos duration) {
  return static_cast<std::int32_t>(std::clamp<Nanos>(duration / kMicrosecond, 0, INT32_MAX));
}

}  // namespace

Timekeeper::Timekeeper(TickContext& context, ModuleId module)
    : context_(context),
      suspends_(*context.host),
      cost_(static_cast<Nanos>(std::fmin(std::fmax(context.run->plan.work[module], 0), kMaxThreads) *
                               kTickLength)),
      last_end_(context.host->now()),
      stalled_(static_cast<Nanos>(context.figures.stalled.nanos)),
      lateness_us_(kBlockTicks, kUntimed),
      holdups_{context.self, std::vector(kBlockTicks, kNoFeed), std::vector<std::int32_t>(kBlockTicks),
               std::vector<std::int32_t>(kBlockTicks)} {}

void Timekeeper::finished(Tick from, Tick to, const Times& times, const RunView& view) {
  const Nanos since_boot = context_.run->options.paced ? context_.host->since_boot() : 0;
  const Nanos now = context_.host->now();
  const Nanos unseen = view.running() ? suspends_.unseen(since_boot, now, view) : 0;
  const Tick ticks = to - from;
  tasks_ = std::min(tasks_ + 1, kRecentTasks);
  cost_.store(cost() + (times.thread_time / ticks - cost()) / tasks_, std::memory_order_relaxed);
  events_ += (static_cast<double>(times.events) / static_cast<double>(ticks) - events_) / tasks_;
  context_.figures.waking.add(times.began - times.ready);
  context_.figures.computing.add(now - std::max(times.began, last_end_), ticks);
  context_.figures.thread_time.add(times.thread_time, ticks);
  if (times.waited_for != kNoFeed && view.running()) {
    const RunOptions& options = context_.run->options;
    const Nanos free = std::max(last_end_, view.start_of(options.paced ? from : view.hold) - options.lead);
    const bool is_link = context_.run->feeds[times.waited_for].kind == Feed::Kind::kLink;
    if (times.ready > free)
      (is_link ? context_.figures.for_frames : context_.figures.for_samples).add(times.ready - free);
  }

  if (from < view.end) finished_ = {view.has_clock ? view.clock : 0, now + unseen + view.clock_offset};
  const Pacer pacer(context_.run->options, view);
  const Nanos stalled = context_.stalled_by(now);
  for (Tick tick = from; tick < to; ++tick) {
    const auto slot = static_cast<std::size_t>(tick % kBlockTicks);
    lateness_us_[slot] = pacer.lateness_us(tick, now + unseen);
    if (lateness_us_[slot] > 0) ++context_.figures.late_ticks;
    // A feed is charged with all that was lost since the tick before, which another copy may have finished.
    const bool came_late = times.takes_over && microseconds(times.ready - last_end_) < lateness_us_[slot] / 2;
    holdups_.waited_for[slot] = tick == from && !came_late ? times.waited_for : kNoFeed;
    holdups_.compute_us[slot] = microseconds(now - std::max(times.ready, std::exchange(last_end_, now)));
    holdups_.stalled_us[slot] = microseconds(stalled - std::exchange(stalled_, stalled));
  }
}

void Timekeeper::take_times(const Block& begun) {
  lateness_us_ = begun.lateness_us;
  if (!begun.holdups.empty()) holdups_ = begun.holdups;
  holdups_.node = context_.self;
}

void Timekeeper::stamp(Block& block) const {
  block.lateness_us = lateness_us_;
  block.clock = finished_.clock;
  block.finished = finished_.time;
  if (std::ranges::max(lateness_us_) > notable_lateness_us(context_.run->options)) block.holdups = holdups_;
}

}  // namespace myelin
