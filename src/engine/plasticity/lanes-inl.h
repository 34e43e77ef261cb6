// Brings a vector of synapses what they need from their rows, targets and channels.
#if defined(MYELIN_ENGINE_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_LANES_INL_H
#undef MYELIN_ENGINE_LANES_INL_H
#else
#define MYELIN_ENGINE_LANES_INL_H
#endif

#include <numeric>

#include "engine/delivery/synapse_draw-inl.h"
#include "engine/plasticity/kernel_terms.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Up to kWidth neighbours in one subrow.
struct SynapseVector {
  std::uint32_t place;
  std::uint16_t visit;
  std::uint16_t size;
};

inline constexpr std::size_t kBlock = 128 / kWidth;           // vectors that go through each stage together
inline constexpr std::size_t kAhead = kBlock + 256 / kWidth;  // and that are fetched before their turn

// What is kept of one from stage to stage.
template <class Held>
struct VectorSlot {
  alignas(sizeof(Words)) std::uint32_t targets[kWidth];  // counting from the strip's first
  std::uint32_t offsets[kWidth];                         // of their records,
  std::uint32_t next_offsets[kWidth];                    // and of those in the next block
  std::uint32_t weights[kWidth];                         // as they were, and then as they are sent
  Held held;
};

struct SynapseLanes {
  SynapseVector vector;
  Words weights;
  Words dither;
};

struct ChangedLanes {
  Words weights;
  Mask unknown;  // lanes that the kernel knows too little of
};

HWY_INLINE Words splat_word(std::uint32_t value) { return hn::Set(kWord, value); }
HWY_INLINE Floats floats_in(Words bits) { return hn::BitCast(kFloat, bits); }

// Taken as signed.
HWY_INLINE Mask below(Words a, Words b) {
  return hn::RebindMask(kFloat, hn::BitCast(kInt, a) < hn::BitCast(kInt, b));
}
HWY_INLINE Words either(Mask mask, Words yes, Words no) {
  return hn::IfThenElse(hn::RebindMask(kWord, mask), yes, no);
}

template <class Narrow>
HWY_INLINE Words widened(const Narrow* from) {
  if constexpr (sizeof(Narrow) == 4) {
    return hn::LoadU(kWord, from);
  } else {
    return hn::PromoteTo(kWord, hn::LoadU(hn::Rebind<Narrow, decltype(kWord)>(), from));
  }
}

// Touches no more than `count`, since the next values may be another thread's. The other lanes are 0.
template <class Value>
HWY_INLINE Words load_first(const Value* from, std::uint32_t count) {
  if constexpr (sizeof(Value) == 4 && HWY_TARGET <= HWY_AVX2) {
    return hn::MaskedLoad(hn::FirstN(kWord, count), kWord, from);
  } else {
    std::array<Value, kWidth> lanes{};
    std::copy_n(from, count, lanes.begin());
    return widened(lanes.data());
  }
}

template <class Value>
HWY_INLINE void store_first(Words values, std::uint32_t count, Value* to) {
  if constexpr (sizeof(Value) == 4 && HWY_TARGET <= HWY_AVX2) {
    // Under AVX2 a masked store takes many times as long.
    if (HWY_TARGET == HWY_AVX2 && count == kWidth) return hn::StoreU(values, kWord, to);
    hn::BlendedStore(values, hn::FirstN(kWord, count), kWord, to);
  } else {
    std::array<std::uint32_t, kWidth> lanes;
    hn::StoreU(values, kWord, lanes.data());
    std::copy_n(lanes.begin(), count, to);
  }
}

// Not SumOfLanes(), which on AVX-512 adds them as signed, and overflows.
HWY_INLINE std::uint32_t sum_of(Words values) {
  std::array<std::uint32_t, kWidth> lanes;
  hn::StoreU(values, kWord, lanes.data());
  return std::reduce(lanes.begin(), lanes.end());
}

// The four words of each lane's record.
struct Columns {
  Words first;
  Words second;
  Words third;
  Words fourth;
};

// In bytes, which saves an instruction for each load.
HWY_INLINE Words offsets_of_records(Words indices) { return hn::ShiftLeft<4>(indices); }

#if HWY_TARGET <= HWY_SSE4

// The 16 bytes at every so many of the offsets.
template <std::size_t kEvery>
HWY_INLINE Words load_quads(const void* records, const std::uint32_t* offsets) {
  const auto quad = [&](std::size_t index) MYELIN_INLINE {
    return _mm_load_si128(
        reinterpret_cast<const __m128i*>(static_cast<const char*>(records) + offsets[index * kEvery]));
  };
#if HWY_TARGET <= HWY_AVX3
  const auto two = _mm512_inserti32x4(_mm512_castsi128_si512(quad(0)), quad(1), 1);
  return {_mm512_inserti32x4(_mm512_inserti32x4(two, quad(2), 2), quad(3), 3)};
#elif HWY_TARGET == HWY_AVX2
  return {_mm256_inserti128_si256(_mm256_castsi128_si256(quad(0)), quad(1), 1)};
#else
  return {quad(0)};
#endif
}

// In a fraction of the time of four gathers.
HWY_INLINE Columns load_records(const void* records, const std::uint32_t* offsets) {
  const hn::Repartition<std::uint64_t, decltype(kWord)> wide;
  const Words a = load_quads<4>(records, offsets);
  const Words b = load_quads<4>(records, offsets + 1);
  const Words c = load_quads<4>(records, offsets + 2);
  const Words d = load_quads<4>(records, offsets + 3);
  const auto low_ab = hn::BitCast(wide, hn::InterleaveLower(kWord, a, b));
  const auto low_cd = hn::BitCast(wide, hn::InterleaveLower(kWord, c, d));
  const auto high_ab = hn::BitCast(wide, hn::InterleaveUpper(kWord, a, b));
  const auto high_cd = hn::BitCast(wide, hn::InterleaveUpper(kWord, c, d));
  return {hn::BitCast(kWord, hn::InterleaveLower(wide, low_ab, low_cd)),
          hn::BitCast(kWord, hn::InterleaveUpper(wide, low_ab, low_cd)),
          hn::BitCast(kWord, hn::InterleaveLower(wide, high_ab, high_cd)),
          hn::BitCast(kWord, hn::InterleaveUpper(wide, high_ab, high_cd))};
}

#else

template <class Record>
Columns load_records(const Record* records, const std::uint32_t* offsets) {
  const auto word = [&](std::size_t column) {
    return each_lane(hn::LoadU(kWord, offsets), [&](std::uint32_t offset) {
      return std::bit_cast<std::array<std::uint32_t, 4> >(records[offset / sizeof(Record)])[column];
    });
  };
  return {word(0), word(1), word(2), word(3)};
}

#endif

template <class Record>
HWY_INLINE Columns load_records(const Record* records, Words indices) {
  alignas(64) std::array<std::uint32_t, kWidth> listed;
  hn::Store(offsets_of_records(indices), kWord, listed.data());
  asm("" : "+m"(listed));  // or each would be extracted from the register
  return load_records(records, listed.data());
}

// In single precision the quotient is at most 1 off.
HWY_INLINE Words channels_of(Words slots, const Channels& channels) {
  const Words within = slots - splat_word(channels.first_slot);
  const Words width = splat_word(channels.width);
  const Words guess = truncated(as_floats(within) * splat(1.0F / channels.width));
  const Words rest = within - guess * width;
  return either(below(rest, splat_word(0)), guess - splat_word(1),
                either(below(rest, width), guess, guess + splat_word(1)));
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
