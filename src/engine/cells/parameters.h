#pragma once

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
  void replace(std::string_view name, std::vector<double> values) {
    values_.at(index_of(name)) = {std::move(values)};
  }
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

}  // namespace myelin::engine
