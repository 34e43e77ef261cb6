#include "engine/inputs/stimuli.h"

#include <cmath>
#include <cstring>
#include <numbers>
#include <utility>

#include "base/errors.h"
#include "engine/cells/cell_kernels.h"
#include "engine/random/noise_kernels.h"
#include "model/cells.h"
#include "model/limits.h"

namespace myelin::engine {
namespace {

template <class Input>
std::vector<std::uint32_t> reaching(const std::vector<Input>& inputs, NeuronRange slots) {
  std::vector<std::uint32_t> indices;
  for (std::uint32_t index = 0; index < inputs.size(); ++index) {
    bool reaches = false;
    inputs[index].slots.for_each(slots, [&](const auto& /*run*/) { reaches = true; });
    if (reaches) indices.push_back(index);
  }
  return indices;
}

template <class Input>
Timetable timetable(const std::vector<Input>& inputs, NeuronRange slots) {
  std::vector<Timetable::Entry> entries;
  for (const std::uint32_t index : reaching(inputs, slots)) entries.push_back({&inputs[index].spec, index});
  return Timetable(std::move(entries));
}

// How far excitatory Poisson input moves `v` in a step, in mV and on average. 0 for cells that adapt, whose
// second variable needs its remainder all the same.
double rise_in_step(const Stimulus& stimulus, const Population& population, std::uint32_t steps) {
  if (population.own) return 0;
  const CellSpec& cell = spec_of(population.cell);
  if (cell.membrane != MembraneKind::kCurrent && cell.membrane != MembraneKind::kConductance) return 0;
  const auto mean = [&](const char* name) { return population.params.at(name).mean(); };
  double rise = stimulus.rate / 1000 / steps * std::max(stimulus.amplitude, 0.0);
  if (cell.synapse != SynapseKind::kDelta) rise *= mean("tau_syn_E") / mean("cm");
  if (cell.synapse == SynapseKind::kAlpha) rise *= std::numbers::e;
  return cell.has_conductances() ? rise * (mean("e_rev_E") - mean("v_rest")) : rise;
}

}  // namespace

Stimuli::Runs::Runs(const Group& group, const SlotLayout& layout) {
  for (NeuronId before = 0; const NeuronRange& neurons : group.ranges) {
    const NeuronRange slots = layout.slots_of({.ranges = {neurons}});
    // In a cost trial, several ranges may have the same stand-ins.
    if (runs.empty() || slots.first > runs.back().slots.last) runs.push_back({slots, before});
    runs.back().slots.last = slots.last;
    before += neurons.size();
  }
}

void Stimuli::Runs::for_each(NeuronRange slots, const auto& visit) const {
  auto run =
      std::ranges::partition_point(runs, [&](const Run& each) { return each.slots.last <= slots.first; });
  for (; run != runs.end() && run->slots.first < slots.last; ++run) {
    const NeuronRange some = overlap(run->slots, slots);
    if (!is_empty(some)) visit(Run{some, run->before + (some.first - run->slots.first)});
  }
}

bool draws_in_two_stages(const Stimulus& stimulus, std::uint32_t steps, std::uint32_t numerics) {
  constexpr NeuronId kManyCells = 4096;
  constexpr double kMostRate = 6000;  // beyond which the first stage leaves too many undecided
  return steps > 1 || (numerics >= 4 && stimulus.to.size() >= kManyCells && stimulus.rate <= kMostRate);
}

Stimuli::Stimuli(const Model& model, const ModuleWiring& wiring, ModuleId module, const SlotLayout& layout,
                 std::uint32_t numerics)
    : layout_(layout), numerics_(numerics), steps_(model.modules[module].steps) {
  for (std::uint32_t index = 0; index < model.stimuli.size(); ++index) {
    const Stimulus& stimulus = model.stimuli[index];
    if (stimulus.to.module != module) continue;
    const Runs slots(stimulus.to, layout);
    if (stimulus.kind == Stimulus::Kind::kCurrent) {
      currents_.push_back({stimulus, slots});
      if (stimulus.sd > 0)
        currents_.back().key = std::make_unique<NoiseKey>(model, Purpose::kStimulus, index);
    } else if (stimulus.rate > 0) {
      noises_.push_back(
          {stimulus, slots, NoiseKey(model, Purpose::kStimulus, index),
           PoissonTable(stimulus.rate / 1000 / steps_, draws_in_two_stages(stimulus, steps_, numerics))});
    }
  }
  for (std::size_t sample = 0; sample < wiring.sensors.size(); ++sample) {
    const Sensor& sensor = model.sensors[wiring.sensors[sample]];
    if (sensor.kind != Sensor::Kind::kCurrent) continue;
    sensors_.push_back(
        {sensor, sample, Runs(sensor.to, layout), sensor.to.size() / sensor.channels, held_.size()});
    held_.resize(held_.size() + sensor.channels);
  }
}

Stimuli::Selection Stimuli::select(NeuronRange slots) const {
  constexpr double kStrongRise = 0.01;  // 10,000 times what a step rounds off within 32 mV of rest
  std::vector<Timetable::Entry> on_all;
  std::vector<Timetable::Entry> on_some;
  for (const std::uint32_t index : reaching(noises_, slots)) {
    const Noise& noise = noises_[index];
    const std::size_t population = layout_.population_at(slots.first);
    const NeuronRange whole = layout_.slots_of_population(population);
    std::uint32_t covered = 0;
    noise.slots.for_each(whole, [&](Runs::Run run) { covered += run.slots.size(); });
    if (numerics_ >= 4 && steps_ > 1 &&
        rise_in_step(noise.spec, layout_.module().populations[population], steps_) >= kStrongRise)
      (covered == whole.size() ? on_all : on_some).push_back({&noise.spec, index});
  }
  return {timetable(noises_, slots), timetable(currents_, slots), reaching(sensors_, slots),
          Timetable(std::move(on_all)), Timetable(std::move(on_some))};
}

void Stimuli::clear_remainders(const Selection& selection, Step step, NeuronRange slots,
                               CellState& state) const {
  for (const std::uint32_t index : selection.strong_on_some.on(step)) {
    noises_[index].slots.for_each(slots, [&](Runs::Run run) {
      std::fill_n(state.remainder(false) + run.slots.first, run.slots.size(), 0);
    });
  }
}

void Stimuli::hold(const std::vector<std::vector<float>>& samples) {
  for (const SensorInput& sensor : sensors_) {
    const std::vector<float>& sample = samples[sensor.sample];
    MYELIN_CHECK(sample.empty() || sample.size() == sensor.spec.channels);
    // Any finite sample is accepted, and none may leave a neuron with a state that is not finite.
    std::ranges::transform(sample, held_.data() + sensor.first_held, [&](float value) {
      return static_cast<float>(
          std::clamp(value * sensor.spec.gain, limits::kAmplitude.least, limits::kAmplitude.most));
    });
  }
}

void Stimuli::add_noise(const Selection& selection, Step step, NeuronRange slots, CellState& state) const {
  for (const std::uint32_t index : selection.noises.on(step)) {
    const Noise& noise = noises_[index];
    const auto size = static_cast<float>(std::abs(noise.spec.amplitude));
    const NoiseKey::Draws draws = noise.key.at(step, steps_);
    const auto add = [&](NeuronRange some, std::span<const Inlet> inlets) {
      for (const auto [inputs, factor] : inlets)
        add_poisson(noise.table, draws.key, draws.counter, some, size * factor, inputs);
    };
    noise.slots.for_each(slots, [&](Runs::Run run) {
      state.for_each_inlet(noise.spec.receptors, noise.spec.amplitude < 0, run.slots, add);
    });
  }
}

std::optional<Addend> Stimuli::noise_as_addend(const Selection& selection, Step step, NeuronRange slots,
                                               std::uint16_t* scratch) const {
  const std::span<const std::uint32_t> on = selection.noises.on(step);
  if (on.empty()) return Addend{};
  const Noise& noise = noises_[on.front()];
  if (on.size() > 1 || !noise.table.coarse || noise.spec.amplitude < 0 ||
      overlap(slots, noise.slots.runs.front().slots).size() != slots.size() || noise.slots.runs.size() > 1)
    return std::nullopt;
  const std::uint32_t origin = round_down(slots.first, kLanes);
  const auto [key, counter] = noise.key.at(step, steps_);
  count_poisson(noise.table, key, counter, {origin, slots.last}, scratch);
  return Addend{scratch, origin, static_cast<float>(std::abs(noise.spec.amplitude))};
}

Column Stimuli::currents(const Selection& selection, Step step, std::span<const float> held,
                         NeuronRange slots, const Column& offsets, float* scratch) const {
  const std::span<const std::uint32_t> on = selection.currents.on(step);
  if (selection.sensors.empty() && on.empty()) return offsets;
  const std::uint32_t origin = round_down(slots.first, kLanes);
  for (std::uint32_t slot = origin; slot < slots.last; slot += kLanes) {
    std::memcpy(scratch + (slot - origin), offsets.at(slot), kLanes * sizeof(float));
  }
  for (const std::uint32_t index : on) {
    const Current& current = currents_[index];
    current.slots.for_each(slots, [&](Runs::Run run) {
      add_current(run.slots, static_cast<float>(current.spec.amplitude), scratch, origin);
      if (!current.key) return;
      // Drawing it again in each step leaves nothing to save.
      const auto [key, counter] = current.key->at(current.spec.start_of_interval(step), steps_);
      add_normal(key, counter, run.slots, current.spec.sd, scratch, origin);
    });
  }
  for (const std::uint32_t index : selection.sensors) {
    const SensorInput& sensor = sensors_[index];
    sensor.slots.for_each(slots, [&](Runs::Run run) {
      std::uint32_t channel = run.before / sensor.width;
      std::uint32_t last = run.slots.first + (sensor.width - run.before % sensor.width);
      for (std::uint32_t first = run.slots.first; first < run.slots.last;
           first = std::exchange(last, last + sensor.width))
        add_current({first, std::min(last, run.slots.last)}, held[sensor.first_held + channel++], scratch,
                    origin);
    });
  }
  return {scratch, origin, UINT32_MAX};
}

}  // namespace myelin::engine
