#include "engine/numerics.h"

#include <xmmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>

#include "engine/series.h"

namespace myelin::engine {
namespace {

// Every exception masked, rounding to nearest, denormal inputs and results zero.
constexpr std::uint32_t kMxcsr = 0x9fc0;
constexpr std::uint32_t kFlags = 0x3f;  // of exceptions that have occurred

template <std::size_t kTerms>
double polynomial(const std::array<double, kTerms>& terms, double x) {
  double sum = 0;
  for (std::size_t power = kTerms; power-- > 0;) sum = sum * x + terms[power];
  return sum;
}

// For |x| up to 0.35.
double small_exp_slope(double x) { return polynomial(kExpSlopeTerms, x); }

// For 1 + x between the square roots of a half and of two.
double small_log1p(double x) {
  const double ratio = x / (2 + x);
  return ratio * polynomial(kLogTerms, ratio * ratio);
}

}  // namespace

double exp(double x) {
  if (x < -700) return 0;
  x = std::min(x, 700.0);
  const auto twos = static_cast<std::int64_t>(x * std::numbers::log2e + (x < 0 ? -0.5 : 0.5));
  const double rest = (x - twos * kLn2High) - twos * kLn2Low;
  return (1 + rest * small_exp_slope(rest)) * std::bit_cast<double>((twos + 1023) << 52);
}

double log(double x) {
  const auto bits = std::bit_cast<std::int64_t>(x);
  const std::int64_t twos = (bits - std::bit_cast<std::int64_t>(std::numbers::sqrt2 / 2)) >> 52;
  const auto rest = std::bit_cast<double>(bits - (twos << 52));
  return twos * kLn2High + (small_log1p(rest - 1) + twos * kLn2Low);
}

double exp_slope(double x) { return std::abs(x) < 0.35 ? small_exp_slope(x) : (exp(x) - 1) / x; }

double exp_moment(int power, double x) {
  double moment = 0;
  if (x < -0.5) {
    moment = exp_slope(x);
    for (int lower = 1; lower <= power; ++lower) moment = (exp(x) - lower * moment) / x;
    return moment;
  }
  // That recurrence would cancel.
  double term = 1;
  for (int order = 1; order <= 16; term *= x / order++) moment += term / (order + power);
  return moment;
}

double log1p(double x) { return std::abs(x) < 0.25 ? small_log1p(x) : log(1 + x); }

FloatMode::FloatMode() : before_(_mm_getcsr()) {
  if ((before_ & ~kFlags) != kMxcsr) _mm_setcsr(kMxcsr);
}

FloatMode::~FloatMode() {
  if ((before_ & ~kFlags) != kMxcsr) _mm_setcsr(before_);
}

}  // namespace myelin::engine
