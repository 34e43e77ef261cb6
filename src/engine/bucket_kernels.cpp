#include "engine/bucket_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/bucket_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/supply-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// In synapse_kernels.cpp.
void sum_words(const Subrows& subrows, const Batch& batch, std::size_t size, const StripSums& to);

// Most delays of a long tail have no synapse, and their entries equal the next.
template <class Entry>
HWY_NOINLINE void put_subrows(const BandedStrip& strip, std::span<const NeuronId> spikes, std::uint32_t due) {
  constexpr std::uint32_t kAtOnce = 64;
  const hn::CappedTag<Entry, kLanes> tag;
  const std::uint32_t delays = strip.rows_per_source;
  Buckets<std::uint64_t>::Writer buckets(strip.waiting->subrows);
  for (const NeuronId neuron : spikes) {
    const auto* entries = reinterpret_cast<const Entry*>(strip.entries_of(neuron));
    const std::uint64_t first_row =
        std::uint64_t{strip.stream} << 48U | (neuron - strip.sources.first) * delays;
    for (std::uint32_t first = 0; first < delays; first += kAtOnce) {
      std::uint64_t filled = 0;
      const std::uint32_t count = std::min(delays - first, kAtOnce);
      for (std::uint32_t lane = 0; lane < count; lane += hn::MaxLanes(tag)) {
        const Entry* some = entries + first + lane;
        std::uint64_t bits = 0;
        hn::StoreMaskBits(tag, hn::LoadU(tag, some) != hn::LoadU(tag, some + 1),
                          reinterpret_cast<std::uint8_t*>(&bits));
        filled |= bits << lane;
      }
      filled &= UINT64_MAX >> (kAtOnce - count);
      for (; filled != 0; filled &= filled - 1) {
        const std::size_t later = first + std::countr_zero(filled);
        const std::uint64_t size = static_cast<Entry>(entries[later + 1] - entries[later]);
        buckets.push(due + later, first_row + later + (size << 32U));
      }
    }
  }
}

HWY_NOINLINE void put_words(const BandedStrip& strip, std::span<const NeuronId> spikes, std::uint32_t due) {
  constexpr std::uint32_t kAtOnce = 1024;
  WaitingSynapses& waiting = *strip.waiting;
  alignas(64) std::uint32_t words[kAtOnce + kPiece + kLanes];
  alignas(64) std::uint32_t waits[kAtOnce + kPiece + kLanes];
  std::uint32_t filled = 0;
  const auto flush = [&]() MYELIN_INLINE {
    // As in Decoder::wait(), a delay comes from what the choice of a target leaves over.
    const std::uint32_t width = waiting.bundle->slots_of_strip(waiting.strip).size();
    const std::uint32_t count = strip.waits;
    Buckets<std::uint32_t>::Writer buckets(waiting.words);
    if (strip.delays->is_uniform()) {
#pragma GCC unroll 4
      for (const std::uint32_t word : std::span(words, filled)) {
        std::uint32_t rest = word * width;
        buckets.push(due + choose(rest, count), word);
      }
    } else {
      for (std::uint32_t at = 0; at < filled; ++at) waits[at] = (*strip.delays)(words[at] * width, count);
#pragma GCC unroll 4
      for (std::uint32_t at = 0; at < filled; ++at) buckets.push(due + waits[at], words[at]);
    }
    filled = 0;
  };
  const auto& [key, number] = waiting.streams[strip.stream];
  const Generator generator(key, {0, 0, number, 0});
  const std::uint32_t mask = UINT32_MAX >> (32 - 8 * strip.table.entry_bytes);
  for (const NeuronId neuron : spikes) {
    const std::uint32_t source = neuron - strip.sources.first;
    const std::uint32_t size = (strip.table.entries(source, 1) - strip.table.entries(source, 0)) & mask;
    std::uint32_t done = 0;
    do {
      const std::uint32_t piece = std::min(size - done, kPiece);
      generator.fill(done, source, words + filled, std::max(piece, strip.usual_subrow));
      if ((filled += piece) >= kAtOnce) flush();
    } while ((done += kPiece) < size);
  }
  if (filled > 0) flush();
}

void put(const BandedStrip& strip, std::span<const NeuronId> spikes, Step due) {
  const auto kernel = strip.waits > 1                ? put_words
                      : strip.table.entry_bytes == 1 ? put_subrows<std::uint8_t>
                                                     : put_subrows<std::uint16_t>;
  kernel(strip, spikes, due);
}

// Drawing as much as a usual subrow needs, whatever this one does, makes the loop predictable.
template <std::uint32_t kShort>
HWY_NOINLINE std::uint64_t sum_waiting(WaitingSynapses& waiting, std::uint32_t step, const StripSums& to) {
  const Subrows like{*waiting.bundle, waiting.strip, {}, {}, waiting.shift};
  const WaitingSynapses::Stream* streams = waiting.streams.data();
  const bool wide_aes = uses_wide_aes();
  Batch batch;
  std::size_t filled = 0;
  std::uint64_t total = 0;
  const auto flush = [&]() MYELIN_INLINE {
    sum_words(like, batch, filled, to);
    total += std::exchange(filled, 0);
  };
  while (waiting.subrows.has(step)) {
    for (const std::uint64_t subrow : waiting.subrows.pop(step)) {
      const auto& [key, strip] = streams[subrow >> 48U];
      const std::uint32_t size = static_cast<std::uint16_t>(subrow >> 32U);
      Generator::fill_once<kShort>(key, strip, subrow, wide_aes, batch.words + filled);
      filled += std::min(size, kShort);
      for (std::uint32_t done = kShort; HWY_UNLIKELY(done < size); done += kPiece) {
        if (filled >= kBatch / 2) flush();
        const std::uint32_t piece = std::min(size - done, kPiece);
        Generator(key, {0, 0, strip, 0}).fill(done, subrow, batch.words + filled, piece);
        filled += piece;
      }
      if (HWY_UNLIKELY(filled >= kBatch / 2)) flush();
    }
  }
  while (waiting.words.has(step)) {
    const std::span<const std::uint32_t> words = waiting.words.pop(step);
#pragma GCC unroll 8
    for (std::uint32_t at = 0; at < Buckets<std::uint32_t>::kChunk; at += kWidth)
      hn::StoreU(hn::LoadU(kWord, words.data() + at), kWord, batch.words + filled + at);
    if ((filled += words.size()) >= kBatch / 2) flush();
  }
  if (filled > 0) flush();
  return total;
}

std::uint64_t sum_due(WaitingSynapses& waiting, Step step, const StripSums& to) {
  waiting.subrows.prefetch_for_pops(step);
  waiting.words.prefetch_for_pops(step);
  const auto kernel = waiting.usual_subrow <= 24   ? sum_waiting<16>
                      : waiting.usual_subrow <= 56 ? sum_waiting<32>
                                                   : sum_waiting<64>;
  return kernel(waiting, step, to);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(put);
HWY_EXPORT(sum_due);

void put_in_buckets(const BandedStrip& strip, std::span<const NeuronId> spikes, Step due) {
  HWY_DYNAMIC_DISPATCH(put)(strip, spikes, due);
}

std::uint64_t sum_buckets(WaitingSynapses& waiting, Step step, const StripSums& to) {
  return HWY_DYNAMIC_DISPATCH(sum_due)(waiting, step, to);
}

}  // namespace myelin::engine
#endif
