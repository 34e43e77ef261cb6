// Arithmetic that gives the same bits on every machine: only +, -, *, /, sqrt and exact operations.
#pragma once

#include <cstdint>

namespace myelin::engine {

// Within a few units in the last place.
double exp(double x);
double log(double x);
// (exp(x) - 1) / x, accurate near 0 too.
double exp_slope(double x);
// The integral of t^power exp(x t) for t from 0 to 1, where x is not positive and power is small.
double exp_moment(int power, double x);
// log(1 + x), accurate near 0 too.
double log1p(double x);

// While it lives, this thread rounds to nearest and takes denormals as zero, whatever it did before.
// Denormals would double the time of a quiet module, whose currents decay through them.
class FloatMode {
 public:
  FloatMode();
  ~FloatMode();
  FloatMode(const FloatMode&) = delete;
  FloatMode& operator=(const FloatMode&) = delete;

 private:
  std::uint32_t before_;
};

}  // namespace myelin::engine
