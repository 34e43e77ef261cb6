// Zones for simulated clusters. The judges count them by name, and do not ask the product.
#pragma once

#include <fmt/core.h>

#include <set>

#include "protocol/plan.h"
#include "sim/world/random.h"

namespace myelin::sim {

constexpr bool has_zones(std::uint64_t seed) { return seed % 1000 >= 700; }

// By machine: two to four zones, even or not, and now and then machines in none. The first two are apart.
inline std::vector<std::string> draw_zones(std::uint64_t seed, std::size_t machines) {
  std::vector<std::string> zones(machines);
  if (!has_zones(seed)) return zones;
  Random random(seed ^ 0x20e5U);
  const std::size_t count = random.one_of({2, 3, 3, 3, 4});
  const bool even = random.chance(0.5);
  const double unnamed = random.one_of({0.0, 0.0, 0.3});
  for (std::size_t machine = 0; machine < machines; ++machine) {
    if (!random.chance(unnamed))
      zones[machine] = fmt::format("z{}", even || machine < 2 ? machine % count : random.below(count));
  }
  return zones;
}

inline std::string domain_of(const NodeSpec& node) {
  return node.zone.empty() ? fmt::format("machine {}", node.machine) : node.zone;
}

inline std::size_t count_domains(const std::vector<NodeSpec>& specs, const std::vector<NodeId>& nodes) {
  std::set<std::string> domains;
  for (const NodeId node : nodes) domains.insert(domain_of(specs[node]));
  return domains.size();
}

}  // namespace myelin::sim
