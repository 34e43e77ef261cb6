#pragma once

#include <algorithm>
#include <bit>

#include "engine/buffer.h"
#include "engine/prefetch.h"

namespace myelin::engine {

// For each of some neurons, a bit for each of the last ticks. No burst overflows it, and only a spike writes
// to it: a neuron's first word says which 64 ticks its second is of, and the others are ever older.
class RecentSpikes {
 public:
  // Remembers `depth` ticks before a neuron's newest spike.
  RecentSpikes(std::size_t neurons, Tick depth)
      : words_each_(round_up(depth, 64) / 64 + 2), words_(neurons * words_each_) {}

  void clear() { std::fill_n(words_.data(), words_.size(), 0); }
  void prefetch(std::uint32_t neuron) const { prefetch_to_read(&words_[neuron * words_each_]); }
  void prefetch_many(std::uint32_t neuron) const {
    engine::prefetch(&words_[neuron * words_each_], std::min<std::size_t>(words_each_, 16));
  }

  // In order of time.
  void add(std::uint32_t neuron, Tick tick) {
    std::uint64_t* words = &words_[neuron * words_each_];
    const std::span bits(words + 1, words_each_ - 1);
    const std::size_t shift = std::min<std::uint64_t>(tick / 64 - words[0], bits.size());
    std::shift_right(bits.begin(), bits.end(), static_cast<std::ptrdiff_t>(shift));
    std::ranges::fill(bits.first(shift), 0);
    words[0] = tick / 64;
    bits[0] |= std::uint64_t{1} << (tick % 64);
  }

  // Calls visit(tick) for the neuron's spikes after `from`, up to and including `to`, oldest first.
  template <class Visit>
  void for_each(std::uint32_t neuron, Tick from, Tick to, const Visit& visit) const {
    const std::uint64_t* words = &words_[neuron * words_each_];
    const auto newest = static_cast<Tick>(words[0]);
    const Tick first = std::max<Tick>({from + 1, 0, (newest + 2 - static_cast<Tick>(words_each_)) * 64});
    for (Tick tick = first; tick <= std::min(to, newest * 64 + 63); tick = tick / 64 * 64 + 64) {
      for (std::uint64_t bits = words[1 + newest - tick / 64] >> (tick % 64); bits != 0; bits &= bits - 1) {
        if (tick + std::countr_zero(bits) > to) return;
        visit(tick + std::countr_zero(bits));
      }
    }
  }

 private:
  std::size_t words_each_;
  Buffer<std::uint64_t> words_;
};

// The same for senders, which can fire several times in a tick if their own steps are finer.
class RecentInputs {
 public:
  RecentInputs(std::size_t neurons, Tick depth) : neurons_(neurons), depth_(depth) {
    layers_.emplace_back(neurons, depth);
  }

  bool has_repeats() const { return layers_.size() > 1; }
  void clear() { std::ranges::for_each(layers_, &RecentSpikes::clear); }
  void prefetch(std::uint32_t neuron) const { layers_.front().prefetch_many(neuron); }

  // `fired` is in order, and has a neuron once for each spike.
  void add(std::span<const std::uint32_t> fired, Tick tick) {
    for (std::size_t index = 0, layer = 0; index < fired.size(); ++index) {
      layer = index > 0 && fired[index - 1] == fired[index] ? layer + 1 : 0;
      if (layer == layers_.size()) layers_.emplace_back(neurons_, depth_);
      layers_[layer].add(fired[index], tick);
    }
  }

  template <class Visit>
  void for_each(std::uint32_t neuron, Tick from, Tick to, const Visit& visit) const {
    for (const RecentSpikes& layer : layers_) layer.for_each(neuron, from, to, visit);
  }

 private:
  std::size_t neurons_;
  Tick depth_;
  std::vector<RecentSpikes> layers_;  // of each tick's first spikes, of its second, and so on
};

}  // namespace myelin::engine
