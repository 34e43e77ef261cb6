#include "fork/model_edit.h"

#include <fmt/format.h>

#include <numeric>

#include "base/codec.h"
#include "base/hash.h"
#include "model/cells.h"

namespace myelin {
namespace {

using Origins = Kinship::Origins;

Digest hash_of(const auto&... values) { return hash(encode(std::tie(values...))); }

Origins by_name(const auto& former, const auto& edited) {
  std::map<std::string_view, std::uint32_t> indices;
  for (std::uint32_t index = 0; index < former.size(); ++index) indices[former[index].name] = index;
  Origins origins(edited.size());
  for (std::size_t index = 0; index < edited.size(); ++index) {
    if (const auto found = indices.find(edited[index].name); found != indices.end())
      origins[index] = found->second;
  }
  return origins;
}

// Gives those that have no origin yet the first of the rest that has their key.
void match(std::size_t count, const auto& former_key, const auto& key, Origins& origins) {
  std::vector<bool> taken(count);
  for (const auto origin : origins) {
    if (origin) taken[*origin] = true;
  }
  std::multimap<Digest, std::uint32_t> left;
  for (std::uint32_t index = 0; index < count; ++index) {
    if (!taken[index]) left.emplace(former_key(index), index);
  }
  for (std::uint32_t index = 0; index < origins.size(); ++index) {
    if (origins[index]) continue;
    if (const auto [first, last] = left.equal_range(key(index)); first != last)
      origins[index] = left.extract(first).mapped();
  }
}

// A new one draws by its own index, as in a run of the edited model, unless an old one does.
std::vector<std::uint32_t> draws_of(const Origins& origins, const Model& parent,
                                    std::vector<std::uint32_t> Carried::* kind) {
  std::vector<std::uint32_t> draws(origins.size());
  std::iota(draws.begin(), draws.end(), 0);
  std::set<std::uint32_t> taken;
  for (std::size_t index = 0; index < origins.size(); ++index) {
    if (const auto origin = origins[index]) taken.insert(draws[index] = parent.draws_of(kind, *origin));
  }
  std::uint32_t unused = draws.empty() ? 0 : std::max<std::size_t>(std::ranges::max(draws), draws.size()) + 1;
  for (std::size_t index = 0; index < origins.size(); ++index) {
    if (!origins[index] && taken.contains(draws[index])) draws[index] = unused++;
  }
  return draws;
}

void check_populations(const ModuleSpec& former, const ModuleSpec& module) {
  const auto shape = [](const Population& population) {
    return std::tuple(std::string_view(population.name), population.neurons.size(), population.cell);
  };
  if (former.steps == module.steps &&
      std::ranges::equal(former.populations, module.populations, {}, shape, shape))
    return;
  throw InputError(fmt::format(
      "module \"{}\" has {} than in the parent, so its state cannot be carried over: put new cells in a new "
      "module, or give this one another name to begin it afresh",
      module.name,
      former.steps == module.steps ? "other populations, sizes or kinds of cell" : "another step"));
}

Digest wiring_of(const Projection& projection) {
  const auto& [from, to, rule, count, probability, weight, min_delay, max_delay, list, seed, rows_apart,
               weight_seed, sigma, plasticity, normal_delay, receptors, convolution] = projection;
  return hash_of(rule, count, probability, weight, min_delay, max_delay, list, seed, weight_seed, sigma,
                 normal_delay, receptors, convolution);
}

std::string name_of(const Model& model, const Group& group) {
  const ModuleSpec& module = model.modules[group.module];
  if (group.ranges.size() > 1 && !group.scattered) return module.name;
  return module.name + '.' + population_of(module, group.ranges[0].first).name;
}

class Comparison {
 public:
  Comparison(const Model& parent, ModelEdit& edit)
      : parent_(parent),
        edit_(edit),
        model_(edit.model),
        kinship_(edit.kinship),
        carried_(model_.carried.value()) {}

  void take_modules() {
    kinship_.modules = by_name(parent_.modules, model_.modules);
    for (ModuleId id = 0; id < model_.modules.size(); ++id) {
      const ModuleSpec& module = model_.modules[id];
      const std::optional<ModuleId> origin = kinship_.modules[id];
      if (!origin) {
        carried_.afresh.push_back("module " + module.name);
        model_.parts.push_back({id, {0, module.size()}});
        kinship_.parts.emplace_back();
        continue;
      }
      check_populations(parent_.modules[*origin], module);
      note_new_variables(parent_.modules[*origin], module);
      for (const ModuleId part : parts_of(parent_, *origin)) {
        model_.parts.push_back({id, parent_.part(part).neurons});
        kinship_.parts.emplace_back(part);
      }
    }
    if (model_.parts.size() == model_.modules.size()) model_.parts.clear();
    carried_.module_draws = draws_of(kinship_.modules, parent_, &Carried::module_draws);
    carried_.states.resize(model_.modules.size());
  }

