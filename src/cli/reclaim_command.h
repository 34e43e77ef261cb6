#pragma once

#include <CLI/App.hpp>

namespace myelin {

void add_reclaim_command(CLI::App& app);

}  // namespace myelin
