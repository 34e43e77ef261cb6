#include "engine/inputs/interventions.h"

#include "base/codec.h"
#include "base/hash.h"
#include "engine/own/own_cells.h"
#include "model/cells.h"

namespace myelin::engine {
namespace {

double value_at(const std::vector<double>& values, std::size_t index) {
  return values[values.size() == 1 ? 0 : index];
}

}  // namespace

Interventions::Interventions(const Model& model, const ModuleWiring& wiring, const Part& part,
                             Targets targets, std::uint32_t numerics)
    : model_(model),
      part_(part),
      populations_(model.modules[part.module].populations),
      targets_(targets),
      numerics_(numerics) {
  const auto sensor = std::ranges::find_if(
      wiring.sensors, [&](std::uint32_t index) { return model.sensors[index].intervenes_in(part.module); });
  if (sensor == wiring.sensors.end()) return;
  sample_ = sensor - wiring.sensors.begin();
  // Now, since drawing them takes many ticks.
  parameters_.resize(populations_.size());
  for (std::uint32_t population = 0; population < populations_.size(); ++population) {
    if (!is_empty(own(population)))
      parameters_[population].emplace(model, part.module, population, part.neurons);
  }
}

NeuronRange Interventions::own(std::uint32_t population) const {
  return overlap(populations_[population].neurons, part_.neurons);
}

bool Interventions::fits_as_course(const Intervention& first) const {
  return sample_ && first.kind == Intervention::Kind::kSet && first.group.module == part_.module &&
         !first.course.empty() && fault_in(first, model_).empty();
}

void Interventions::take(const std::vector<std::vector<float>>& samples) {
  if (!sample_) return;
  taken_ = unpack_interventions(samples[*sample_]);
  for (const Intervention& intervention : taken_)
    MYELIN_WELL_FORMED(!intervention.reset && intervention.group.module == part_.module &&
                       fault_in(intervention, model_).empty());
}

void Interventions::carry_out(Tick tick, std::uint32_t step) {
  const Step present = tick * model_.modules[part_.module].steps + step;
  apply_waiting_resets();
  follow_courses(present);
  for (const Intervention& intervention : taken_) {
    if (intervention.step != step) continue;
    digest_.reset();
    if (intervention.change) {
      targets_.projections.apply(*intervention.change, present);
      continue;
    }
    if (intervention.kind == Intervention::Kind::kSet) {
      set(intervention);
      if (!intervention.course.empty()) state_.courses.emplace_back(present, intervention);
      continue;
    }
    state_.silent_until.resize(part_.neurons.size());
    const Tick until = intervention.duration ? tick + *intervention.duration : INT64_MAX;
    const Group silenced = clipped(intervention.group, part_.neurons);
    for (const NeuronRange& range : silenced.ranges) {
      for (Tick& end :
           std::span(state_.silent_until).subspan(range.first - part_.neurons.first, range.size()))
        end = until == tick ? 0 : std::max(end, until);
    }
  }
}

void Interventions::follow_courses(Step step) {
  for (const auto& [began, first] : state_.courses) {
    const auto due = std::ranges::lower_bound(first.course, step - began, {},
                                              [](const auto& each) -> Step { return each.first; });
    if (due != first.course.end() && due->first == step - began)
      set({.group = first.group, .values = due->second});
  }
  const auto is_over = [&](const auto& each) { return each.first + each.second.course.back().first <= step; };
  if (std::erase_if(state_.courses, is_over) > 0) digest_.reset();
}

void Interventions::follow_rest(std::uint32_t population) {
  const CellGroup& group = targets_.groups[population];
  const auto changed = state_.populations.find(population);
  if (group.own || changed == state_.populations.end() || !changed->second.parameters.contains("v_rest"))
    return;
  const Parameters first(model_, part_.module, population, part_.neurons);
  const Parameters::Values& before = first["v_rest"];
  const Parameters::Values& now = (*parameters_[population])["v_rest"];
  for (NeuronId index = 0; index < group.slots.size(); ++index)
    group.shift_potential(targets_.state, group.slots.first + index, before[index] - now[index]);
}

void Interventions::silence(Tick tick, std::vector<NeuronId>& fired) const {
  if (state_.silent_until.empty()) return;
  std::erase_if(fired,
                [&](NeuronId neuron) { return tick < state_.silent_until[neuron - part_.neurons.first]; });
}

void Interventions::set(const Intervention& set) {
  std::map<std::uint32_t, std::vector<Run>> by_population;
  for (std::size_t index = 0; const NeuronRange& range : set.group.ranges) {
    const NeuronRange neurons = overlap(range, part_.neurons);
    const std::uint32_t population =
        &population_of(model_.modules[part_.module], range.first) - populations_.data();
    if (!is_empty(neurons))
      by_population[population].push_back({neurons, index + (neurons.first - range.first)});
    index += range.size();
  }
  for (const auto& [population, runs] : by_population) {
    if (!set.spike_ticks.empty()) set_spikes(set, population, runs);
    set_parameters(set, population, runs);
    set_variables(set, population, runs);
  }
  apply_waiting_resets();  // setting `v` ends a refractory period
}

void Interventions::set_parameters(const Intervention& set, std::uint32_t population,
                                   std::span<const Run> runs) {
  const NeuronRange neurons = own(population);
  const CellGroup& group = targets_.groups[population];
  for (const auto& [name, given] : set.values) {
    if (has_variable(populations_[population], name)) continue;
    const Parameters::Values& before = (*parameters_[population])[name];
    const bool waits =
        name == "v_reset" && spec_of(group.cell).membrane == MembraneKind::kCurrent && numerics_ > 1;
    // Potentials are kept above rest, and must stay where they are.
    const bool shifts = name == "v_rest" && !group.own;
    NewValues changed;
    for (const Run& run : runs) {
      for (NeuronId step = 0; step < run.neurons.size(); ++step) {
        const NeuronId index = run.neurons.first - neurons.first + step;
        const double value = value_at(given, run.index + step);
        if (waits && group.is_refractory(targets_.state, group.slots.first + index)) {
          state_.waiting_resets[population][index] = value;
          continue;
        }
        if (shifts && value != before[index])
          group.shift_potential(targets_.state, group.slots.first + index, before[index] - value);
        changed.emplace_back(index, value);
      }
    }
    replace(population, name, changed);
  }
}

void Interventions::replace(std::uint32_t population, const std::string& name, const NewValues& changed) {
  std::vector<double>& values = parameters_[population]->edit(name);
  std::vector<double>& saved = state_.populations[population].parameters[name];
  values.resize(own(population).size(), values.front());
  ParameterChange change{{name}};
  for (const auto& [index, value] : changed) {
    values[index] = value;
    if (saved.size() == values.size()) saved[index] = value;
    if (change.cells.empty() || change.cells.back().last != index) change.cells.push_back({index, index});
    ++change.cells.back().last;
  }
  // Cells that share their parameters are advanced faster.
  if ((changed.empty() || changed.back().second == values.back()) &&
      std::ranges::adjacent_find(values, std::not_equal_to()) == values.end()) {
    values.resize(1);
    change.cells.clear();
  }
  if (saved.size() != values.size() || values.size() == 1) saved = values;
  digest_.reset();
  retune(population, change);
}

void Interventions::apply_waiting_resets() {
  for (auto& [population, resets] : state_.waiting_resets) {
    const CellGroup& group = targets_.groups[population];
    const auto is_due = [&](const auto& reset) {
      return !group.is_refractory(targets_.state, group.slots.first + reset.first);
    };
    NewValues due;
    std::ranges::copy_if(resets, std::back_inserter(due), is_due);
    if (due.empty()) continue;
    std::erase_if(resets, is_due);
    replace(population, "v_reset", due);
  }
  std::erase_if(state_.waiting_resets, [](const auto& waiting) { return waiting.second.empty(); });
}

void Interventions::set_variables(const Intervention& set, std::uint32_t population,
                                  std::span<const Run> runs) {
  const CellGroup& group = targets_.groups[population];
  for (const auto& [name, given] : set.values) {
    if (!has_variable(populations_[population], name)) continue;
    const bool from_rest = name == "v" && group.cell != Cell::kIzhikevich && !group.own;
    const Parameters::Values rest =
        from_rest ? (*parameters_[population])["v_rest"] : Parameters::Values{{0}};
    const std::uint32_t own_index = group.own ? group.own->index_of(name) : 0;
    const auto store = [&, is_potential = name == "v"](std::uint32_t slot, double value) {
      if (group.own) return group.own->set(own_index, slot, value, targets_.state);
      (is_potential ? targets_.state.v() : targets_.state.adaptation())[slot] = static_cast<float>(value);
      if (group.keeps_remainders) targets_.state.remainder(!is_potential)[slot] = 0;
    };
    for (const Run& run : runs) {
      for (NeuronId step = 0; step < run.neurons.size(); ++step) {
        const NeuronId index = run.neurons.first - group.first_neuron + step;
        store(group.slots.first + index, value_at(given, run.index + step) - rest[index]);
      }
    }
  }
}

void Interventions::set_spikes(const Intervention& set, std::uint32_t population, std::span<const Run> runs) {
  Sources::Spikes spikes = targets_.sources.spikes(population);
  std::erase_if(spikes, [&](const auto& spike) {
    const auto run = std::ranges::partition_point(
        runs, [&](const Run& each) { return each.neurons.last <= spike.second; });
    return run != runs.end() && run->neurons.first <= spike.second;
  });
  for (const Run& run : runs) {
    for (NeuronId step = 0; step < run.neurons.size(); ++step) {
      for (const Tick tick : set.spike_ticks[run.index + step])
        spikes.emplace_back(tick, run.neurons.first + step);
    }
  }
  std::ranges::sort(spikes);
  spikes.erase(std::ranges::unique(spikes).begin(), spikes.end());
  state_.populations[population].spikes = spikes;
  targets_.sources.set_spikes(population, std::move(spikes));
}

void Interventions::retune(std::uint32_t population, const ParameterChange& change) {
  if (is_source(populations_[population].cell)) {
    targets_.sources.tune(population, *parameters_[population], change);
  } else {
    retune_cells(*parameters_[population], change, targets_.groups[population]);
  }
}

Bytes Interventions::save() const {
  if (const Bytes projections = targets_.projections.save(); !projections.empty()) {
    const auto fields = std::tie(state_.populations, state_.silent_until, state_.waiting_resets, projections);
    return state_.courses.empty() ? encode(fields) : encode(std::tuple_cat(fields, std::tie(state_.courses)));
  }
  return state_.populations.empty() && state_.silent_until.empty() && state_.courses.empty() ? Bytes()
                                                                                             : encode(state_);
}

void Interventions::load(ByteView saved, Step step) {
  State state = saved.empty() ? State() : decode<State>(saved);
  targets_.projections.load(std::exchange(state.projections, {}), step);
  MYELIN_WELL_FORMED(state.silent_until.empty() || state.silent_until.size() == part_.neurons.size());
  for (const auto& [population, resets] : state.waiting_resets) {
    MYELIN_WELL_FORMED(population < populations_.size() &&
                       spec_of(populations_[population].cell).membrane == MembraneKind::kCurrent);
    MYELIN_WELL_FORMED(!resets.empty() && resets.rbegin()->first < own(population).size() && sample_);
  }
  for (const auto& [began, first] : state.courses)
    MYELIN_WELL_FORMED(began >= 0 && began < step && fits_as_course(first));
  std::map<std::uint32_t, Changes> differing = std::exchange(state_, state).populations;
  digest_.reset();
  differing.merge(state.populations);
  for (const auto& [population, unused] : differing) {
    MYELIN_WELL_FORMED(population < parameters_.size() && parameters_[population]);
    const Population& spec = populations_[population];
    const auto found = state_.populations.find(population);
    const Changes changes = found == state_.populations.end() ? Changes() : found->second;
    if (spec.cell == Cell::kArraySource) {
      MYELIN_WELL_FORMED(!changes.spikes || std::ranges::is_sorted(*changes.spikes));
      targets_.sources.set_spikes(population, changes.spikes.value_or(Sources::spikes_of(spec)));
      continue;
    }
    parameters_[population].emplace(model_, part_.module, population, part_.neurons);
    for (const auto& [name, values] : changes.parameters) {
      MYELIN_WELL_FORMED(spec.params.contains(name) &&
                         (values.size() == 1 || values.size() == own(population).size()));
      parameters_[population]->edit(name) = values;
    }
    retune(population, {});
  }
}

void Interventions::take_over(const Interventions& former, const Kinship::Origins& projections, Step step) {
  State state = former.state_;
  const auto is_edited = [&](std::uint32_t population, const std::string& name) {
    const auto declared = [&](const Population& spec) {
      const auto listed = spec.listed.find(name);
      return encode(std::tuple(spec.params.at(name),
                               listed == spec.listed.end() ? std::vector<double>() : listed->second));
    };
    const Population& spec = populations_[population];
    return !spec.params.contains(name) || declared(spec) != declared(former.populations_[population]);
  };
  for (auto& [index, changes] : state.populations) {
    const std::uint32_t population = index;
    std::erase_if(changes.parameters, [&](const auto& each) { return is_edited(population, each.first); });
    if (populations_[population].spike_ticks != former.populations_[population].spike_ticks)
      changes.spikes.reset();
  }
  std::erase_if(state.waiting_resets, [&](const auto& each) { return is_edited(each.first, "v_reset"); });
  for (auto& [began, first] : state.courses) first.group.module = part_.module;
  std::erase_if(state.courses, [&](const auto& each) { return !fits_as_course(each.second); });
  state.projections = former.targets_.projections.save_for(projections);
  load(encode(state), step);
}

Digest Interventions::digest(Digest before) const {
  if (!sample_) return before;
  if (!digest_) digest_ = hash(save());
  return hash(bytes_of(std::vector{*digest_}), before);
}

}  // namespace myelin::engine
