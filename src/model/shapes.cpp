#include "model/shapes.h"

#include <fmt/format.h>

#include "model/wiring.h"

namespace myelin {

std::optional<std::string> shape_fault(const std::vector<ModuleSpec>& modules, const Projection& projection) {
  for (const Group* group : {&projection.from, &projection.to}) {
    const ModuleSpec& module = modules[group->module];
    if (group->ranges.size() > 1)
      return fmt::format("gaussian joins two populations, and module \"{}\" has several", module.name);
    const Population& population = population_of(module, group->ranges.front().first);
    if (!population.shape) {
      return fmt::format("gaussian needs shape = [rows, columns] in population \"{}.{}\"", module.name,
                         population.name);
    }
    if (group == &projection.to && group->size() != population.neurons.size()) {
      return fmt::format("gaussian draws its targets from all of \"{}.{}\", not from a slice", module.name,
                         population.name);
    }
  }
  return std::nullopt;
}

}  // namespace myelin
