// The cores that nodes take around the engine. A trial runs no node, so these come from profiles of whole
// runs: see journal/measured-costs.md, and benchmarks/check_costs.py to test them.
#pragma once

#include "model/wiring.h"

namespace myelin {

inline constexpr double kInputLogCores = 0.2;  // of its three members together
inline constexpr double kNodeCores = 0.2;      // to wake, to report, to keep time and to save
inline constexpr double kMessageCores =
    0.015;  // for one a tick, at either end, with the thread that it wakes
inline constexpr double kLoggedByteCores = 4.5e-6;  // for one a tick: to hash, copy and save it
// On machines with packets of 1,500 bytes, which send about 350 Mbit/s. A spike takes 9 bits or so.
inline constexpr double kSentSpikeMs = 25e-6;
// Over the engine's time alone: threads are woken, and modules share the last cache.
inline constexpr double kSharingFactor = 1.2;

// To schedule a copy's steps and pass its frames on.
inline double scheduling_cores(const ModuleWiring& module) {
  constexpr double kModuleCores = 0.005;
  constexpr double kLinkEndCores = 0.0006;
  return kModuleCores + kLinkEndCores * static_cast<double>(module.incoming.size() + module.outgoing.size());
}

}  // namespace myelin
