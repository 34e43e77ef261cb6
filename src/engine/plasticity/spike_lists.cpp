#include "engine/plasticity/spike_lists.h"

#include <algorithm>
#include <utility>

#include "engine/prefetch.h"

namespace myelin::engine {
namespace {

constexpr Tick kBaseStep = 1 << 15;

Tick base_for(Tick tick) { return round_down(tick, kBaseStep) - kBaseStep; }

}  // namespace

SpikeLists::SpikeLists(std::size_t neurons, Tick depth, Tick first_tick)
    : depth_(depth), base_(base_for(first_tick)) {
  layers_.emplace_back(neurons);
}

void SpikeLists::clear(Tick tick) {
  base_ = base_for(tick);
  for (Buffer<Block>& blocks : layers_) std::fill_n(blocks.data(), blocks.size(), Block{});
}

// Times under the step become 0.
void SpikeLists::move_base() {
  base_ += kBaseStep;
  const auto lower = [](std::uint64_t& word) {
    word &= (word >> 15U & 0x0001'0001'0001'0001U) * (kBaseStep - 1);
  };
  for (Buffer<Block>& blocks : layers_) {
    const bool has_traces = &blocks == layers_.data();
    for (Block& block : std::span(blocks.data(), blocks.size())) {
      if (!has_traces) lower(block.words[0]);
      lower(block.words[1]);
    }
  }
}

void SpikeLists::prepare_for(Tick tick) {
  if (time_of(tick) > UINT16_MAX) move_base();
  if (!one_is_full_ || layers_.size() == kMostLayers) return;
  one_is_full_ = false;
  layers_.emplace_back(layers_.front().size());
}

void SpikeLists::add(std::uint32_t first, std::span<const std::uint32_t> fired, Tick tick) {
  const auto forgotten = static_cast<std::uint64_t>(std::max<Tick>(time_of(tick - depth_ - 1), 0));
  for (const std::uint32_t neuron : fired) prefetch_to_write(layer(0) + first + neuron);
  for (const std::uint32_t neuron : fired) {
    std::uint64_t time = time_of(tick);
    for (std::size_t index = 1; time > forgotten && index < 2 * layers_.size(); ++index) {
      std::uint64_t& word = layers_[index / 2][first + neuron].words[index % 2];
      time = std::exchange(word, word << 16U | time) >> 48U;
      if (index + 1 == 2 * layers_.size() && word >> 48U > forgotten) one_is_full_ = true;
    }
  }
}

}  // namespace myelin::engine
