#include "engine/random/noise_kernels.h"

#include <numbers>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/random/noise_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/cells/slot_layout.h"
#include "engine/cells/state_prefetch.h"
#include "engine/delivery/synapse_draw-inl.h"
#include "engine/random/generator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

HWY_NOINLINE void fill(const Key& key, const Quad& counter, std::uint32_t* words, std::size_t count) {
  if (count > 0)
    Generator(key, counter, WithoutStarts{}).fill(0, 0, words, count);  // which writes at least a vector
}

inline Quad counter_of(std::uint32_t index, std::uint32_t draw, Step step) {
  return {index / 4, draw, static_cast<std::uint32_t>(step), static_cast<std::uint32_t>(step >> 32)};
}

// Words are drawn this many at a time before they are used. Both in one loop would be too long a chain of
// dependent instructions for the processor to overlap.
inline constexpr std::uint32_t kChunk = 1024;

// Calls body(part, first) for the parts of a range that lie in one chunk, whose first index is `first`.
template <class Body>
HWY_INLINE void for_each_chunk(NeuronRange range, const Body& body) {
  for (std::uint32_t first = round_down(range.first, kLanes); first < range.last; first += kChunk)
    body(overlap(range, {first, first + kChunk}), first);
}

template <bool kSmall, bool kOneDraw>
HWY_NOINLINE void count_events(const PoissonTable& table, const Key& key, Step step, NeuronRange slots,
                               float weight, float* inputs) {
  const std::uint32_t* entries = table.entries.data();
  const std::uint32_t draws = kOneDraw ? 1 : table.draws;
  alignas(64) std::uint32_t small[PoissonTable::kSmall];  // a copy that can stay in registers
  std::memcpy(small, entries, sizeof small);
  const Words low_bits = hn::Set(kWord, table.entries.size() - 1);
  const Words least = hn::Set(kWord, kSmall ? 0 : table.least);
  StatePrefetch ahead;
  alignas(64) std::uint32_t drawn[PoissonTable::kMostDraws][kChunk];
  for_each_chunk(slots, [&](NeuronRange part, std::uint32_t first) MYELIN_INLINE {
    for (std::uint32_t draw = 0; draw < draws; ++draw)
      fill(key, counter_of(first, draw, step), drawn[draw], part.last - first);
    for_each_vector(part, [&](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
      Words count = least;
      for (std::uint32_t draw = 0; draw < draws; ++draw) {
        const Words words = hn::Load(kWord, drawn[draw] + (slot - first));
        const Words entry = kSmall ? look_up(small, words)
                                   : hn::GatherIndex(kWord, entries, hn::BitCast(kInt, words & low_bits));
        count += hn::Min(words, entry) & low_bits;
      }
      ahead(inputs + slot);
      lanes.store(hn::Load(kFloat, inputs + slot) + as_floats(count) * splat(weight), inputs + slot);
    });
  });
}

// Writes the counts of the first stage, and lists where to look for those that
// it leaves undecided: among the kHalfLanes from each place. Returns the end of the list.
#if HWY_TARGET <= HWY_SSE4
inline constexpr std::uint32_t kHalfLanes = 2 * kWidth;

