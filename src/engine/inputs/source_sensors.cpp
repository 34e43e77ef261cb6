#include "engine/inputs/source_sensors.h"

#include "base/errors.h"
#include "engine/cells/slot_layout.h"
#include "model/limits.h"

namespace myelin::engine {

SourceSensors::SourceSensors(const Model& model, const ModuleWiring& wiring, const Part& part,
                             Sources& sources)
    : sources_(sources) {
  const ModuleSpec& module = model.modules[part.module];
  for (std::size_t sample = 0; sample < wiring.sensors.size(); ++sample) {
    const Sensor& sensor = model.sensors[wiring.sensors[sample]];
    const bool of_rates = sensor.kind == Sensor::Kind::kRate;
    if (!of_rates && sensor.kind != Sensor::Kind::kSpikes) continue;
    Input input{sensor, sample, sensor.to.size() / sensor.channels, {}, held_.size()};
    for (NeuronId index = 0; const NeuronRange& range : sensor.to.ranges) {
      const NeuronRange own = overlap(range, part.neurons);
      const std::uint32_t population = &population_of(module, range.first) - module.populations.data();
      if (!is_empty(own)) input.stretches.push_back({population, own, index + (own.first - range.first)});
      index += range.size();
    }
    if (of_rates) held_.resize(held_.size() + sensor.channels);
    (of_rates ? of_rates_ : of_spikes_).push_back(std::move(input));
  }
  add_rates();
}

void SourceSensors::take(const std::vector<std::vector<float>>& samples) {
  bool new_rates = false;
  for (const Input& input : of_rates_) {
    const std::vector<float>& sample = samples[input.sample];
    MYELIN_CHECK(sample.empty() || sample.size() == input.spec.channels);
    std::ranges::transform(sample, held_.data() + input.first_held, [gain = input.spec.gain](float value) {
      return static_cast<float>(std::clamp(value * gain, limits::kAmplitude.least, limits::kAmplitude.most));
    });
    new_rates |= !sample.empty();
  }
  if (new_rates) add_rates();
  if (!of_spikes_.empty()) sources_.forget_events();
  for (const Input& input : of_spikes_) fire(input, samples[input.sample]);
}

void SourceSensors::load(std::vector<float> held) {
  MYELIN_WELL_FORMED(held.size() == held_.size());
  held_ = std::move(held);
  add_rates();
}

void SourceSensors::add_rates() {
  std::map<std::uint32_t, std::span<float>> added;  // by population
  for (const Input& input : of_rates_) {
    for (const Stretch& stretch : input.stretches) {
      const auto [rates, is_first] =
          added.emplace(stretch.population, sources_.added_rates(stretch.population));
      if (is_first) std::ranges::fill(rates->second, 0);
      float* rate = &rates->second[stretch.neurons.first - sources_.own(stretch.population).first];
      const float* channel = &held_[input.first_held + stretch.index / input.width];
      for (NeuronId left = stretch.neurons.size(), place = stretch.index % input.width; left > 0; --left) {
        *rate++ += *channel;
        if (++place < input.width) continue;
        place = 0;
        ++channel;
      }
    }
  }
  for (const auto& [population, rates] : added) sources_.follow_rates(population);
}

void SourceSensors::fire(const Input& input, const std::vector<float>& channels) {
  for (const float channel : channels) MYELIN_WELL_FORMED(channel >= 0 && channel < input.spec.channels);
  for (const Stretch& stretch : input.stretches) {
    const NeuronRange indices{stretch.index, stretch.index + stretch.neurons.size()};
    const NeuronId origin = stretch.neurons.first - sources_.own(stretch.population).first - stretch.index;
    const std::span<std::uint64_t> bits = sources_.events(stretch.population);
    for (const float channel : channels) {
      const NeuronId first = static_cast<NeuronId>(channel) * input.width;
      const NeuronRange fired = overlap(indices, {first, first + input.width});
      for (NeuronId index = fired.first; index < fired.last; ++index)
        bits[(origin + index) / 64] |= std::uint64_t{1} << (origin + index) % 64;
    }
  }
}

}  // namespace myelin::engine
