// What a planned run will write to its nodes' disks.
#pragma once

#include "model/wiring.h"
#include "placement/costs.h"
#include "protocol/disk_use.h"

namespace myelin {

// The bytes that a tick adds to one copy of a part's record. `costs` are of the parts.
double record_growth(const Model& model, const Wiring& wiring, const Costs& costs, ModuleId part);

// By node. What its module log will take does not count as free. Samples of spikes count as empty.
std::vector<DiskUse> planned_disk_uses(const Model& model, const Costs& costs, const Plan& plan,
                                       std::span<const NodeSpec> nodes, unsigned archive_copies = 0);

}  // namespace myelin
