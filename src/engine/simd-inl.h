// What the kernels share. Highway compiles this once for each instruction set, hence the odd guard.
//
// Kernels never fuse a multiply with an add, and use no approximate instruction, so every set gives the
// same bits.
#if defined(MYELIN_ENGINE_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_SIMD_INL_H
#undef MYELIN_ENGINE_SIMD_INL_H
#else
#define MYELIN_ENGINE_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <array>

#include "engine/buffer.h"
#include "model/model.h"

// The kernels' lambdas hold vectors, which must stay in registers.
#define MYELIN_INLINE __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<float, kLanes> kFloat;
inline constexpr hn::CappedTag<std::int32_t, kLanes> kInt;
inline constexpr hn::CappedTag<std::uint32_t, kLanes> kWord;
inline constexpr std::uint32_t kWidth = hn::MaxLanes(kFloat);

using Floats = hn::Vec<decltype(kFloat)>;
using Ints = hn::Vec<decltype(kInt)>;
using Words = hn::Vec<decltype(kWord)>;
using Mask = hn::Mask<decltype(kFloat)>;

HWY_INLINE Floats splat(float value) { return hn::Set(kFloat, value); }
HWY_INLINE Floats as_floats(Words words) { return hn::ConvertTo(kFloat, hn::BitCast(kInt, words)); }

// Adding this to a float below 2^22 rounds it, and leaves the whole number in the low bits.
inline constexpr float kRounder = 0x1.8p23F;

// A power of two in steps, for loops that take each for a different vector.
struct PowerOfTwo {
  Floats whole;  // of the exponent, in whatever form finish() needs
  Floats rest;
  Floats high;  // the polynomial's high terms

  // For x from -80 to 80.
  HWY_INLINE void start(Floats x) {
#if HWY_TARGET <= HWY_AVX3
    rest.raw = _mm512_reduce_ps(x.raw, _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC);
    whole = x - rest;
#else
    whole = x + splat(kRounder);
    rest = x - (whole - splat(kRounder));
#endif
    high = (splat(0.00966637F) * rest + splat(0.05592198F)) * rest + splat(0.24022349F);
  }
  HWY_INLINE Floats finish() const {
    const Floats power = (high * rest + splat(0.69312105F)) * rest + splat(1);
#if HWY_TARGET <= HWY_AVX3
    return {_mm512_scalef_ps(power.raw, whole.raw)};
#else
    return hn::BitCast(kFloat, hn::BitCast(kWord, power) + hn::ShiftLeft<23>(hn::BitCast(kWord, whole)));
#endif
  }
};

// Within 4e-6, for x from -80 to 80 and clamped beyond.
HWY_INLINE Floats power_of_two(Floats x) {
  PowerOfTwo power;
  power.start(hn::Min(hn::Max(x, splat(-80)), splat(80)));
  return power.finish();
}

// The entries of a table of 32 that the low five bits of `index` name.
HWY_INLINE Words look_up(const std::uint32_t* table, Words index) {
#if HWY_TARGET <= HWY_AVX3
  return {
      _mm512_permutex2var_epi32(hn::LoadU(kWord, table).raw, index.raw, hn::LoadU(kWord, table + 16).raw)};
#elif HWY_TARGET == HWY_AVX2
  const auto eighth = [&](int first) MYELIN_INLINE {
    return _mm256_permutevar8x32_ps(hn::BitCast(kFloat, hn::LoadU(kWord, table + first)).raw, index.raw);
  };
  const auto by_8 = hn::BitCast(kFloat, hn::ShiftLeft<28>(index)).raw;
  const auto by_16 = hn::BitCast(kFloat, hn::ShiftLeft<27>(index)).raw;
  return hn::BitCast(kWord, Floats{_mm256_blendv_ps(_mm256_blendv_ps(eighth(0), eighth(8), by_8),
                                                    _mm256_blendv_ps(eighth(16), eighth(24), by_8), by_16)});
#else
  return hn::GatherIndex(kWord, table, hn::BitCast(kInt, index & hn::Set(kWord, 31)));
#endif
}

// Which lanes of a vector lie within a range of neurons: all of them,
struct Whole {
  static constexpr bool kPrefetches = true;
  static Mask mask() { return hn::FirstN(kFloat, kWidth); }
  static Mask within(Mask mask) { return mask; }
  static void store(Floats values, float* to) { hn::Store(values, kFloat, to); }
};

