// Between the modules that users see and the parts that nodes compute.
#pragma once

#include <ranges>

#include "model/model.h"

namespace myelin {

using PartIds = std::ranges::iota_view<ModuleId, ModuleId>;

// In the order of their neurons.
PartIds parts_of(const Model& model, ModuleId module);
std::vector<ModuleId> parts_of(const Model& model, std::span<const ModuleId> modules);

// Those of a group's neurons that one part holds.
struct Share {
  ModuleId part = 0;
  Group neurons;
};

// In order, and none empty.
std::vector<Share> shares_of(const Model& model, const Group& group);

// Those of the group's neurons that lie in the range. It may have none.
Group clipped(const Group& group, NeuronRange neurons);

// An actuator's values are due in the tick of its neurons' spikes, so one part holds them all.
ModuleId part_of(const Model& model, const Actuator& actuator);
// Ranges that no cut may divide: an actuator's neurons, and those that a delay of under a tick joins.
std::vector<NeuronRange> inseparable_neurons(const Model& model, ModuleId module);

// Throws DecodeError unless the parts cover every module once, and no cut divides an actuator or lies
// across a delay of less than a tick.
void check_parts(const Model& model);

}  // namespace myelin
