// A reset makes its tick the module's first again. It comes before that tick's samples and interventions.
#include "base/errors.h"
#include "engine/module_engine.h"
#include "engine/own/own_cells.h"
#include "model/cells.h"

namespace myelin::engine {
namespace {

std::vector<std::size_t> arrays_of(const std::string& variable, const CellGroup& group, CellState& state) {
  if (group.own) return group.own->arrays_of(group.own->index_of(variable));
  const bool is_adaptation = variable != "v";
  const auto index_of = [&](const float* array) -> std::size_t {
    return (array - state.array(0)) / (state.array(1) - state.array(0));
  };
  std::vector arrays = {index_of(is_adaptation ? state.adaptation() : state.v())};
  if (group.keeps_remainders) arrays.push_back(index_of(state.remainder(is_adaptation)));
  return arrays;
}

// A built-in cell keeps its countdown in place of its potential.
void end_refractory_periods(const CellGroup& group, CellState& state) {
  for (std::uint32_t slot = group.slots.first; slot < group.slots.last; ++slot) {
    if (!group.is_refractory(state, slot)) continue;
    state.v()[slot] = *group.terms[Term::kReset].at(slot);
    if (group.keeps_remainders) state.remainder(false)[slot] = 0;
  }
}

}  // namespace

void ModuleEngine::keep_beginning() {
  const NeuronRange slots = layout_.own_slots();
  for (std::size_t array = 0; array < state_.arrays(); ++array)
    first_cells_.emplace_back(state_.array(array) + slots.first, state_.array(array) + slots.last);
  last_samples_.resize(wiring_.sensors.size());
  first_learnt_.reserve(learnt_.bytes());
  learnt_.append_to(first_learnt_);
}

Tick ModuleEngine::resumption_of(const Sensor& sensor) const {
  const Tick reset_for = first_tick_ - model_.sensors.back().delay;
  return std::max(first_tick_, reset_for + sensor.delay);
}

bool ModuleEngine::resumes_rates() const {
  for (std::size_t index = 0; index < last_samples_.size(); ++index) {
    const Sensor& sensor = model_.sensors[wiring_.sensors[index]];
    if (sensor.kind == Sensor::Kind::kRate && !last_samples_[index].empty() &&
        opened_ == resumption_of(sensor))
      return true;
  }
  return false;
}

const Intake& ModuleEngine::follow_resets(const Intake& intake) {
  for (const Intervention& intervention : unpack_interventions(intake.samples.back())) {
    MYELIN_WELL_FORMED(intervention.reset && fault_in(intervention, model_).empty());
    reset(intervention.reset.value());
  }
  // Samples for the ticks before the one that the reset was for are still under way, as spikes are. After
  // those a sensor holds its last again, since a tick that repeats it brings no values.
  const Intake* heeded = &intake;
  for (std::size_t index = 0; index < wiring_.sensors.size(); ++index) {
    const Sensor& sensor = model_.sensors[wiring_.sensors[index]];
    const std::vector<float>& sample = intake.samples[index];
    if (sensor.holds() && !sample.empty()) last_samples_[index] = sample;
    const Tick resumption = resumption_of(sensor);
    if (sensor.takes_interventions() || opened_ > resumption) continue;
    if (std::exchange(heeded, &heeded_) == &intake) heeded_.samples = intake.samples;
    if (opened_ < resumption) heeded_.samples[index].clear();
    if (opened_ == resumption && sensor.holds()) heeded_.samples[index] = last_samples_[index];
  }
  return *heeded;
}

void ModuleEngine::reset(const Reset& reset) {
  first_tick_ = tick_;
  if (reset.kept.contains(Reset::kWeights)) {
    learning_.settle(tick_ * steps_, no_intake_);
  } else {
    learnt_.load(first_learnt_);
  }
  for (History& history : histories_)
    history.load(std::vector<std::vector<NeuronId>>(history.steps().size()));
  learning_.begin_anew(tick_ * steps_, learnt_);
  restore_inputs();
  reset_cells(reset);
  std::ranges::fill(stimuli_.held(), 0);
  source_sensors_.load(std::vector<float>(source_sensors_.held().size()));
  std::ranges::fill(readout_.rates(), 0);
  if (reset.seed) seeds_.reset = {tick_, *reset.seed};
  follow_seeds();
}

void ModuleEngine::reset_cells(const Reset& reset) {
  band_states_.join();
  for (std::uint32_t population = 0; population < groups_.size(); ++population) {
    const CellGroup& group = groups_[population];
    if (is_empty(group.slots)) continue;
    std::set<std::size_t> kept;
    for (const std::string& name : reset.kept) {
      if (has_variable(layout_.module().populations[population], name))
        std::ranges::copy(arrays_of(name, group, state_), std::inserter(kept, kept.end()));
    }
    for (std::size_t array = 0; array < state_.arrays(); ++array) {
      if (kept.contains(array)) continue;
      std::copy_n(&first_cells_[array][group.slots.first - layout_.own_slots().first], group.slots.size(),
                  state_.array(array) + group.slots.first);
    }
    if (!reset.kept.contains("v")) {
      interventions_.follow_rest(population);
    } else if (!group.own && !is_source(group.cell)) {
      end_refractory_periods(group, state_);
    }
  }
}

}  // namespace myelin::engine
