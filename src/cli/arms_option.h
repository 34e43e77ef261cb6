#pragma once

#include <CLI/App.hpp>

#include "protocol/arms.h"

namespace myelin {

// `arms` must outlive the parse.
void add_arms_option(CLI::App& command, Arms& arms);

}  // namespace myelin
