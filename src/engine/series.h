// The constants of exp() and log(), which their vector forms share.
#pragma once

#include <array>

namespace myelin::engine {

// The first part has so few bits that its product with an exponent is exact.
inline constexpr double kLn2High = 0x1.62e42feep-1;
inline constexpr double kLn2Low = 0x1.a39ef35793c76p-33;

// Of (exp(x) - 1) / x, for |x| up to 0.35.
inline constexpr auto kExpSlopeTerms = [] {
  std::array<double, 13> terms{1};
  for (std::size_t power = 1; power < terms.size(); ++power) terms[power] = terms[power - 1] / (power + 1);
  return terms;
}();

// Of log((1 + r) / (1 - r)) / r, in powers of r squared.
inline constexpr auto kLogTerms = [] {
  std::array<double, 10> terms{};
  for (std::size_t power = 0; power < terms.size(); ++power) terms[power] = 2.0 / (2 * power + 1);
  return terms;
}();

}  // namespace myelin::engine
