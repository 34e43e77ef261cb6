// Vectors of doubles, and the functions of numerics.h for them, with the same bits.
#if defined(MYELIN_ENGINE_DOUBLES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_DOUBLES_INL_H
#undef MYELIN_ENGINE_DOUBLES_INL_H
#else
#define MYELIN_ENGINE_DOUBLES_INL_H
#endif

#include <cstring>

#include "engine/series.h"
#include "engine/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr hn::ScalableTag<double> kDouble;
inline constexpr hn::ScalableTag<std::int64_t> kLong;
inline constexpr std::uint32_t kDoubles = hn::MaxLanes(kDouble);

using Doubles = hn::Vec<decltype(kDouble)>;
using Longs = hn::Vec<decltype(kLong)>;
using DoubleMask = hn::Mask<decltype(kDouble)>;

HWY_INLINE Doubles doubles(double value) { return hn::Set(kDouble, value); }
HWY_INLINE Doubles doubles_at(const double* values) { return hn::LoadU(kDouble, values); }
HWY_INLINE Longs longs(std::int64_t value) { return hn::Set(kLong, value); }
HWY_INLINE DoubleMask exceeds(Longs a, Longs b) { return hn::RebindMask(kDouble, a > b); }
HWY_INLINE Longs either(DoubleMask mask, Longs yes, Longs no) {
  return hn::IfThenElse(hn::RebindMask(kLong, mask), yes, no);
}
HWY_INLINE Doubles clamped(Doubles values, Doubles least, Doubles most) {
  return hn::Min(hn::Max(values, least), most);
}

// The lanes of Words fill two vectors of doubles, unless there is only one lane.
using Halves = std::array<Doubles, kWidth / kDoubles>;
inline constexpr hn::Rebind<std::int32_t, decltype(kDouble)> kHalfInts;

#if HWY_TARGET == HWY_SCALAR

HWY_INLINE Halves promoted(Words whole) { return {hn::PromoteTo(kDouble, hn::BitCast(kInt, whole))}; }
HWY_INLINE Words demoted(const Halves& halves) { return hn::BitCast(kWord, hn::DemoteTo(kInt, halves[0])); }
HWY_INLINE std::array<Words, 2> words_of(const Halves& halves) {
  const auto bits = std::bit_cast<std::uint64_t>(hn::GetLane(halves[0]));
  return {hn::Set(kWord, bits), hn::Set(kWord, bits >> 32U)};
}

#else

HWY_INLINE Halves promoted(Words whole) {
  const Ints ints = hn::BitCast(kInt, whole);
  return {hn::PromoteTo(kDouble, hn::LowerHalf(ints)),
          hn::PromoteTo(kDouble, hn::UpperHalf(kHalfInts, ints))};
}
HWY_INLINE Words demoted(const Halves& halves) {
  return hn::BitCast(
      kWord, hn::Combine(kInt, hn::DemoteTo(kHalfInts, halves[1]), hn::DemoteTo(kHalfInts, halves[0])));
}
// The low and the high 32 bits of each lane.
HWY_INLINE std::array<Words, 2> words_of(const Halves& halves) {
  const Words lower = hn::BitCast(kWord, halves[0]);
  const Words upper = hn::BitCast(kWord, halves[1]);
  return {hn::ConcatEven(kWord, upper, lower), hn::ConcatOdd(kWord, upper, lower)};
}

#endif

// The eight bytes at each index.
template <class Tag>
HWY_INLINE hn::Vec<Tag> load_entries(Tag tag, const void* table, const auto* indices) {
  const auto entry = [&](std::size_t lane) MYELIN_INLINE {
    double value = 0;
    std::memcpy(&value, static_cast<const double*>(table) + indices[lane], sizeof value);
    return value;
  };
#if HWY_TARGET > HWY_SSE4
  std::array<double, hn::MaxLanes(Tag())> values;
  for (std::size_t lane = 0; lane < values.size(); ++lane) values[lane] = entry(lane);
  return hn::LoadU(tag, values.data());
#else
  if constexpr (hn::MaxLanes(Tag()) == 2) {
    return {_mm_set_pd(entry(1), entry(0))};
  } else {
    const hn::Half<Tag> half;
    return hn::Combine(tag, load_entries(half, table, indices + hn::MaxLanes(half)),
                       load_entries(half, table, indices));
  }
#endif
}

#if HWY_TARGET <= HWY_AVX2

// In less time than a gather.
HWY_INLINE Doubles entries(const double* table, Longs indices) {
  alignas(64) std::array<std::int64_t, kDoubles> listed;
  hn::Store(indices, kLong, listed.data());
  asm("" : "+m"(listed));  // or each would be extracted from the register
  return load_entries(kDouble, table, listed.data());
}

#endif

// A small whole number that is added to this is left in the low bits.
inline constexpr double kDoubleRounder = 0x1.8p52;

template <std::size_t kTerms>
HWY_INLINE Doubles series_of(const std::array<double, kTerms>& terms, Doubles x) {
  Doubles sum = doubles(terms.back());
#pragma GCC unroll 16
  for (std::size_t done = 1; done < kTerms; ++done) sum = sum * x + doubles(terms[kTerms - 1 - done]);
  return sum;
}

HWY_INLINE Doubles exp_of(Doubles x) {
  const Doubles bounded = clamped(x, doubles(-700), doubles(700));
  const Doubles twos = hn::Trunc(bounded * doubles(std::numbers::log2e) + hn::CopySign(doubles(0.5), x));
  const Doubles rest = (bounded - twos * doubles(kLn2High)) - twos * doubles(kLn2Low);
  const Longs power = hn::ShiftLeft<52>(hn::BitCast(kLong, twos + doubles(kDoubleRounder + 1023)));
  return hn::IfThenZeroElse(
      x < doubles(-700), (doubles(1) + rest * series_of(kExpSlopeTerms, rest)) * hn::BitCast(kDouble, power));
}

HWY_INLINE Doubles log_of(Doubles x) {
  const Longs bits = hn::BitCast(kLong, x);
  const Longs twos = hn::ShiftRight<52>(bits - hn::BitCast(kLong, doubles(std::numbers::sqrt2 / 2)));
  const Doubles rest = hn::BitCast(kDouble, bits - hn::ShiftLeft<52>(twos)) - doubles(1);
  const Doubles whole =
      hn::BitCast(kDouble, twos + hn::BitCast(kLong, doubles(kDoubleRounder))) - doubles(kDoubleRounder);
  const Doubles ratio = rest / (doubles(2) + rest);
  return whole * doubles(kLn2High) + (ratio * series_of(kLogTerms, ratio * ratio) + whole * doubles(kLn2Low));
}

HWY_INLINE Doubles exp_slope_of(Doubles x) {
  const DoubleMask is_small = hn::Abs(x) < doubles(0.35);
  const Doubles near_zero = series_of(kExpSlopeTerms, x);
  if (hn::AllTrue(kDouble, is_small)) return near_zero;
  return hn::IfThenElse(is_small, near_zero, (exp_of(x) - doubles(1)) / x);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