HWY_NOINLINE std::uint32_t* count_coarsely(const PoissonTable::Coarse& table, const Key& key,
                                           const Quad& counter, std::span<std::uint16_t> counts,
                                           std::uint32_t* undecided) {
  const hn::Repartition<std::uint16_t, decltype(kWord)> halves;
  const hn::Repartition<std::uint8_t, decltype(kWord)> bytes;
  // Each half's high byte looks up the first low byte too, which this takes out again.
  alignas(16) std::array<std::uint8_t, PoissonTable::kCoarse> low, high;
  for (std::size_t at = 0; at < table.size(); ++at) {
    low[at] = table[at];
    high[at] = table[at] >> 8U ^ table[0];
  }
  const auto lows = hn::LoadDup128(bytes, low.data());
  const auto highs = hn::LoadDup128(bytes, high.data());
  const auto low_bits = hn::Set(halves, PoissonTable::kUndecided);
  Generator generator(key, counter, WithoutStarts{});
  generator.unswitched([&]() MYELIN_INLINE {
    for (std::uint32_t at = 0; at < counts.size();) {
      Words words[kAbreast];
      generator.next(words);
#pragma GCC unroll 4
      for (const Words& each : words) {
        const auto drawn = hn::BitCast(halves, each);
        const auto places = drawn & low_bits;
        const auto entries =
            hn::TableLookupBytes(lows, places) ^ hn::ShiftLeft<8>(hn::TableLookupBytes(highs, places));
        const auto count = hn::Min(drawn, entries) & low_bits;
        hn::Store(count, halves, counts.data() + at);
        *undecided = std::exchange(at, at + kHalfLanes);
        undecided +=
            hn::AllFalse(bytes, hn::BitCast(bytes, count) == hn::Set(bytes, PoissonTable::kUndecided)) ? 0
                                                                                                       : 1;
      }
    }
  });
  return undecided;
}
#else
inline constexpr std::uint32_t kHalfLanes = 8;

std::uint32_t* count_coarsely(const PoissonTable::Coarse& table, const Key& key, Quad counter,
                              std::span<std::uint16_t> counts, std::uint32_t* undecided) {
  for (std::uint32_t at = 0; at < counts.size(); ++counter[0]) {
    *undecided++ = at;
    for (const std::uint16_t drawn : std::bit_cast<std::array<std::uint16_t, kHalfLanes> >(key.draw(counter)))
      counts[at++] = std::min(drawn, table[drawn % table.size()]) % table.size();
  }
  return undecided;
}
#endif

inline constexpr std::uint32_t kAtOnce = 4 * kChunk;

// From a multiple of kLanes on.
HWY_NOINLINE void two_stages(const PoissonTable& table, const Key& key, Step step, NeuronRange slots,
                             std::uint16_t* counts) {
  const hn::Rebind<std::uint16_t, decltype(kWord)> narrow;
  std::uint32_t undecided[kAtOnce / kHalfLanes];
  for (std::uint32_t first = slots.first; first < slots.last; first += kAtOnce, counts += kAtOnce) {
    std::uint32_t* const end = count_coarsely(
        *table.coarse, key, counter_of(first / 2, 0, step),
        std::span(counts, round_up(std::min(slots.last - first, kAtOnce), kAbreast * kHalfLanes)), undecided);
    for (std::uint32_t at : std::span(undecided, end)) {
      std::uint32_t words[kHalfLanes];
      fill(key, counter_of(first + at, 1, step), words, kHalfLanes);
      for (std::uint32_t lane = 0; lane < kHalfLanes; lane += kWidth, at += kWidth) {
        const Words drawn = hn::LoadU(kWord, words + lane);
        const Words fine =
            hn::Min(drawn, look_up(table.entries.data(), drawn)) & hn::Set(kWord, PoissonTable::kSmall - 1);
        const auto coarse = hn::Load(narrow, counts + at);
        hn::Store(hn::IfThenElse(coarse == hn::Set(narrow, PoissonTable::kUndecided),
                                 hn::DemoteTo(narrow, hn::BitCast(kInt, fine)), coarse),
                  narrow, counts + at);
      }
    }
  }
}

HWY_NOINLINE void count_in_two_stages(const PoissonTable& table, const Key& key, Step step, NeuronRange slots,
                                      float weight, float* inputs) {
  const hn::Rebind<std::uint16_t, decltype(kWord)> narrow;
  alignas(64) std::uint16_t counts[kAtOnce];
  for (std::uint32_t first = round_down(slots.first, kLanes); first < slots.last; first += kAtOnce) {
    const NeuronRange part = overlap(slots, {first, first + kAtOnce});
    two_stages(table, key, step, {first, part.last}, counts);
    for_each_vector_by_lines(
        part, [&, weight, inputs, first](std::size_t slot, const auto& lanes) MYELIN_INLINE {
          const Words count = hn::PromoteTo(kWord, hn::Load(narrow, counts + (slot - first)));
          lanes.store(hn::Load(kFloat, inputs + slot) + as_floats(count) * splat(weight), inputs + slot);
        });
  }
}

