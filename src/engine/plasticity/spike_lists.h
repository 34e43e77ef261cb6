// The recent spikes of each of some neurons, newest first, in a form that a vector of synapses can go through
// together. A spike is a 16-bit *time*, which counts ticks from a base. A word has four, and 0 is none.
#pragma once

#include <atomic>
#include <bit>
#include <span>
#include <vector>

#include "engine/buffer.h"

namespace myelin::engine {

class SpikeLists {
 public:
  // A neuron has one in each layer. In the first layer, a trace takes the place of the first word.
  struct alignas(16) Block {
    std::uint64_t words[2];
  };
  // A layer is added when some neuron needs it. A list that fills all may lack older spikes.
  static constexpr std::size_t kMostLayers = 17;
  static constexpr Tick kDeepest = 32'000;

  // Remembers `depth` ticks, up to kDeepest.
  SpikeLists(std::size_t neurons, Tick depth, Tick first_tick);

  // The spikes of the `depth` ticks before `tick` may then be added.
  void clear(Tick tick);
  // For every tick in turn.
  void prepare_for(Tick tick);
  // Then several threads may add different neurons, which count from `first`.
  void add(std::uint32_t first, std::span<const std::uint32_t> fired, Tick tick);
  void set_trace(std::size_t neuron, double trace) {
    layers_.front()[neuron].words[0] = std::bit_cast<std::uint64_t>(trace);
  }

  double trace(std::size_t neuron) const { return std::bit_cast<double>(layers_.front()[neuron].words[0]); }
  std::int64_t time_of(Tick tick) const { return tick - base_; }
  std::size_t layers() const { return layers_.size(); }
  const Block* layer(std::size_t index) const { return layers_[index].data(); }
  // Calls visit(time) for a neuron's spikes after a time, newest first. Says whether the list has them all.
  template <class Visit>
  [[gnu::always_inline]] bool for_each_after(std::size_t neuron, std::int64_t after,
                                             const Visit& visit) const {
    for (std::size_t index = 1; index < 2 * layers(); ++index) {
      std::uint64_t word = layer(index / 2)[neuron].words[index % 2];
#pragma GCC unroll 4
      for (int place = 0; place < 4; ++place, word >>= 16U) {
        const std::int64_t time = static_cast<std::uint16_t>(word);
        if (time <= after) return true;
        visit(time);
      }
    }
    return layers() < kMostLayers;
  }

 private:
  void move_base();

  Tick depth_;
  Tick base_;
  std::vector<Buffer<Block>> layers_;
  std::atomic<bool> one_is_full_ = false;  // of the lists
};

}  // namespace myelin::engine
