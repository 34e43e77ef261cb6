#pragma once

#include <nlohmann/json.hpp>

#include "protocol/setup.h"

namespace myelin {

// Of a fork, or of the fork that a run replays.
std::optional<ForkOrigin> origin_of(const RunOptions& options);

// The same as `report`, Python and exported files give it, with the seed of the noise from the fork's tick
// on. Null for any other run. What an earlier release did not store is left out.
nlohmann::ordered_json fork_facts(const Setup& setup);

}  // namespace myelin
