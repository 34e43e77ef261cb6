// Small ways to make models and clusters.
#pragma once

#include <fmt/format.h>

#include <random>

#include "model/load.h"
#include "placement/placement.h"
#include "unit/placement/assumed_costs.h"

namespace myelin {

// Its cells respond at once, so a link's reach is its delay.
inline Model modules_of(const std::vector<NeuronId>& sizes) {
  std::string text;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    text += fmt::format(
        "[[module]]\nname = 'm{}'\npopulation = [{{ name = 'p', size = {}, cell = 'IF_curr_delta' }}]\n",
        index, sizes[index]);
  }
  return parse_model(text);
}

inline Model equal_modules(std::size_t count, NeuronId size = 100'000) {
  return modules_of(std::vector(count, size));
}

inline void connect(Model& model, ModuleId source, ModuleId target, unsigned delay) {
  const auto ticks = static_cast<std::uint8_t>(delay);
  model.projections.push_back(
      {.from = {source, {{0, 1}}}, .to = {target, {{0, 1}}}, .min_delay = ticks, .max_delay = ticks});
}

inline void connect_at_random(Model& model, std::size_t links, unsigned longest_delay, std::mt19937& random) {
  for (std::size_t link = 0; link < links; ++link) {
    const ModuleId source = random() % model.modules.size();
    const ModuleId target = random() % model.modules.size();
    connect(model, source, target, 1 + random() % longest_delay);
  }
}

// Each is a machine of its own.
inline std::vector<NodeSpec> equal_nodes(std::uint32_t count, std::uint32_t threads = 4) {
  std::vector<NodeSpec> nodes;
  nodes.reserve(count);
  for (std::uint32_t index = 0; index < count; ++index)
    nodes.push_back({.name = fmt::format("n{}", index), .threads = threads, .machine = index});
  return nodes;
}

}  // namespace myelin