void poisson(const PoissonTable& table, const Key& key, Step step, NeuronRange slots, float weight,
             float* inputs) {
  const auto kernel = table.coarse        ? count_in_two_stages
                      : !table.is_small() ? count_events<false, true>
                      : table.draws == 1  ? count_events<true, true>
                                          : count_events<true, false>;
  kernel(table, key, step, slots, weight, inputs);
}

void normal(const Key& key, Step step, NeuronRange slots, float scale, float* values, std::uint32_t origin) {
  const Bells bells(Bell{});
  alignas(64) std::uint32_t drawn[kChunk];
  for_each_chunk(slots, [&](NeuronRange part, std::uint32_t first) MYELIN_INLINE {
    fill(key, counter_of(first, 0, step), drawn, part.last - first);
    for_each_vector(part, [&](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
      const Floats bell = hn::ConvertTo(kFloat, bells.at(hn::Load(kWord, drawn + (slot - first))));
      lanes.store(hn::Load(kFloat, values + (slot - origin)) + bell * splat(scale), values + (slot - origin));
    });
  });
}

NeuronId* fire(const std::int32_t* limits, NeuronRange indices, const Key& key, Step step, NeuronId first,
               NeuronId* fired) {
  const auto misses = [limits](Words words, std::uint32_t index) MYELIN_INLINE {
    return hn::RebindMask(kFloat,
                          hn::BitCast(kInt, hn::ShiftRight<1>(words)) > hn::Load(kInt, limits + index));
  };
  const auto fire_any = [&](NeuronRange some) MYELIN_INLINE {
    alignas(64) std::uint32_t drawn[kChunk];
    for_each_chunk(some, [&](NeuronRange part, std::uint32_t start) MYELIN_INLINE {
      fill(key, counter_of(start, 0, step), drawn, part.last - start);
      for_each_vector(part, [&](std::uint32_t index, const auto& lanes) MYELIN_INLINE {
        const Mask fires = hn::Not(misses(hn::Load(kWord, drawn + (index - start)), index));
        fired = append_fired(lanes.within(fires), first + index, fired);
      });
    });
  };
#if HWY_TARGET <= HWY_SSE4
  // Few sources fire in a step, so several vectors share a test.
  constexpr std::uint32_t kTogether = kAbreast * kWidth;
  if (std::uint32_t at = round_up(indices.first, kLanes); at + kTogether <= indices.last) {
    if (indices.first < at) fire_any({indices.first, at});
    Generator generator(key, counter_of(at, 0, step), WithoutStarts{});
    generator.unswitched([&]() MYELIN_INLINE {
      for (; at + kTogether <= indices.last; at += kTogether) {
        Words words[kAbreast];
        generator.next(words);
        Mask missed[kAbreast];
        Mask always = Whole::mask();
#pragma GCC unroll 4
        for (std::uint32_t each = 0; each < kAbreast; ++each)
          always = hn::And(always, missed[each] = misses(words[each], at + each * kWidth));
        if (HWY_LIKELY(hn::AllTrue(kFloat, always))) continue;
#pragma GCC unroll 4
        for (std::uint32_t each = 0; each < kAbreast; ++each)
          fired = append_lanes(hn::Not(missed[each]), first + at + each * kWidth, fired);
      }
    });
    indices.first = at;
  }
#endif
  if (!is_empty(indices)) fire_any(indices);
  return fired;
}

