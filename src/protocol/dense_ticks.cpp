#include "protocol/dense_ticks.h"

#include <bit>

namespace myelin {
namespace {

constexpr std::uint32_t kBitmapFollows = UINT32_MAX;  // no neuron has this number
constexpr NeuronId kWordBits = 32;

}  // namespace

std::span<const std::uint32_t> packed(std::span<const NeuronId> fired, std::vector<std::uint32_t>& scratch) {
  const std::size_t words = fired.empty() ? 0 : 2 + fired.back() / kWordBits;
  if (fired.size() <= words) return fired;
  scratch.assign(words, 0);
  scratch[0] = kBitmapFollows;
  std::uint32_t word = 0;
  for (NeuronId before = 0; const NeuronId neuron : fired) {
    word = ((neuron ^ before) < kWordBits ? word : 0) | 1U << neuron % kWordBits;
    scratch[1 + neuron / kWordBits] = word;
    before = neuron;
  }
  return scratch;
}

std::span<const NeuronId> unpacked(std::span<const std::uint32_t> tick, std::vector<NeuronId>& scratch) {
  if (tick.empty() || tick.front() != kBitmapFollows) return tick;
  scratch.resize(std::max(scratch.size(), tick.size() * kWordBits));
  NeuronId* next = scratch.data();
  for (NeuronId first = 0; std::uint32_t word : tick.subspan(1)) {
    for (; word != 0; word &= word - 1) *next++ = first + std::countr_zero(word);
    first += kWordBits;
  }
  return {scratch.data(), next};
}

}  // namespace myelin
