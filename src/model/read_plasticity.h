// A projection's `plasticity`.
#pragma once

#include "model/group_reader.h"
#include "model/read_synapses.h"

namespace myelin {

// Of a projection that is otherwise complete.
Plasticity read_plasticity(const Field& table, const Projection& projection,
                           const std::vector<Sensor>& sensors, GroupReader& groups, SynapseReader& own);

// By the name of each sensor that modulates: the `to` of the first projection that says so.
std::map<std::string, Field> modulated_groups(const Field& root);

// What is wrong between a projection and its plasticity, which are each sound.
std::optional<std::string> plasticity_fault(const Projection& projection, const Plasticity& plasticity,
                                            const std::vector<Sensor>& sensors);

// A list that is kept apart has neither.
bool has_weight_of_sign(const Projection& projection, float sign);

// What is wrong with listed weights alone.
std::optional<std::string> listed_weight_fault(const SynapseList& list, const Plasticity& plasticity);

}  // namespace myelin
