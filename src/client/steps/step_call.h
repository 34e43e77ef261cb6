// The arguments of a step.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace myelin {

using NamedValues = std::map<std::string, std::vector<float>>;  // by sensor or actuator
using NamedSeries = std::map<std::string, std::vector<std::optional<std::vector<float>>>>;  // then by tick

struct StepCall {
  Tick ticks = 0;
  NamedValues samples;
  NamedSeries series;
  std::vector<std::string> elsewhere;
};

}  // namespace myelin
