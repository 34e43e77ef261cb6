#pragma once

#include <CLI/App.hpp>

namespace myelin {

void add_fork_command(CLI::App& app);

}  // namespace myelin
