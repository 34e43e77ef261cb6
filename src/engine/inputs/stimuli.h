// What drives a module's neurons besides spikes: Poisson input, currents and sensors.
#pragma once

#include "engine/cells/cells.h"
#include "engine/inputs/timetable.h"
#include "engine/random/poisson.h"
#include "engine/random/random.h"
#include "model/wiring.h"

namespace myelin::engine {

// Whether its counts come from half words, which is another sample and pays only where they are much of the
// work.
bool draws_in_two_stages(const Stimulus& stimulus, std::uint32_t steps, std::uint32_t numerics);

class Stimuli {
 public:
  // Those that reach some slots of one population.
  struct Selection {
    Timetable noises;
    Timetable currents;
    std::vector<std::uint32_t> sensors;
    // Noises that move `v` so far in a step that rounding is nothing beside it. Their cells begin and end
    // such a step without a remainder. If those are the whole population, that array is not even read.
    Timetable strong_on_all;
    Timetable strong_on_some;
  };

  Stimuli(const Model& model, const ModuleWiring& wiring, ModuleId module, const SlotLayout& layout,
          std::uint32_t numerics = kNumericsVersion);

  Selection select(NeuronRange slots) const;

  void reseed(const NoiseSeeds& seeds) {
    for (Noise& noise : noises_) noise.key.reseed(seeds);
    for (const Current& current : currents_) {
      if (current.key) current.key->reseed(seeds);
    }
  }

  // One sample for each sensor, or an empty one.
  void hold(const std::vector<std::vector<float>>& samples);
  // The current of every channel of every sensor of currents. It is part of the module's state.
  std::vector<float>& held() { return held_; }
  const std::vector<float>& held() const { return held_; }

  // Adds the Poisson input that is taken in during `step`.
  void add_noise(const Selection& selection, Step step, NeuronRange slots, CellState& state) const;
  // The same input onto built-in cells, if it can be one addend to their excitation. `scratch` has room for a
  // band.
  std::optional<Addend> noise_as_addend(const Selection& selection, Step step, NeuronRange slots,
                                        std::uint16_t* scratch) const;
  // Those of the cells under `strong_on_some`.
  void clear_remainders(const Selection& selection, Step step, NeuronRange slots, CellState& state) const;
  // The whole current into each slot, given held() as it was in that step. `scratch` has room for a band.
  Column currents(const Selection& selection, Step step, std::span<const float> held, NeuronRange slots,
                  const Column& offsets, float* scratch) const;

 private:
  // A group's slots.
  struct Runs {
    struct Run {
      NeuronRange slots;
      NeuronId before;  // of the group's neurons
    };
    Runs(const Group& group, const SlotLayout& layout);
    // Calls visit(run) for their share of those slots.
    void for_each(NeuronRange slots, const auto& visit) const;

    std::vector<Run> runs;
  };
  struct Noise {
    const Stimulus& spec;
    Runs slots;
    NoiseKey key;
    PoissonTable table;
  };
  struct Current {
    const Stimulus& spec;
    Runs slots;
    std::unique_ptr<NoiseKey> key;  // of a noise current; plain ones can be very many
  };
  struct SensorInput {
    const Sensor& spec;
    std::size_t sample;  // which of a tick's
    Runs slots;
    std::uint32_t width;  // of a channel
    std::size_t first_held;
  };

  const SlotLayout& layout_;
  const std::uint32_t numerics_;
  std::uint32_t steps_;  // in a tick
  std::vector<Noise> noises_;
  std::vector<Current> currents_;
  std::vector<SensorInput> sensors_;
  std::vector<float> held_;
};

}  // namespace myelin::engine
