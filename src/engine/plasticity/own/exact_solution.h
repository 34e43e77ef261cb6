// What becomes of a rule's variables in any number of ticks without a spike, as tables by that number.
#pragma once

#include "engine/own/scalars.h"
#include "model/equations/synapse_system.h"

namespace myelin::engine {

class ExactSolution {
 public:
  // `slopes` are in the graph of `step`. No stretch is longer than `longest` ticks.
  ExactSolution(const equations::StepGraph& step, const std::vector<equations::Slope>& slopes,
                std::span<const Parameters::Values> parameters, Tick longest);

  // Leaving M aside, a variable becomes the sum of these factors times the others' earlier values, and that
  // of kAlone. Without a table for itself, it keeps its own value too.
  const std::map<std::uint32_t, std::vector<double>>& factors_of(std::uint32_t variable) const {
    return factors_[variable];
  }
  // How fast a variable would grow if no other acted on it, by the tick.
  double own_rate(std::uint32_t variable) const { return own_rates_[variable]; }

 private:
  void solve(const std::vector<std::uint32_t>& members, const std::vector<double>& matrix, double step,
             Tick longest);

  std::vector<std::map<std::uint32_t, std::vector<double>>> factors_;
  std::vector<double> own_rates_;
};

}  // namespace myelin::engine
