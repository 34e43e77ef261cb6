#pragma once

#include "base/types.h"

namespace myelin {

struct Distribution {
  enum class Kind : std::uint8_t { kConstant, kUniform, kNormal, kLognormal };
  Kind kind = Kind::kConstant;
  double a = 0;  // the value, the lower end or the mean
  double b = 0;  // the upper end or the standard deviation
  // Before any clipping.
  double mean() const { return kind == Kind::kUniform ? (a + b) / 2 : a; }
  MYELIN_FIELDS(kind, a, b)
};

}  // namespace myelin
