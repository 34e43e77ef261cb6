#include "engine/plasticity/own/exact_solution.h"

#include "engine/numerics.h"

namespace myelin::engine {

ExactSolution::ExactSolution(const equations::StepGraph& step, const std::vector<equations::Slope>& slopes,
                             std::span<const Parameters::Values> parameters, Tick longest)
    : factors_(slopes.size()), own_rates_(slopes.size()) {
  const std::vector<std::uint32_t> systems = equations::systems_of(slopes);
  for (std::uint32_t first = 0; first < systems.size(); ++first) {
    std::vector<std::uint32_t> members;
    for (std::uint32_t row = first; row < systems.size(); ++row) {
      if (systems[row] == first) members.push_back(row);
    }
    // Constant terms multiply one more variable, which stays 1.
    members.push_back(equations::kAlone);
    const std::size_t size = members.size();
    std::vector<equations::NodeIndex> roots;
    std::vector<std::size_t> places;
    for (std::size_t row = 0; row + 1 < size; ++row) {
      for (const auto& [column, factor] : slopes[members[row]].plain) {
        roots.push_back(factor);
        places.push_back(row * size + (std::ranges::find(members, column) - members.begin()));
      }
    }
    if (roots.empty()) continue;
    std::vector<double> matrix(size * size);
    Scalars(step, roots, {parameters}).evaluate({0, 1}, 0, [&](std::size_t index, NeuronId, double value) {
      matrix[places[index]] = value;
    });
    solve(members, matrix, step.length, longest);
  }
}

void ExactSolution::solve(const std::vector<std::uint32_t>& members, const std::vector<double>& matrix,
                          double step, Tick longest) {
  const std::size_t size = members.size();
  std::vector<bool> filled(matrix.size());
  std::transform(matrix.begin(), matrix.end(), filled.begin(), [](double entry) { return entry != 0; });
  std::vector<double> once;
  Propagators(std::move(filled), size).append(matrix, step, once);
  std::vector<double> power(matrix.size());
  for (std::size_t row = 0; row < size; ++row) {
    const std::span its(&matrix[row * size], size);
    const bool stands_alone = std::cmp_equal(std::ranges::count(its, 0) + (its[row] != 0 ? 1 : 0), size);
    // Adding 1 would lose what a fast decay leaves.
    once[row * size + row] = stands_alone ? exp(its[row] * step) : once[row * size + row] + 1;
    power[row * size + row] = 1;
    if (row + 1 < size) own_rates_[members[row]] = its[row] * step;
  }
  std::vector<std::pair<std::size_t, std::vector<double>*>> tables;
  for (std::size_t at = 0; at < (size - 1) * size; ++at) {
    if (once[at] != power[at]) tables.emplace_back(at, &factors_[members[at / size]][members[at % size]]);
  }
  std::vector<double> next = power;
  for (Tick age = 0; age <= longest; ++age) {
    for (const auto& [at, table] : tables) {
      table->push_back(power[at]);
      next[at] = 0;
      for (std::size_t inner = 0; inner < size; ++inner)
        next[at] += once[at / size * size + inner] * power[inner * size + at % size];
    }
    power.swap(next);
  }
}

}  // namespace myelin::engine
