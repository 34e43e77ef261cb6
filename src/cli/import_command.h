#pragma once

#include <CLI/App.hpp>

namespace myelin {

void add_import_command(CLI::App& app);

}  // namespace myelin
