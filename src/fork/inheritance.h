// A fork begins as a run that has saved the whole blocks before its tick, and sealed every sample before it.
// Its nodes find that on their disks when they open it, and go on as after a restart, except that the
// input log's members may vote at once.
#pragma once

#include "fork/parent_record.h"
#include "fork/sharing.h"

namespace myelin {

// Gives the parent's record, samples and snapshots to the homes and members in the fork's plan, and copies
// what it cannot share with `kin`. The log then gets the `planned` interventions. Throws RunError.
void inherit(const Setup& fork, const NodeDisks& disks, const ParentRecord& parent, const ParentDisks& kin,
             const std::vector<Snapshot>& snapshots, std::span<const entry::Seal> planned = {});

// How many accepted interventions are for tick `at` or a later one. A fork from there does not inherit them.
std::uint64_t count_later_interventions(const Model& model, const ParentRecord& parent, Tick at);

}  // namespace myelin
