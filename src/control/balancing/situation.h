#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "protocol/leads.h"

namespace myelin {

// A machine with the copies that it has, or would have.
struct Situation {
  // Of stalls(): what a good machine has at work, and what copies can still live with.
  static constexpr double kFewStalls = 0.1;
  static constexpr double kBearableStalls = 0.35;

  double load = 0;  // the share of its threads that they need, if it loses nothing
  double lost = 0;
  double delay_ms = 0;
  double trailing = 0;
  // To stalls and delay: over 1 for copies in a cut loop with little to spare, and under 1 for those with
  // much.
  double sensitivity = 1;

  // How likely they are to fall behind. At 1 they mostly do. Lost time counts twice over: it leaves less for
  // the work, and it comes in stalls, which hold up ticks and frames however little there is to do.
  double strain() const {
    constexpr double kEasyLoad = 0.35;  // of the engine alone: frames and messages add up to half as much
    const double pressure =
        busy() <= 1 ? std::max(busy() - kEasyLoad, 0.0) : 1 - kEasyLoad + std::log(busy());
    return felt_stalls() + 1.5 * pressure + trailing / 2;
  }
  double busy() const { return load / (1 - lost); }
  // They make most of a long round trip, and are not to count twice.
  double stalls() const { return std::max(2 * lost, delay_ms / kShortLoopTicks); }
  // Lost time holds up any copy, and a long round trip only those that wait for it.
  double felt_stalls() const {
    return std::max(2 * lost * std::max(sensitivity, 1.0), sensitivity * delay_ms / kShortLoopTicks);
  }
  // While the run keeps time, a faster spare would gain such a machine's copies nothing.
  bool is_sound() const { return busy() <= kFullLoad && stalls() <= kFewStalls && !trails(); }
  bool trails() const { return trailing > 0.5; }
  // A bad machine holds copies up however little it has to do, so little is won by trading it for another.
  bool is_fit_to_relieve(const Situation& other) const {
    constexpr double kFarFewer = 0.6;
    return stalls() <= std::max(kBearableStalls, kFarFewer * other.stalls());
  }

  std::string describe() const {
    return fmt::format("needs {:.0f}% of its threads, loses {:.0f}% of its time{}{}", 100 * load, 100 * lost,
                       delay_ms >= 0.05 ? fmt::format(", adds {:.1f} ms to a round trip", delay_ms) : "",
                       trails() ? ", trails" : "");
  }
};

}  // namespace myelin
