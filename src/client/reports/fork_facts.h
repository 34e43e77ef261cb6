#pragma once

#include <nlohmann/json.hpp>

#include "protocol/setup.h"

namespace myelin {

// For ForkOrigin::interventions_left_behind, if the rest of the parent's input log could not be read.
inline constexpr std::uint64_t kUncounted = UINT64_MAX;

// Of a fork, or of the fork that a run replays.
std::optional<ForkOrigin> origin_of(const RunOptions& options);

// The same as `report`, Python and exported files give it, with the seed of the noise from the fork's tick
// on. Null for any other run. What an earlier release did not store is left out.
nlohmann::ordered_json fork_facts(const Setup& setup);

}  // namespace myelin