void gaps(const Key& key, const Quad& counter, double scale, std::uint32_t most, std::int32_t* out) {
  const hn::CappedTag<double, kLanes / 2> real;
  const hn::RebindToUnsigned<decltype(real)> whole;
  const auto all = [&](double value) MYELIN_INLINE { return hn::Set(real, value); };
  std::array<std::uint32_t, 2 * kGapsAtOnce> words;
  fill(key, counter, words.data(), words.size());
  std::array<double, kGapsAtOnce> bits;
  std::memcpy(bits.data(), words.data(), sizeof words);
  const hn::Rebind<std::int32_t, decltype(real)> narrow;
  for (std::size_t at = 0; at < kGapsAtOnce; at += hn::MaxLanes(real)) {
    const auto fraction = hn::ShiftRight<12>(hn::BitCast(whole, hn::LoadU(real, bits.data() + at)));
    const auto uniform = hn::BitCast(whole, all(2) - (hn::BitCast(real, fraction) | all(1)));
    // As a power of two times a number between the square roots of a half and of two.
    const auto halvings = hn::ShiftRight<52>(hn::BitCast(whole, all(std::numbers::sqrt2)) - uniform);
    const auto rest = hn::BitCast(real, uniform + hn::ShiftLeft<52>(halvings));
    const auto ratio = (rest - all(1)) / (rest + all(1));
    auto series = all(2.0 / 11);
#pragma GCC unroll 5
    for (int odd = 9; odd > 0; odd -= 2) series = series * (ratio * ratio) + all(2.0 / odd);
    const auto twos = all(0x1p52) - (hn::BitCast(real, halvings) | all(0x1p52));
    const auto gap = (twos * all(std::numbers::ln2) + ratio * series) * all(scale);
    hn::StoreU(hn::DemoteTo(narrow, hn::Min(gap, all(most))), narrow, out + at);
  }
}

// The compiler makes vector code of the inner loop.
void subrows(SubrowGrid grid, std::span<std::uint32_t> words) {
  const std::uint32_t inverse = UINT32_MAX / grid.strip_width;
  const auto high = [](std::uint64_t a, std::uint64_t b)
                        MYELIN_INLINE -> std::uint32_t { return a * b >> 32U; };
  for (std::size_t first = 0; first < words.size(); first += kLanes) {
    for (std::uint32_t& word : std::span<std::uint32_t, kLanes>(&words[first], kLanes)) {
      const std::uint32_t place = grid.offset + high(word * grid.rows, grid.targets);
      const std::uint32_t strip = high(place, inverse);  // or one too few
      word = high(word, grid.rows) * grid.strips + strip +
             (place - strip * grid.strip_width >= grid.strip_width ? 1 : 0);
    }
  }
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(poisson);
HWY_EXPORT(two_stages);
HWY_EXPORT(normal);
HWY_EXPORT(fire);
HWY_EXPORT(fill);
HWY_EXPORT(gaps);
HWY_EXPORT(subrows);

void add_poisson(const PoissonTable& table, const Key& key, Step step, NeuronRange slots, float weight,
                 float* inputs) {
  HWY_DYNAMIC_DISPATCH(poisson)(table, key, step, slots, weight, inputs);
}

void count_poisson(const PoissonTable& table, const Key& key, Step step, NeuronRange slots,
                   std::uint16_t* counts) {
  HWY_DYNAMIC_DISPATCH(two_stages)(table, key, step, slots, counts);
}

void add_normal(const Key& key, Step step, NeuronRange slots, double sd, float* values,
                std::uint32_t origin) {
  HWY_DYNAMIC_DISPATCH(normal)(key, step, slots, static_cast<float>(sd / Bell{}.deviation()), values, origin);
}

NeuronId* fire_at_random(const std::int32_t* limits, NeuronRange indices, const Key& key, Step step,
                         NeuronId first, NeuronId* fired) {
  return HWY_DYNAMIC_DISPATCH(fire)(limits, indices, key, step, first, fired);
}

void draw_gaps(const Key& key, const Quad& counter, double scale, std::uint32_t most, std::int32_t* out) {
  HWY_DYNAMIC_DISPATCH(gaps)(key, counter, scale, most, out);
}

void choose_subrows(const SubrowGrid& grid, std::span<std::uint32_t> words) {
  HWY_DYNAMIC_DISPATCH(subrows)(grid, words);
}

void fill_random(const Key& key, const Quad& counter, std::uint32_t* words, std::size_t count) {
  HWY_DYNAMIC_DISPATCH(fill)(key, counter, words, count);
}

}  // namespace myelin::engine
#endif
