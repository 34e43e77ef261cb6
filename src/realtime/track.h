#pragma once

#include <algorithm>

#include "base/published.h"
#include "protocol/raster.h"

namespace myelin {

// A feed's recent ticks, which one thread adds to while any may read. Spikes are packed as in dense_ticks.h.
// A tick is the same whoever computes it, so a reader finds it right or not at all.
class alignas(64) Track {
 public:
  using Values = std::span<const std::uint32_t>;

  Tick from() const { return from_; }
  Tick to() const { return to_; }
  // The first tick from `tick` on that it lacks.
  Tick end_from(Tick tick) const { return from() <= tick ? std::max(to(), tick) : tick; }
  // Calls visit(values) for each tick from `tick` on that it has, up to `stop` and while that returns true.
  void read(Tick tick, Tick stop, const auto& visit) const {
    const auto [quiet_from, quiet_to] = quiet();
    if (tick < quiet_from) {
      const auto store = store_.read();
      if (!store || tick < store->oldest) return;
      for (const Tick end = std::min<Tick>(stop, store->to); tick < end; ++tick) {
        if (!visit(store->at(tick))) return;
      }
    }
    while (tick >= quiet_from && tick < std::min(stop, quiet_to) && visit(Values())) ++tick;
  }

  // The rest is for the writer. A new or closed track has no place in time until it is reset.
  void reset(Tick from);
  void close();
  // Touched memory for its first ticks, if so many neurons send. Making it takes long, and any thread may.
  using Stock = std::vector<std::unique_ptr<std::uint32_t[]>>;
  static Stock stock_for(NeuronId senders);
  // After reset(). What is left once it begins to reuse its memory is freed.
  void take(Stock stock);
  void push(Values values);
  // Adds empty ticks up to `end`.
  void pad_to(Tick end);
  // Adds the ticks of `raster` from to() on, and those that are not empty as `convert` gives them.
  template <class Convert = std::identity>
  void extend(const Raster& raster, Convert convert = {}) {
    for (Tick tick = to(); tick < raster.to(); ++tick) {
      if (raster.at(tick).empty()) continue;
      if (to() < tick) pad_to(tick);
      store(convert(raster.at(tick)));
    }
    if (to() < raster.to()) pad_to(raster.to());
  }
  // Past to(), it becomes empty and begins there.
  void drop_before(Tick tick);
  // About what its ticks take.
  std::size_t bytes() const;

 private:
  // The values of some successive ticks. They never move: copying all that a large module keeps would hold it
  // up for a hundred ticks.
  struct Segment {
    std::unique_ptr<std::uint32_t[]> values;  // not a vector, which would touch all its pages
    std::size_t capacity = 0;
    Tick to = INT64_MAX;  // once it is full
  };
  // When its list of ticks is full, another takes the segments, and the ticks that are still wanted.
  struct Store {
    Store(Tick from, std::size_t room) : first(from), oldest(from), to(from), ticks(room) {}
    Values at(Tick tick) const { return ticks[tick - first]; }
    void push(Values kept);

    const Tick first;
    std::atomic<Tick> oldest;  // the segments of earlier ticks may be reused
    std::atomic<Tick> to;
    std::vector<Values> ticks;
    std::span<std::uint32_t> unused;  // of the last segment
    std::vector<Segment> segments;
    Stock stock;
  };

  // The newest ticks, if they are empty, are in no store. So a null message touches one line of memory.
  static constexpr int kQuietBits = 12;
  std::pair<Tick, Tick> quiet() const {
    const Tick both = quiet_;
    return {(both >> kQuietBits) - (both & ((1 << kQuietBits) - 1)), both >> kQuietBits};
  }
  void end_at(Tick end, Tick quiet_ticks);
  void store(Values values);
  void renew_store();
  void add_segment(std::size_t tick_size);

  std::atomic<Tick> quiet_ = 0;  // their end and their number, which must be read together
  std::atomic<Tick> from_ = INT64_MAX;
  std::atomic<Tick> to_ = -1;
  Published<Store> store_;
};

}  // namespace myelin
