#pragma once

#include <CLI/App.hpp>

namespace myelin {

void add_delete_command(CLI::App& app);

}  // namespace myelin
