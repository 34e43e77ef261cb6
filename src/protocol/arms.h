// A benchmark's comparison of two policies within one run. See docs/internals/trace.md.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace myelin {

// Ticks are cut into periods. Of each two, one has the lever on, and a coin says which, so that nothing
// periodic can favour an arm.
struct Arms {
  std::string lever;  // empty if the run compares nothing
  Tick period = 0;
  Tick settling = 0;  // the first ticks of each period, which count for neither arm
  std::uint64_t seed = 0;
  MYELIN_FIELDS(lever, period, settling, seed)

  // What the code under test asks. It may change timing and placement, but never a spike.
  bool pulls(std::string_view name, Tick tick) const { return period > 0 && lever == name && is_on(tick); }

  bool is_on(Tick tick) const;
  // The arm that all ticks from `first` to `last` count for, if there is one.
  std::optional<bool> counted_for(Tick first, Tick last) const;
};

// Those that this program's code asks for. The first changes nothing, and so shows the noise.
std::span<const std::string_view> levers();

// What a node has used in the ticks that count for one arm.
struct ArmUsage {
  Nanos wall = 0;
  Nanos cpu = 0;
  std::int64_t messages = 0;
  MYELIN_FIELDS(wall, cpu, messages)
};

}  // namespace myelin
