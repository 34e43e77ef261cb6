// The functions of users' equations, for vectors, within a few units in the last place. They give infinity
// and NaN where the C library does, and a NaN's bits never reach a number.
#if defined(MYELIN_ENGINE_OWN_FUNCTIONS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_OWN_FUNCTIONS_INL_H
#undef MYELIN_ENGINE_OWN_FUNCTIONS_INL_H
#else
#define MYELIN_ENGINE_OWN_FUNCTIONS_INL_H
#endif

#include <cmath>
#include <numbers>

#include "engine/doubles-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// The lowest power's coefficient comes first.
template <class... Higher>
HWY_INLINE Floats series([[maybe_unused]] Floats x, float lowest, Higher... higher) {
  if constexpr (sizeof...(higher) == 0) {
    return splat(lowest);
  } else {
    return series(x, higher...) * x + splat(lowest);
  }
}

HWY_INLINE Floats magnitude(Floats x) { return hn::AndNot(splat(-0.0F), x); }

struct Growth {
  Floats value;     // exp(x)
  Floats relative;  // (exp(x) - 1) / x, where x is small
  Mask is_small;
};

HWY_INLINE Growth growth_of(Floats x) {
  // Min and Max treat a NaN differently from one instruction set to the next.
  x = hn::IfThenElse(x < splat(-100), splat(-100), hn::IfThenElse(x > splat(100), splat(100), x));
  const Floats rounded = x * splat(std::numbers::log2e_v<float>) + splat(kRounder);
  const Floats twos = rounded - splat(kRounder);
  const Floats rest = (x - twos * splat(0x1.62e4p-1F)) - twos * splat(0x1.7f7d1cp-20F);
  const Floats relative =
      series(rest, 1.0F, 1.0F / 2, 1.0F / 6, 1.0F / 24, 1.0F / 120, 1.0F / 720, 1.0F / 5040);
  // The power of two comes in two factors, each of which is a float even if their product is not.
  const Words exponents = hn::BitCast(kWord, rounded) - hn::BitCast(kWord, splat(kRounder - 254));
  const Words half = hn::ShiftRight<1>(exponents);
  return {(rest * relative + splat(1)) * hn::BitCast(kFloat, hn::ShiftLeft<23>(half)) *
              hn::BitCast(kFloat, hn::ShiftLeft<23>(exponents - half)),
          relative, twos == splat(0)};
}

HWY_INLINE Floats exponential(Floats x) { return growth_of(x).value; }

HWY_INLINE Floats relative_exponential(Floats x) {
  const Growth growth = growth_of(x);
  return hn::IfThenElse(growth.is_small, growth.relative,
                        hn::IfThenElse(x == splat(INFINITY), x, (growth.value - splat(1)) / x));
}

HWY_INLINE Floats logarithm(Floats x) {
  // As a power of two times a number between the square roots of a half and of two.
  const Words bits = hn::BitCast(kWord, x);
  const Ints exponent = hn::ShiftRight<23>(
      hn::BitCast(kInt, bits - hn::BitCast(kWord, splat(std::numbers::sqrt2_v<float> / 2))));
  const Floats rest = hn::BitCast(kFloat, bits - hn::ShiftLeft<23>(hn::BitCast(kWord, exponent)));
  const Floats ratio = (rest - splat(1)) / (rest + splat(1));
  const Floats value = hn::ConvertTo(kFloat, exponent) * splat(std::numbers::ln2_v<float>) +
                       ratio * series(ratio * ratio, 2.0F, 2.0F / 3, 2.0F / 5, 2.0F / 7, 2.0F / 9);
  return hn::IfThenElse(x > splat(0), hn::IfThenElse(x == splat(INFINITY), x, value),
                        hn::IfThenElse(x == splat(0), splat(-INFINITY), splat(NAN)));
}

// The sine of x + shift * pi. Past a million, a float says too little about an angle, and the result is NaN.
HWY_INLINE Floats shifted_sine(Floats x, float shift) {
  const Floats rounded = (x * splat(std::numbers::inv_pi_v<float>) + splat(shift)) + splat(kRounder);
  const Floats halves = (rounded - splat(kRounder)) - splat(shift);
  const Floats rest =
      ((x - halves * splat(0x1.92p1F)) - halves * splat(0x1.fb4p-11F)) - halves * splat(0x1.4442d2p-23F);
  const Floats value = rest * series(rest * rest, 1.0F, -1.0F / 6, 1.0F / 120, -1.0F / 5040, 1.0F / 362'880,
                                     -1.0F / 39'916'800.0F, 1.0F / 6'227'020'800.0F);
  const Floats sign = hn::BitCast(kFloat, hn::ShiftLeft<31>(hn::BitCast(kWord, rounded)));
  return hn::IfThenElse(magnitude(x) <= splat(1e6F), hn::Xor(value, sign), splat(NAN));
}

HWY_INLINE Floats sine(Floats x) { return shifted_sine(x, 0); }
HWY_INLINE Floats cosine(Floats x) { return shifted_sine(x, 0.5F); }

HWY_INLINE Doubles magnitude(Doubles x) { return hn::AndNot(doubles(-0.0), x); }

HWY_INLINE Doubles exponential(Doubles x) {
  return hn::IfThenElse(x <= doubles(700), exp_of(x), x * doubles(INFINITY));
}

HWY_INLINE Doubles relative_exponential(Doubles x) {
  return hn::IfThenElse(x <= doubles(700), exp_slope_of(x), x * doubles(INFINITY));
}

HWY_INLINE Doubles logarithm(Doubles x) {
  return hn::IfThenElse(x > doubles(0), hn::IfThenElse(x == doubles(INFINITY), x, log_of(x)),
                        hn::IfThenElse(x == doubles(0), doubles(-INFINITY), doubles(NAN)));
}

// A result that is a number of 32 bits but for the errors of exp and log is that number, as 9**1.5 is 27.
HWY_INLINE Doubles exact_if_round(Doubles x) {
  const Doubles scaled = x * doubles(0x1p21 + 1);
  const Doubles round = scaled - (scaled - x);
  return hn::IfThenElse(magnitude(x - round) <= magnitude(x) * doubles(0x1p-46), round, x);
}

HWY_INLINE Doubles common_logarithm(Doubles x) {
  return exact_if_round(logarithm(x) * doubles(std::numbers::log10e));
}

// Of a base that is not negative. Whole powers are multiplied out, which is exact wherever the result can be.
HWY_INLINE Doubles power(Doubles base, Doubles exponent) {
  const DoubleMask is_whole = hn::And(exponent == hn::Floor(exponent), magnitude(exponent) <= doubles(64));
  Doubles product = doubles(1);
  Doubles square = base;
  for (Doubles left = hn::IfThenElseZero(is_whole, magnitude(exponent));
       !hn::AllFalse(kDouble, left > doubles(0));) {
    const Doubles half = hn::Floor(left * doubles(0.5));
    product = hn::IfThenElse(left == half + half, product, product * square);
    square = square * square;
    left = half;
  }
  product = hn::IfThenElse(exponent < doubles(0), doubles(1) / product, product);
  const DoubleMask is_done = hn::Or(is_whole, base == doubles(1));
  if (hn::AllTrue(kDouble, is_done)) return product;
  return hn::IfThenElse(is_done, product, exact_if_round(exponential(exponent * logarithm(base))));
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
