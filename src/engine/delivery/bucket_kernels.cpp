#include "engine/delivery/bucket_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/delivery/bucket_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/delivery/supply-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// In synapse_kernels.cpp.
void sum_words(const Subrows& subrows, const Batch& batch, std::size_t size, const StripSums& to);

inline const Key& common_key() {
  static const Key key = Key(Quad{}).with_common_rounds();
  return key;
}

template <class Entry>
void put_subrows(const Arrival& arrival, WaitingSubrows::Writer& writer) {
  const BandedStrip& strip = *arrival.strip;
  for (const NeuronId neuron : arrival.spikes) {
    Quad counter = strip.counter;
    counter[1] = (neuron - strip.sources.first) * strip.rows_per_source;
    const auto* entries = reinterpret_cast<const Entry*>(strip.entries_of(neuron));
    writer.add(std::span(entries, strip.rows_per_source + 1), counter, arrival.due);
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
    const std::uint32_t width = strip.width;
    const std::uint32_t count = strip.waits;
    Buckets<std::uint32_t>::Writer buckets(waiting.words);
    if (strip.delays.is_uniform()) {
#pragma GCC unroll 4
      for (const std::uint32_t word : std::span(words, filled)) {
        std::uint32_t rest = word * width;
        buckets.push(due + choose(rest, count), word);
      }
    } else {
      strip.delays.draw_all({words, filled}, width, waits);
#pragma GCC unroll 4
      for (std::uint32_t at = 0; at < filled; ++at) buckets.push(due + waits[at], words[at]);
    }
    filled = 0;
  };
  const std::uint32_t mask = UINT32_MAX >> (32 - 8 * strip.table.entry_bytes);
  const Generator generator(common_key(), strip.counter);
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

void put(std::span<const Arrival> arrivals, Step first) {
  WaitingSubrows::Writer writer(arrivals.front().strip->waiting->subrows, first);
  for (const Arrival& arrival : arrivals) {
    if (arrival.strip->waits > 1) {
      put_words(*arrival.strip, arrival.spikes, arrival.due);
    } else if (arrival.strip->table.entry_bytes == 1) {
      put_subrows<std::uint8_t>(arrival, writer);
    } else {
      put_subrows<std::uint16_t>(arrival, writer);
    }
  }
  writer.flush();
}

// The subrows of some tiles that still have words to draw in a step. Each pass draws one vector for every one
// of them, so no branch depends on a subrow's size.
class DueSubrows {
 public:
  static constexpr std::uint32_t kTile = WaitingSubrows::kTile;
  static constexpr std::uint32_t kMostTiles = 32;

  HWY_INLINE DueSubrows(const WaitingSubrows& waiting, WaitingSubrows::Run tiles, std::uint32_t step)
      : counters_(waiting.counters(tiles.first)) {
    const hn::Rebind<std::uint8_t, decltype(kWord)> bytes;
    Words places = hn::Iota(kWord, 0) * hn::Set(kWord, kNextCounter);
    std::uint32_t* end = left_;
    for (std::uint32_t tile = tiles.first; tile < tiles.first + tiles.count; ++tile) {
      const std::uint8_t* sizes = waiting.sizes(tile, step).data();
#pragma GCC unroll 4
      for (std::uint32_t lane = 0; lane < kTile; lane += kCacheLine / sizeof(Quad))
        __builtin_prefetch(waiting.counters(tile) + lane);
#pragma GCC unroll 4
      for (std::uint32_t lane = 0; lane < kTile; lane += kWidth) {
        end = keep_unfinished(places | hn::PromoteTo(kWord, hn::LoadU(bytes, sizes + lane)), end);
        places += hn::Set(kWord, kWidth * kNextCounter);
      }
    }
    end_at(end);
  }

  // Begins the next pass, and returns how many subrows it has.
  HWY_INLINE std::uint32_t pass() {
    const std::uint32_t count = count_;
    std::uint32_t* end = left_;
    for (std::uint32_t at = 0; at < count; at += kWidth) {
      const Words entries = hn::Load(kWord, left_ + at);
      const Words drawn = hn::Min(entries & hn::Set(kWord, kSize), hn::Set(kWord, kLeastDrawn));
      const Words present = hn::AndNot(hn::Set(kWord, kSize), entries) | drawn;
      std::memcpy(present_ + at, &present.raw, sizeof present.raw);
      end = keep_unfinished(entries - drawn, end);
    }
    end_at(end);
    return count;
  }

  // Appends the words of some of the pass's subrows, and returns the new end.
  HWY_NOINLINE std::uint32_t* draw(const Quad& base, NeuronRange some, std::uint32_t* words) const {
    const Generator generator(common_key(), base);
    const auto* counters = reinterpret_cast<const char*>(counters_);
    generator.unswitched([&]() MYELIN_INLINE {
#pragma GCC unroll 4
      for (const auto [size, offset] : std::span(present_ + some.first, some.size())) {
        generator.fill_keyed(*reinterpret_cast<const Quad*>(counters + offset), words);
        words += size;
      }
    });
    return words;
  }

 private:
  // An entry has a size in its low half, and in the high half how many bytes on its counter lies.
  static constexpr std::uint32_t kSize = 0xffff;
  static constexpr std::uint32_t kNextCounter = sizeof(Quad) << 16U;

  static HWY_INLINE std::uint32_t* keep_unfinished(Words entries, std::uint32_t* to) {
    const Mask kept =
        hn::RebindMask(kFloat, hn::BitCast(kInt, entries & hn::Set(kWord, kSize)) > hn::Zero(kInt));
    hn::StoreU(hn::TableLookupLanes(entries, hn::IndicesFromVec(kWord, marked_lanes(kept))), kWord, to);
    return to + hn::CountTrue(kFloat, kept);
  }
  HWY_INLINE void end_at(std::uint32_t* end) {
    hn::StoreU(hn::Zero(kWord), kWord, end);
    count_ = end - left_;
  }

  alignas(64) std::uint32_t left_[kMostTiles * kTile + kLanes];
  alignas(64) std::array<std::uint16_t, 2> present_[kMostTiles * kTile];
  const Quad* counters_;
  std::uint32_t count_ = 0;
};

std::uint64_t sum_due(WaitingSynapses& waiting, Step step, const StripSums& to) {
  // More would push the sums out of the first-level cache.
  constexpr std::uint32_t kEnoughWords = 2048;
  constexpr std::uint32_t kSubrowsAtOnce = 192;
  waiting.words.prefetch_for_pops(step);
  const Subrows like{*waiting.bundle, waiting.strip, {}, {}, waiting.shift};
  Batch batch;
  std::uint32_t* end = batch.words;
  std::uint64_t total = 0;
  const auto flush_from = [&](std::uint32_t least) MYELIN_INLINE {
    if (end < batch.words + least) return;
    sum_words(like, batch, end - batch.words, to);
    total += std::exchange(end, batch.words) - batch.words;
  };
  for (const auto [first, tiles] : waiting.subrows.runs()) {
    for (std::uint32_t done = 0; done < tiles; done += DueSubrows::kMostTiles) {
      DueSubrows due(waiting.subrows, {first + done, std::min(tiles - done, DueSubrows::kMostTiles)}, step);
      Quad base = {0, static_cast<std::uint32_t>(step), 0, 0};
      for (std::uint32_t count = due.pass(); count > 0; count = due.pass(), base[0] += kLeastDrawn / 4) {
        for (std::uint32_t at = 0; at < count; at += kSubrowsAtOnce) {
          end = due.draw(base, {at, std::min(at + kSubrowsAtOnce, count)}, end);
          flush_from(kEnoughWords);
        }
      }
    }
  }
  waiting.subrows.drop_before(step + 1);
  while (waiting.words.has(step)) {
    const std::span<const std::uint32_t> words = waiting.words.pop(step);
#pragma GCC unroll 8
    for (std::uint32_t at = 0; at < Buckets<std::uint32_t>::kChunk; at += kWidth)
      hn::StoreU(hn::LoadU(kWord, words.data() + at), kWord, end + at);
    end += words.size();
    flush_from(kEnoughWords);
  }
  flush_from(1);
  return total;
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(put);
HWY_EXPORT(sum_due);

void put_in_buckets(std::span<const Arrival> arrivals, Step first) {
  HWY_DYNAMIC_DISPATCH(put)(arrivals, first);
}

std::uint64_t sum_buckets(WaitingSynapses& waiting, Step step, const StripSums& to) {
  return HWY_DYNAMIC_DISPATCH(sum_due)(waiting, step, to);
}

}  // namespace myelin::engine
#endif