// or, at its ends, some.
struct Partial {
  static constexpr bool kPrefetches = false;
  Mask lanes;
  Mask mask() const { return lanes; }
  Mask within(Mask mask) const { return hn::And(mask, lanes); }
  void store(Floats values, float* to) const {
    hn::Store(hn::IfThenElse(lanes, values, hn::Load(kFloat, to)), kFloat, to);
  }
};

// Calls body(first neuron, Whole or Partial) for each aligned vector that overlaps the range.
template <class Body>
HWY_INLINE void for_each_vector(NeuronRange range, const Body& body) {
  std::uint32_t at = range.first / kWidth * kWidth;
  while (at < range.last) {
    if (at >= range.first && at + kWidth <= range.last) {
      for (; at + kWidth <= range.last; at += kWidth) body(at, Whole{});
      continue;
    }
    const Mask before = hn::FirstN(kFloat, range.first - std::min(at, range.first));
    body(at, Partial{hn::AndNot(before, hn::FirstN(kFloat, std::min(range.last - at, kWidth)))});
    at += kWidth;
  }
}

// A vector that is not the first of its cache line.
struct WholeInLine : Whole {
  static constexpr bool kPrefetches = false;
};

// The same for a short body, which is repeated for a whole cache line so that the loop and its prefetches
// cost less.
template <class Body>
HWY_INLINE void for_each_vector_by_lines(NeuronRange range, const Body& body) {
  std::size_t at = range.first / kWidth * std::size_t{kWidth};
  const std::size_t end_of_lines = range.last / kLanes * std::size_t{kLanes};
  while (at < range.last) {
    if (at >= range.first && at % kLanes == 0 && at < end_of_lines) {
      do {
        body(at, Whole{});
        for (std::size_t lane = kWidth; lane < kLanes; lane += kWidth) body(at + lane, WholeInLine{});
      } while ((at += kLanes) < end_of_lines);
      continue;
    }
    const Mask before = hn::FirstN(kFloat, range.first - std::min<std::size_t>(at, range.first));
    body(at, Partial{hn::AndNot(before, hn::FirstN(kFloat, std::min<std::size_t>(range.last - at, kWidth)))});
    at += kWidth;
  }
}

// One for each lane, of up to 32.
template <class Tag>
HWY_INLINE std::uint32_t bits_of(Tag tag, hn::Mask<Tag> lanes) {
  std::uint64_t bits = 0;
  hn::StoreMaskBits(tag, lanes, reinterpret_cast<std::uint8_t*>(&bits));
  return bits;
}

// The numbers of the marked lanes, and then any others.
HWY_INLINE Words marked_lanes(Mask lanes) {
#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_SSE4
  // Here Highway's Compress copies its whole table to the stack at every call.
  static constexpr auto kMarked = [] {
    std::array<std::array<std::uint8_t, kWidth>, 1U << kWidth> table{};
    for (std::uint32_t bits = 0; bits < table.size(); ++bits) {
      for (std::uint32_t lane = 0, count = 0; lane < kWidth; ++lane) {
        if ((bits >> lane & 1U) != 0) table[bits][count++] = lane;
      }
    }
    return table;
  }();
  std::uint8_t bits = 0;
  hn::StoreMaskBits(kFloat, lanes, &bits);
  return hn::PromoteTo(kWord, hn::LoadU(hn::Rebind<std::uint8_t, decltype(kWord)>(), kMarked[bits].data()));
#else
  return hn::Compress(hn::Iota(kWord, 0), hn::RebindMask(kWord, lanes));
#endif
}

// Appends `first` plus the number of each marked lane, and returns the new end. May write 16 places.
HWY_INLINE std::uint32_t* append_lanes(Mask lanes, std::uint32_t first, std::uint32_t* to) {
  hn::StoreU(marked_lanes(lanes) + hn::Set(kWord, first), kWord, to);
  return to + hn::CountTrue(kFloat, lanes);
}

// The same, for lanes that are seldom marked.
HWY_INLINE NeuronId* append_fired(Mask lanes, NeuronId first, NeuronId* fired) {
  return HWY_LIKELY(hn::AllFalse(kFloat, lanes)) ? fired : append_lanes(lanes, first, fired);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
