// What interventions have changed in a module: parameters, sources' ticks and lesions. It is part of its
// state.
#pragma once

#include <set>

#include "engine/carried_state.h"
#include "engine/cells/cells.h"
#include "engine/inputs/projection_changes.h"
#include "engine/inputs/sources.h"
#include "model/intervention.h"
#include "model/wiring.h"

namespace myelin::engine {

class Interventions {
 public:
  // What they act on.
  struct Targets {
    std::vector<CellGroup>& groups;  // by population
    CellState& state;
    Sources& sources;
    ProjectionChanges& projections;
  };

  Interventions(const Model& model, const ModuleWiring& wiring, const Part& part, Targets targets,
                std::uint32_t numerics);

  // Takes those among a tick's samples.
  void take(const std::vector<std::vector<float>>& samples);
  // Then this before each of its steps, which count from 0.
  void carry_out(Tick tick, std::uint32_t step);
  bool acts_on(const std::vector<std::vector<float>>& samples) const {
    return sample_ &&
           (!samples[*sample_].empty() || !state_.waiting_resets.empty() || !state_.courses.empty());
  }
  // Whether carry_out() has nothing to do in any step of the tick.
  bool are_idle() const {
    return taken_.empty() && state_.courses.empty() &&
           std::ranges::all_of(state_.waiting_resets, [](const auto& some) { return some.second.empty(); });
  }
  // For a population whose potentials have been put back, which count from the model's v_rest.
  void follow_rest(std::uint32_t population);
  // Takes the spikes of silenced neurons out.
  void silence(Tick tick, std::vector<NeuronId>& fired) const;

  // Empty until something has changed.
  Bytes save() const;
  // Throws DecodeError.
  void load(ByteView saved, Step step);
  Digest digest(Digest before) const;
  // From an edited model's parent, but for the parameters that the edit has changed.
  void take_over(const Interventions& former, const Kinship::Origins& projections, Step step);

 private:
  // Of one population's own neurons.
  struct Changes {
    std::map<std::string, std::vector<double>> parameters;
    std::optional<Sources::Spikes> spikes;
    MYELIN_FIELDS(parameters, spikes)
  };
  struct State {
    std::map<std::uint32_t, Changes> populations;
    std::vector<Tick> silent_until;  // for each own neuron, once there has been a lesion
    // A refractory current-based cell stays where it was reset to, as in NEST. Its `v` is a countdown that
    // ends at v_reset, so a new one waits here until then. By population, and by index among its own neurons.
    std::map<std::uint32_t, std::map<NeuronId, double>> waiting_resets;
    Bytes projections;  // only while it is saved
    // Those that have values yet to set, with the step at which each began.
    std::vector<std::pair<Step, Intervention>> courses;
    MYELIN_FIELDS(populations, silent_until, waiting_resets, projections, courses)
    static constexpr std::size_t kFixedFields = 2;  // the bytes are in digests
  };
  // Own neurons of an intervention's group, and the index of the first within it.
  struct Run {
    NeuronRange neurons;
    std::size_t index;
  };

  // By index among a population's own neurons, ascending.
  using NewValues = std::vector<std::pair<NeuronId, double>>;

  bool fits_as_course(const Intervention& first) const;
  void follow_courses(Step step);
  void set(const Intervention& set);
  void set_parameters(const Intervention& set, std::uint32_t population, std::span<const Run> runs);
  void replace(std::uint32_t population, const std::string& name, const NewValues& changed);
  void apply_waiting_resets();
  void set_variables(const Intervention& set, std::uint32_t population, std::span<const Run> runs);
  void set_spikes(const Intervention& set, std::uint32_t population, std::span<const Run> runs);
  void retune(std::uint32_t population, const ParameterChange& change);
  NeuronRange own(std::uint32_t population) const;

  const Model& model_;
  const Part part_;
  const std::vector<Population>& populations_;
  const Targets targets_;
  const std::uint32_t numerics_;
  std::optional<std::size_t> sample_;                  // which of a tick's is theirs
  std::vector<std::optional<Parameters>> parameters_;  // by population, as they are now
  std::vector<Intervention> taken_;                    // in the present tick
  State state_;
  mutable std::optional<Digest> digest_;  // of the state, which seldom changes
};

}  // namespace myelin::engine
