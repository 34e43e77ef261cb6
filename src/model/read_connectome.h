// The [[connectome]] tables of a model file: projections whose numbers come from matrices.
#pragma once

#include <functional>

#include "model/group_reader.h"

namespace myelin {

// Gets the ends of a projection, and a table like that of a [[projection]] for the rest.
using AddProjection = std::function<void(const Field& table, const Group& from, const Group& to)>;

// For each linked pair, row by row.
void read_connectome(const Field& table, GroupReader& groups, const AddProjection& add);

}  // namespace myelin
