#include "engine/delivery/bucket_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/delivery/bucket_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/delivery/supply-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// In synapse_kernels.cpp.
void sum_words(const Subrows& subrows, const Batch& batch, std::size_t size, const StripSums& to);

HWY_INLINE Generator common_generator(const Quad& base) {
  static const Key key = Key(Quad{}).with_common_rounds();
  return {key, base, WithoutStarts{}};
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

// Puts queued bundles' synapses in buckets. A spike has few, and often none, so many go through each stage
// together.
class WordQueuer {
 public:
  explicit WordQueuer(const BandedStrip& any) : buckets_(any.waiting->words), width_(any.width) {}

  HWY_INLINE void add(const Arrival& arrival) {
    const BandedStrip& strip = *arrival.strip;
    const std::uint32_t mask = UINT32_MAX >> (32 - 8 * strip.table.entry_bytes);
    const auto due = static_cast<std::uint32_t>(arrival.due);
    const SubrowTable::Words table = strip.table;
    const Quad key = strip.counter;
    std::uint32_t count = count_;
    for (const NeuronId first_source = strip.sources.first; const NeuronId neuron : arrival.spikes) {
      const std::uint32_t source = neuron - first_source;
      std::uint32_t left = (table.entries(source, 1) - table.entries(source, 0)) & mask;
      for (std::uint32_t first = key[0];; left -= kLeastDrawn, first += kLeastDrawn / 4) {
        if (count == kAtOnce) {
          count_ = std::exchange(count, 0);
          flush();
        }
        vectors_[count] = {{first, source, key[2], key[3]}, &strip, due, kLeastDrawn};
        if (left <= kLeastDrawn) break;
        ++count;
      }
      vectors_[count].size = left;
      count += left > 0 ? 1 : 0;
    }
    count_ = count;
  }

  HWY_NOINLINE void flush() {
    const std::span vectors(vectors_, std::exchange(count_, 0));
    if (vectors.empty()) return;
    alignas(64) std::uint32_t words[kRoom];
    alignas(64) std::uint32_t dues[kRoom];
    alignas(64) std::uint32_t waits[kRoom];
    std::fill_n(vectors.end(), kAbreast, Vector{});
    const Generator generator = common_generator({});
    std::uint32_t size = 0;
    for (std::size_t first = 0; first < vectors.size(); first += kAbreast) {
      const Vector* const next = &vectors[first];
      generator.fill_keyed([&](std::uint32_t at) MYELIN_INLINE -> const Quad& { return next[at].counter; },
                           [&](std::uint32_t at) MYELIN_INLINE {
                             for (std::uint32_t lane = 0; lane < kLeastDrawn; lane += kWidth)
                               hn::StoreU(hn::Set(kWord, next[at].due), kWord, dues + size + lane);
                             return words + std::exchange(size, size + next[at].size);
                           });
    }
    Buckets<std::uint32_t>::Writer buckets(buckets_);
    std::uint32_t pushed = 0;
    const auto push_until = [&](std::uint32_t end, const auto& wait_of) MYELIN_INLINE {
#pragma GCC unroll 4
      for (; pushed < end; ++pushed) buckets.push(dues[pushed] + wait_of(pushed), words[pushed]);
    };
    const auto drawn_wait = [&](std::uint32_t at) MYELIN_INLINE { return waits[at]; };
    // As in Decoder::wait(), a delay comes from what the choice of a target leaves over.
    const std::uint32_t width = width_;
    std::uint32_t end = 0;
    for (auto next = vectors.begin(); next != vectors.end();) {
      const BandedStrip& strip = *next->strip;
      const std::uint32_t first = end;
      for (; next != vectors.end() && next->strip->has_delays_of(strip); ++next) end += next->size;
      if (strip.delays.is_uniform()) {
        push_until(first, drawn_wait);
        push_until(end, [&, count = std::uint64_t{strip.waits}](std::uint32_t at)
                            MYELIN_INLINE { return words[at] * width * count >> 32U; });
      } else {
        strip.delays.draw_all({words + first, words + end}, width, waits + first);
      }
    }
    push_until(end, drawn_wait);
  }

 private:
  static constexpr std::uint32_t kAtOnce = 128;
  static constexpr std::uint32_t kRoom = (kAtOnce + 2) * kLanes;

  // Some of a spike's words, which are still to be drawn.
  struct Vector {
    Quad counter;
    const BandedStrip* strip;
    std::uint32_t due;
    std::uint32_t size;
  };

  Vector vectors_[kAtOnce + kAbreast];
  Buckets<std::uint32_t>& buckets_;
  std::uint32_t width_;
  std::uint32_t count_ = 0;
};

void put(std::span<const Arrival> arrivals, Step first) {
  WaitingSubrows::Writer subrows(arrivals.front().strip->waiting->subrows, first);
  WordQueuer words(*arrivals.front().strip);
  for (const Arrival& arrival : arrivals) {
    if (arrival.strip->waits > 1) {
      words.add(arrival);
    } else if (arrival.strip->table.entry_bytes == 1) {
      put_subrows<std::uint8_t>(arrival, subrows);
    } else {
      put_subrows<std::uint16_t>(arrival, subrows);
    }
  }
  subrows.flush();
  words.flush();
}

// The subrows of some tiles that still have words to draw in a step. Each pass draws one vector for every one
// of them, so no branch depends on a subrow's size.
class DueSubrows {
 public:
  static constexpr std::uint32_t kTile = WaitingSubrows::kTile;
  // Tiles are listed together only within an aligned run of so many.
  static constexpr std::uint32_t kWindow = 256;
  static constexpr std::uint32_t kMostTiles = 64;

  HWY_INLINE DueSubrows(const WaitingSubrows& waiting, std::uint32_t first_tile)
      : waiting_(waiting), origin_(round_down(first_tile, kWindow)) {}

  // Takes from `tiles` as many as it has room for.
  HWY_INLINE void list(WaitingSubrows::Run& tiles, std::uint32_t step) {
    if (tiles.first - origin_ >= kWindow) return;
    const std::uint32_t taken = std::min({tiles.count, origin_ + kWindow - tiles.first, kMostTiles - tiles_});
    const hn::Rebind<std::uint8_t, decltype(kWord)> bytes;
    Words places = hn::Iota(kWord, (tiles.first - origin_) * kTile) * hn::Set(kWord, kNextCounter);
    std::uint32_t* end = left_ + count_;
    const WaitingSubrows::Reader reader(waiting_);
    for (std::uint32_t tile = tiles.first; tile < tiles.first + taken; ++tile) {
      const std::uint8_t* sizes = reader.sizes(tile, step).data();
#pragma GCC unroll 4
      for (std::uint32_t lane = 0; lane < kTile; lane += kCacheLine / sizeof(Quad))
        __builtin_prefetch(reader.counters(tile) + lane);
#pragma GCC unroll 4
      for (std::uint32_t lane = 0; lane < kTile; lane += kWidth) {
        end = keep_unfinished(places | hn::PromoteTo(kWord, hn::LoadU(bytes, sizes + lane)), end);
        places += hn::Set(kWord, kWidth * kNextCounter);
      }
    }
    end_at(end);
    tiles_ += taken;
    tiles = {tiles.first + taken, tiles.count - taken};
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
    std::memset(present_ + count, 0, kAbreast * sizeof present_[0]);
    end_at(end);
    return count;
  }

  // Appends the words of some of the pass's subrows, and returns the new end.
  HWY_INLINE std::uint32_t* draw(const Quad& base, NeuronRange some, std::uint32_t* words) const {
    const Generator generator = common_generator(base);
    const auto* counters = reinterpret_cast<const char*>(WaitingSubrows::Reader(waiting_).counters(origin_));
    generator.unswitched([&]() MYELIN_INLINE {
      for (const auto* next = present_ + some.first; next < present_ + some.last; next += kAbreast) {
        generator.fill_keyed(
            [&](std::uint32_t at) MYELIN_INLINE -> const Quad& {
              return *reinterpret_cast<const Quad*>(counters + next[at][1]);
            },
            [&](std::uint32_t at) MYELIN_INLINE { return std::exchange(words, words + next[at][0]); });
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
  alignas(64) std::array<std::uint16_t, 2> present_[kMostTiles * kTile + kAbreast];
  const WaitingSubrows& waiting_;
  std::uint32_t origin_;
  std::uint32_t tiles_ = 0;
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
  for (auto [older, newer] = waiting.subrows.runs(step); older.count + newer.count > 0;) {
    DueSubrows due(waiting.subrows, (older.count > 0 ? older : newer).first);
    due.list(older, step);
    due.list(newer, step);
    Quad base = {0, static_cast<std::uint32_t>(step), 0, 0};
    for (std::uint32_t count = due.pass(); count > 0; count = due.pass(), base[0] += kLeastDrawn / 4) {
      for (std::uint32_t at = 0; at < count; at += kSubrowsAtOnce) {
        end = due.draw(base, {at, std::min(at + kSubrowsAtOnce, count)}, end);
        flush_from(kEnoughWords);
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