  void take_sensors() {
    // What interventions have done is part of the state.
    for (Sensor sensor : parent_.sensors) {
      const auto module = std::ranges::find(kinship_.modules, sensor.to.module);
      if (!sensor.takes_interventions() || (!sensor.takes_resets() && module == kinship_.modules.end()))
        continue;
      sensor.to.module = module - kinship_.modules.begin();
      declare_interventions(model_, std::move(sensor));
    }
    const auto shape = [](const Sensor& sensor, const Model& model) {
      return sensor.takes_interventions() ? 0
                                          : hash_of(sensor.kind, sensor.channels, key_of(sensor.to, model));
    };
    kinship_.sensors = same_by_name(&Model::sensors, "sensor", shape);
  }

  void take_outputs() {
    kinship_.actuators =
        same_by_name(&Model::actuators, "actuator", [](const Actuator& each, const Model& model) {
          return hash_of(each.channels, each.variable, key_of(each.from, model));
        });
    const auto key_in = [](const Model& model) {
      return [&model](std::uint32_t index) {
        Stimulus stimulus = model.stimuli[index];
        const Digest to = key_of(std::exchange(stimulus.to, {}), model);
        return hash_of(to, stimulus);
      };
    };
    Origins stimuli(model_.stimuli.size());
    match(parent_.stimuli.size(), key_in(parent_), key_in(model_), stimuli);
    carried_.stimulus_draws = draws_of(stimuli, parent_, &Carried::stimulus_draws);
  }

  void take_projections() {
    const auto wirings_of = [](const Model& model) {
      std::vector<Digest> wirings(model.projections.size());
      std::ranges::transform(model.projections, wirings.begin(), wiring_of);
      return wirings;
    };
    const std::vector<Digest> former = parent_.carried ? parent_.carried->wirings : wirings_of(parent_);
    if (carried_.wirings.empty()) carried_.wirings = wirings_of(model_);
    const auto key_in = [](const Model& model, const std::vector<Digest>& wirings, bool with_rule) {
      return [&model, &wirings, with_rule](std::uint32_t index) {
        const Projection& projection = model.projections[index];
        return hash_of(key_of(projection.from, model), key_of(projection.to, model), wirings[index],
                       with_rule ? rule_of(projection, model) : 0);
      };
    };
    kinship_.projections.resize(model_.projections.size());
    match(former.size(), key_in(parent_, former, true), key_in(model_, carried_.wirings, true),
          kinship_.projections);
    Origins origins = kinship_.projections;
    match(former.size(), key_in(parent_, former, false), key_in(model_, carried_.wirings, false), origins);
    carried_.projection_draws = draws_of(origins, parent_, &Carried::projection_draws);
    for (std::uint32_t index = 0; index < origins.size(); ++index) {
      const std::optional<std::uint32_t> origin = origins[index];
      if (!origin) {
        carried_.afresh.push_back(describe_projection(model_, index));
        continue;
      }
      Projection& projection = model_.projections[index];
      // The parent's may list the weights that an earlier edit has kept. A new rule has them in its state.
      if (kinship_.projections[index] || !projection.learns()) {
        Projection kept = parent_.projections[*origin];
        std::tie(kept.from, kept.to, kept.plasticity) =
            std::tie(projection.from, projection.to, projection.plasticity);
        projection = std::move(kept);
      }
      if (kinship_.projections[index]) continue;
      if (carried_.tick > 0) check_spikes_under_way(index, *origin);
      kinship_.with_other_rule[index] = *origin;
      if (projection.plasticity)
        carried_.afresh.push_back("the traces of " + describe_projection(model_, index));
    }
  }

 private:
  // For a projection with another rule.
  void check_spikes_under_way(std::uint32_t index, std::uint32_t origin) const {
    // Spikes that are past its least delay are in the former rule's state, which no other rule can read.
    if (model_.projections[index].min_delay < model_.projections[index].max_delay)
      throw InputError(fmt::format(
          "{} has several delays, so another rule would lose spikes that are under way on it: keep its "
          "rule, and freeze it with --set-projection if it is to stop learning",
          describe_projection(model_, index)));
    // If any edit at that tick gave it its rule, the parent's cells have the last step's input already.
    if (parent_.carried && parent_.carried->tick == carried_.tick && parent_.projections[origin].plasticity)
      throw InputError(fmt::format(
          "{} may have got a new rule at that very tick, so another could deliver some spikes twice: fork a "
          "tick later, or make all edits in one fork",
          describe_projection(model_, index)));
  }

