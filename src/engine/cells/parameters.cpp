#include "engine/cells/parameters.h"

#include <algorithm>

#include "base/hash.h"
#include "engine/cells/slot_layout.h"
#include "engine/random/random.h"
#include "model/cells.h"

namespace myelin::engine {
namespace {

std::uint32_t number_of(std::string_view name) {
  return hash({reinterpret_cast<const std::uint8_t*>(name.data()), name.size()});
}

Parameters::Values draw(const Distribution& distribution, const Key& key, NeuronId neurons,
                        limits::Bounds bounds) {
  std::vector<double> values =
      draw_values(distribution, key, distribution.kind == Distribution::Kind::kConstant ? 1 : neurons);
  for (double& value : values) {
    if (distribution.a != limits::kInfinity) value = std::clamp(value, bounds.least, bounds.most);
  }
  return {std::move(values)};
}

}  // namespace

Parameters::Parameters(const Model& model, ModuleId module, std::uint32_t population, NeuronRange own)
    : population_(model.modules[module].populations[population]),
      own_(overlap(own, population_.neurons)),
      seed_(model.seed),
      module_(model.draws_of(&Carried::module_draws, module)),
      index_(population) {
  for (const Parameter& parameter : spec_of(population_).params) {
    if (const auto listed = population_.listed.find(std::string(parameter.name));
        listed != population_.listed.end()) {
      values_.push_back(of_own({listed->second}));
      continue;
    }
    const Key key(seed_, Purpose::kParameter, module_, population, number_of(parameter.name));
    values_.push_back(of_own(draw(population_.params.at(std::string(parameter.name)), key,
                                  population_.neurons.size(), parameter.bounds)));
  }
}

Parameters::Values Parameters::of_own(Values all) const {
  if (all.drawn.size() == 1 || all.drawn.size() == own_.size()) return all;
  const auto first = all.drawn.begin() + (own_.first - population_.neurons.first);
  return {{first, first + own_.size()}};
}

std::size_t Parameters::index_of(std::string_view name) const {
  if (const auto& own = population_.own)
    return std::ranges::find(own->parameters, name) - own->parameters.begin();
  const std::vector<Parameter>& specified = spec_of(population_.cell).params;
  return std::ranges::find(specified, name, &Parameter::name) - specified.begin();
}

const Parameters::Values& Parameters::operator[](std::string_view name) const {
  return values_.at(index_of(name));
}

Parameters::Values Parameters::initial(const std::string& variable) const {
  const auto given = population_.initial.find(variable);
  if (given == population_.initial.end()) return {};
  if (population_.listed.contains(variable)) return of_own({population_.listed.at(variable)});
  const Key key(seed_, Purpose::kInitial, module_, index_, number_of(variable));
  return of_own(draw(given->second, key, population_.neurons.size(), limits::kVoltage));
}

}  // namespace myelin::engine
