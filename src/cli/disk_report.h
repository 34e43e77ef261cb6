// What `check` and `run` say of the room on the disks, before there is anything to measure.
#pragma once

#include <nlohmann/json.hpp>
#include <ostream>

#include "cli/checked.h"

namespace myelin {

void print_disks(const Checked& checked, std::ostream& out);
nlohmann::ordered_json disks_json(const Checked& checked);

// If one is full before the run's end. That may be only a way of saying never, so the run starts all the
// same. `costs` are of the parts.
void warn_of_full_disks(const Setup& setup, const Costs& costs);

}  // namespace myelin
