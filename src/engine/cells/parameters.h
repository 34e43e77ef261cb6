#pragma once

#include <set>
#include <string_view>

#include "model/model.h"

namespace myelin::engine {

// A population's parameters and initial values, drawn for each neuron and clipped to their bounds.
class Parameters {
 public:
  // One value for all neurons, or one for each.
  struct Values {
    std::vector<double> drawn;
    double operator[](std::size_t neuron) const { return drawn[drawn.size() == 1 ? 0 : neuron]; }
  };

  // Of those of its neurons that lie in `own`, counting from the first of them.
  Parameters(const Model& model, ModuleId module, std::uint32_t population,
             NeuronRange own = {0, UINT32_MAX});

  const Values& operator[](std::string_view name) const;
  std::vector<double>& edit(std::string_view name) { return values_.at(index_of(name)).drawn; }
  // Has nothing drawn if the model gives no initial value.
  Values initial(const std::string& variable) const;

 private:
  std::size_t index_of(std::string_view name) const;
  Values of_own(Values all) const;

  const Population& population_;
  NeuronRange own_;
  std::uint64_t seed_;
  ModuleId module_;
  std::uint32_t index_;
  std::vector<Values> values_;  // in the order of the cell's specification
};

// What has changed in a population's parameters, so that the work is in proportion.
struct ParameterChange {
  std::set<std::string> names;     // or all, if it is empty
  std::vector<NeuronRange> cells;  // by index among the own ones, likewise
};

}  // namespace myelin::engine
