// Some rules as [[synapse]] tables, and again in plain code that takes one synapse through every step.
#pragma once

#include "unit/engine/reference_learning.h"

namespace myelin {

// The table of the rule that the keys of a `plasticity` name, if it is one of these.
std::string synapse_table_for(const std::string& keys);

// As fate_of().
SynapseFate own_fate_of(const Plasticity& rule, double weight, const SynapseEvents& events, Tick first,
                        Tick last);

}  // namespace myelin
