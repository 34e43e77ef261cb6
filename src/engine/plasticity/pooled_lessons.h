// The recent spikes of channels that have many teachers, as counts. A visit then takes no longer for more.
#pragma once

#include <span>

#include "engine/plasticity/recent_spikes.h"

namespace myelin::engine {

class PooledLessons {
 public:
  // With fewer, the counts would take much more memory than the teachers' own lists.
  static constexpr std::uint32_t kFewestTeachers = 16;

  PooledLessons(std::size_t channels, Tick depth)
      : ticks_(channels, depth), ring_(round_up(depth, 64) + 64), counts_(channels * ring_) {}

  void clear() { ticks_.clear(); }

  // Once for each tick, in order of time. `fired` is in order, and has a teacher once for each spike.
  void add(std::span<const std::uint32_t> fired, std::uint32_t teachers_in_channel, Tick tick) {
    while (!fired.empty()) {
      const std::uint32_t channel = fired.front() / teachers_in_channel;
      const auto count = static_cast<std::uint32_t>(
          std::ranges::lower_bound(fired, (channel + 1) * teachers_in_channel) - fired.begin());
      ticks_.add(channel, tick);
      counts_[place_of(channel, tick)] = count;
      fired = fired.subspan(count);
    }
  }

  // Over the channel's spikes after `from`, of the values that these have for each tick in turn.
  double sum(std::uint32_t channel, Tick from, std::span<const double> values) const {
    double total = 0;
    ticks_.for_each(channel, from, from + std::ssize(values),
                    [&](Tick tick) { total += counts_[place_of(channel, tick)] * values[tick - from - 1]; });
    return total;
  }

 private:
  std::size_t place_of(std::uint32_t channel, Tick tick) const { return channel * ring_ + tick % ring_; }

  RecentSpikes ticks_;  // whose counts hold
  std::size_t ring_;    // as many ticks as those can reach back
  Buffer<std::uint32_t> counts_;
};

}  // namespace myelin::engine
