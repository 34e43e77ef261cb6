#include "model/shapes.h"

#include <fmt/format.h>

#include "model/wiring.h"

namespace myelin {

std::optional<std::string> shape_fault(const std::vector<ModuleSpec>& modules, const Projection& projection) {
  const bool convolves = projection.rule == Rule::kConvolution;
  const std::string_view rule = convolves ? "convolution" : "gaussian";
  for (const Group* group : {&projection.from, &projection.to}) {
    const ModuleSpec& module = modules[group->module];
    if (group->ranges.size() > 1 && !group->scattered)
      return fmt::format("{} joins two populations, and module \"{}\" has several", rule, module.name);
    const Population& population = population_of(module, group->ranges.front().first);
    if (!population.shape || (!convolves && population.shape->maps > 1)) {
      return fmt::format("{} needs shape = [rows, columns] in population \"{}.{}\"", rule, module.name,
                         population.name);
    }
    if (group->size() == population.neurons.size()) continue;
    if (convolves)
      return fmt::format("convolution takes all of \"{}.{}\", not a slice", module.name, population.name);
    if (group == &projection.to) {
      return fmt::format("gaussian draws its targets from all of \"{}.{}\", not from a slice", module.name,
                         population.name);
    }
  }
  return std::nullopt;
}

Shape shape_of(const std::vector<ModuleSpec>& modules, const Group& group) {
  return population_of(modules[group.module], group.ranges.front().first).shape.value();
}

}  // namespace myelin
