#pragma once

#include <string>

#include "splitting/splitting.h"

namespace myelin {

// What `check` says of a module that is split or too slow whole, and what would cure the latter.
std::string describe(const Verdict& verdict, const Model& model, double round_trip_ms);

}  // namespace myelin
