#pragma once

#include <filesystem>
#include <string_view>

#include "model/model.h"

namespace myelin {

class Field;

// Reads and validates a model file and its synapse files. Throws InputError, as "FILE:LINE: cause".
Model load_model(const std::filesystem::path& file);

// The same for text in memory. `file` is named in errors, and synapse files are found beside it.
Model parse_model(std::string_view text, const std::filesystem::path& file = "model.toml");

// Adds what a [[probe]] table says to a model that has been read. Throws InputError.
void add_probe(const Field& table, Model& model);

// For a model that came as bytes: throws DecodeError unless it keeps the promises of model.h, so that
// nothing that trusts them indexes out of range.
void check_decoded(const Model& model);
// The same for rows of a projection's list.
void check_decoded(const Projection& projection, const SynapseList& list);

}  // namespace myelin
