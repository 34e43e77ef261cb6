// What the commands that read a run have in common.
#pragma once

#include <CLI/App.hpp>
#include <nlohmann/json_fwd.hpp>

#include "client/stream_reader.h"

namespace myelin {

// Adds a command whose first argument is a run's folder, which `action` gets.
CLI::App& add_reading_command(CLI::App& app, const std::string& name, const std::string& description,
                              std::function<void(const RunFolder&)> action);

void add_without_option(CLI::App& command, std::vector<std::string>& names);

// --module, --from, --to and --follow.
void add_selection_options(CLI::App& command, Selection& selection);
// Throws InputError.
void check_selection(const Selection& selection, const Model& model);

void print_json(const nlohmann::ordered_json& json);

}  // namespace myelin
