// The spikes that are under way to one band, with how many synapses each has for every coming step.
//
// A bundle's table has a source's delays side by side, but a step needs one delay of every spike. So spikes
// are gathered in *tiles* of 16, whose sizes are transposed. The newest tile stays open for some rounds, or
// few spikes with long delays would leave hundreds of them nearly empty. See journal/tiles-of-spikes.md.
#pragma once

#include <span>
#include <vector>

#include "engine/buffer.h"
#include "engine/prefetch.h"
#include "engine/random/random.h"
#include "model/steps.h"

namespace myelin::engine {

class WaitingSubrows {
 public:
  static constexpr std::uint32_t kTile = 16;
  // Of a tile's subrows in one step.
  using Sizes = std::array<std::uint8_t, kTile>;

  struct Life {
    std::uint32_t first;
    std::uint32_t steps;  // The sizes of the next are zero.
  };
  // Tiles that adjoin in memory.
  struct Run {
    std::uint32_t first;
    std::uint32_t count;
  };

  // Adds the spikes of one round. Only one may be in use on a thread.
  class Writer {
   public:
    Writer(WaitingSubrows& waiting, Step first);
    Writer(const Writer&) = delete;

    // `entries` are the table's for the source's delays, and one more. `counter` is that of the first
    // subrow's first words, and that subrow is due in the step `due`.
    void add(std::span<const std::uint8_t> entries, const Quad& counter, Step due);
    void add(std::span<const std::uint16_t> entries, Quad counter, Step due);
    // After the last spike.
    void flush();

   private:
    std::uint8_t* sizes_from(Step due) const { return staged_ + lanes_ * stride_ + (due - first_); }
    void close_lane(const Quad& counter, Step due, std::uint32_t delays);

    WaitingSubrows& waiting_;
    const Step round_;  // its first step
    Step first_;        // of the present tile
    std::size_t stride_;
    std::uint8_t* staged_;  // sizes by lane and step, which are zero between tiles
    std::array<Quad, kTile> counters_;
    std::uint32_t lanes_;
    std::uint32_t steps_ = 0;
  };

  // Small enough to stay in registers.
  class Reader {
   public:
    explicit Reader(const WaitingSubrows& waiting)
        : lives_(waiting.lives_.data()),
          counters_(waiting.counters_.data()),
          sizes_(waiting.sizes_.data()),
          span_(waiting.span_) {}

    // Adding a step to the second word of one gives the counter of the subrow that is then due.
    const Quad* counters(std::size_t tile) const { return counters_ + tile * kTile; }
    const Sizes& sizes(std::size_t tile, std::uint32_t step) const {
      return sizes_[tile * span_ + std::min(step - lives_[tile].first, std::uint32_t{lives_[tile].steps})];
    }

   private:
    const Life* lives_;
    const Quad* counters_;
    const Sizes* sizes_;
    std::size_t span_;
  };

  // While there is no tile: the most steps from the start of a round to the end of its spikes' delays.
  void span(std::uint32_t steps) {
    span_ = std::max<std::uint32_t>(span_, round_up(steps + kOpenSteps + 1, kTile));
  }
  bool has(Step step) const { return count_ > (step < summed_before_ ? summed_ : 0); }
  // The tiles that are left then count as summed up to that step.
  void drop_before(Step step);

  // Those that are still to be summed in a step.
  std::array<Run, 2> runs(Step step) const {
    const std::uint32_t summed = step < summed_before_ ? summed_ : 0;
    const std::uint32_t first = head_ + summed - (head_ + summed < lives_.size() ? 0 : lives_.size());
    const auto to_end = std::min<std::uint32_t>(count_ - summed, lives_.size() - first);
    return {{{first, to_end}, {0, count_ - summed - to_end}}};
  }

  void prefetch_index(Burst& burst) const { burst.add(lives_.data(), lives_.size()); }
  // Each tile has them in another cache line, which the processor cannot foresee.
  void prefetch_sizes(Step first, std::uint32_t steps, Burst& burst) const;

 private:
  static constexpr std::uint32_t kOpenSteps = 16;

  std::size_t newest() const {
    return head_ + count_ - (head_ + count_ > lives_.size() ? lives_.size() : 0) - 1;
  }
  void add_tile(Step first);
  void reopen(Step step);
  void make_room(std::size_t tiles);

  // A ring of tiles, oldest first.
  std::vector<Life> lives_;
  Buffer<Quad> counters_;
  Buffer<Sizes> sizes_;  // by tile and step
  std::uint32_t head_ = 0;
  std::uint32_t count_ = 0;
  std::uint32_t peak_ = 0;  // of the count, lately
  std::uint32_t span_ = 0;
  std::uint32_t open_lanes_ = 0;  // that the newest has, unless it is closed
  // So many of the oldest are summed up to that step.
  std::uint32_t summed_ = 0;
  Step summed_before_ = 0;
};

}  // namespace myelin::engine