  // These are the same in both models.
  static Digest key_of(const Group& group, const Model& model) {
    return hash_of(model.modules[group.module].name, group.ranges);
  }
  static Digest rule_of(const Projection& projection, const Model& model) {
    std::optional<Plasticity> rule = projection.plasticity;
    if (!rule || !rule->modulator) return hash_of(rule);
    Modulator& modulator = *rule->modulator;
    if (const auto index = std::exchange(modulator.sensor, std::nullopt)) {
      const Sensor& sensor = model.sensors[*index];
      return hash_of(rule, sensor.name, sensor.channels, key_of(sensor.to, model));
    }
    const Digest from = key_of(std::exchange(modulator.from, {}), model);
    return hash_of(rule, from);
  }

  template <class Spec>
  Origins same_by_name(std::vector<Spec> Model::* specs, const char* kind, const auto& shape) {
    Origins origins = by_name(parent_.*specs, model_.*specs);
    for (std::size_t index = 0; const Spec& spec : model_.*specs) {
      std::optional<std::uint32_t>& origin = origins[index++];
      if (origin && shape(spec, model_) != shape((parent_.*specs)[*origin], parent_)) origin.reset();
      if (!origin && shape(spec, model_) != 0)
        carried_.afresh.push_back(fmt::format("{} {}", kind, spec.name));
    }
    return origins;
  }

  void note_new_variables(const ModuleSpec& former, const ModuleSpec& module) {
    for (std::size_t index = 0; const Population& population : module.populations) {
      const CellSpec spec = spec_of(population);
      for (const std::string_view variable : spec.variables) {
        if (!has_variable(former.populations[index], variable))
          carried_.afresh.push_back(fmt::format("{} of {}.{}", variable, module.name, population.name));
      }
      ++index;
    }
  }

  const Model& parent_;
  ModelEdit& edit_;
  Model& model_;
  Kinship& kinship_;
  Carried& carried_;
};

// Of all that a model file says, but for where it runs.
Digest declared_by(const Model& model) {
  Digest modules = 0;
  for (const ModuleSpec& module : model.modules)
    modules = hash_of(modules, module.name, module.populations, module.steps);
  Digest projections = 0;
  model.projections.for_each([&](const Projection& one) { projections = hash_of(projections, one); });
  return hash_of(modules, projections, model.stimuli, model.sensors, model.actuators, model.probes);
}

}  // namespace

ModelEdit compare_models(const Model& parent, Model edited, Tick at, Tick counted_from) {
  edited.seed = parent.seed;
  edited.reseedings = parent.reseedings;
  edited.parts.clear();
  // One that comes from an earlier edit may list weights in place of the wiring that was declared.
  Carried carried{at, counted_from};
  if (edited.carried) carried.wirings = std::move(edited.carried->wirings);
  edited.carried = std::move(carried);
  ModelEdit edit{std::move(edited)};
  Comparison comparison(parent, edit);
  comparison.take_modules();
  comparison.take_sensors();
  comparison.take_outputs();
  comparison.take_projections();
  edit.changes_nothing =
      declared_by(edit.model) == declared_by(parent) && edit.model.carried.value().afresh.empty();
  try {
    check_parts(edit.model);
  } catch (const DecodeError&) {
    throw InputError(
        "a new actuator, or a new delay of under 1 ms, lies across the parts of a module. Fork the parent "
        "with "
        "--split off first");
  }
  return edit;
}

void declare_interventions(Model& model, Sensor sensor) {
  const auto rank = [](const Sensor& each) {
    return std::tuple(each.takes_interventions(), each.takes_resets(),
                      each.takes_resets() ? 0 : each.to.module);
  };
  const auto place =
      std::ranges::find_if(model.sensors, [&](const Sensor& each) { return rank(each) >= rank(sensor); });
  if (place != model.sensors.end() && rank(*place) == rank(sensor)) return;
  sensor.to = {sensor.takes_resets() ? 0 : sensor.to.module};
  const ModuleSpec& module = model.modules[sensor.to.module];
  for (const Population& population : module.populations) sensor.to.ranges.push_back(population.neurons);
  sensor.name = sensor.takes_resets() ? kResetsName : module.name + kInterventionsSuffix;
  model.sensors.insert(place, std::move(sensor));
}

std::string describe_projection(const Model& model, std::uint32_t index) {
  const Projection& projection = model.projections[index];
  return fmt::format("projection {} ({} to {})", index, name_of(model, projection.from),
                     name_of(model, projection.to));
}

}  // namespace myelin
