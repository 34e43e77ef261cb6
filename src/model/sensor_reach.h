#pragma once

#include <set>

#include "model/model.h"

namespace myelin {

// The whole modules that a sensor acts on: that of its `to`, and those whose learning it modulates.
// Resets act on all.
inline std::set<ModuleId> modules_reached(const Model& model, const Sensor& sensor) {
  std::set<ModuleId> modules = {sensor.to.module};
  for (ModuleId module = 0; sensor.takes_resets() && module < model.modules.size(); ++module)
    modules.insert(module);
  model.projections.for_each_modulated([&](const Projection& projection) {
    const auto index = projection.plasticity->modulator->sensor;
    if (index && model.sensors[*index].name == sensor.name) modules.insert(projection.to.module);
  });
  return modules;
}

}  // namespace myelin
