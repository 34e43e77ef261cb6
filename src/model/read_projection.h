// The [[projection]] and [[connectome]] tables of a model file.
#pragma once

#include "model/group_reader.h"
#include "model/read_synapses.h"

namespace myelin {

// Synapse files are found from `folder`.
std::vector<Projection> read_projections(const Field& root, const std::vector<Sensor>& sensors,
                                         GroupReader& groups, SynapseReader& own_rules,
                                         const std::filesystem::path& folder);

}  // namespace myelin
