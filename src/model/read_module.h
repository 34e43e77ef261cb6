// The [[module]] tables of a model file.
#pragma once

#include "model/model.h"
#include "model/read_cells.h"
#include "model/toml_field.h"

namespace myelin {

// It has `steps` in a tick unless it gives a step of its own.
ModuleSpec read_module(const Field& table, std::uint32_t steps, CellReader& cells);

// A number, or a table such as { normal = [mean, sd] }.
Distribution read_distribution(const Field& field, limits::Bounds bounds);

}  // namespace myelin
