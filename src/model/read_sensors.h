#pragma once

#include "model/group_reader.h"

namespace myelin {

// The [[sensor]] tables, and after them one sensor for each of the `module_tables` that takes interventions.
// `modulated` is from modulated_groups().
std::vector<Sensor> read_sensors(const std::vector<Field>& tables, const std::vector<Field>& module_tables,
                                 const std::map<std::string, Field>& modulated, GroupReader& groups);

// The sensor that stands for the model's `resets`.
Sensor read_resets(const Field& table, const ModuleSpec& first_module);

// Of a sensor or an actuator.
std::uint32_t read_channels(const Field& table, const Group& group, std::uint32_t standard = 1);

}  // namespace myelin
