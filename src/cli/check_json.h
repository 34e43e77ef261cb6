// What `myelin check --json` prints.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cli/checked.h"

namespace myelin {

nlohmann::ordered_json check_json(const Checked& checked);

}  // namespace myelin
