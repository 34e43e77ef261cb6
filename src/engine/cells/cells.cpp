#include "engine/cells/cells.h"

#include <bit>
#include <cmath>
#include <functional>
#include <numbers>

#include "engine/cells/parameters.h"
#include "engine/numerics.h"
#include "engine/own/own_cells.h"
#include "model/cells.h"

namespace myelin::engine {
namespace {

// A drive counts as the rheobase if it is above it by no more than this share: eight roundings of a float.
constexpr double kRheobaseMargin = 0x1p-21;
constexpr double kNoRheobase = -limits::kInfinity;

bool adapts(Cell cell) {
  const MembraneKind membrane = spec_of(cell).membrane;
  return membrane == MembraneKind::kIzhikevich || membrane == MembraneKind::kAdaptive;
}

bool has_alpha(Cell cell) { return spec_of(cell).synapse == SynapseKind::kAlpha; }

// A variable stalls short of its goal by half a rounding times the steps in its time constant. At a step of 1
// ms that is too little to pay an array for, unless the cell is unusually slow.
bool keeps_remainders(const Population& population, std::uint32_t steps, std::uint32_t numerics) {
  if (numerics < 4 || population.own || is_source(population.cell)) return false;
  const auto exceeds = [&](const char* name, double most) {
    const auto given = population.params.find(name);
    return given != population.params.end() && std::max(given->second.a, given->second.b) > most;
  };
  return steps > 1 || exceeds("tau_m", 50) || exceeds("tau_w", 500);
}

std::size_t first_remainder_of(const ModuleSpec& module) {
  return std::ranges::any_of(module.populations, adapts, &Population::cell) ? 4 : 3;
}

std::size_t arrays_of(const ModuleSpec& module, bool settable, std::uint32_t numerics) {
  std::size_t remainders = 0;
  std::size_t own = 0;
  for (const Population& population : module.populations) {
    if (keeps_remainders(population, module.steps, numerics))
      remainders = std::max<std::size_t>(remainders, adapts(population.cell) ? 2 : 1);
    if (population.own)
      own = std::max<std::size_t>(own,
                                  step_of_population(population, module.steps, settable, numerics).arrays());
  }
  const std::size_t alphas = std::ranges::any_of(module.populations, has_alpha, &Population::cell) ? 2 : 0;
  return std::max(first_remainder_of(module) + remainders + alphas, own);
}

// NEST first takes it to the nearest microsecond. The half is for steps that are no whole microseconds.
Step refractory_steps(double ms, std::uint32_t steps) {
  return static_cast<Step>(std::ceil((std::floor(ms * 1000 + 0.5) - 0.5) * steps / 1000));
}

std::size_t most_receptors(const ModuleSpec& module) {
  std::size_t most = 0;
  for (const Population& population : module.populations) {
    if (population.own) most = std::max(most, population.own->receptors.size());
  }
  return most;
}

// Works out a population's terms from its parameters: once, unless one that it needs was drawn.
class TermWriter {
 public:
  TermWriter(const Parameters& parameters, CellGroup& group, const ParameterChange& changed)
      : parameters_(parameters), group_(group), changed_(changed) {}

  template <class Formula, class... Names>
  void set(Term term, const Formula& formula, Names... names) const {
    if (!changed_.names.empty() && !(changed_.names.contains(names) || ...)) return;
    [&](const auto&... arguments) {
      const bool varies = (false || ... || (arguments.values.drawn.size() > 1));
      const NeuronRange all = {0, varies ? group_.slots.size() : 1};
      float* const values = room_for(term, varies);
      for (const NeuronRange cells :
           varies && !changed_.cells.empty() ? std::span(changed_.cells) : std::span(&all, 1)) {
        for (std::size_t neuron = cells.first; neuron < cells.last; ++neuron)
          values[neuron] = static_cast<float>(formula(arguments[neuron]...));
      }
      // The lanes before the first slot, or all of a shared one's.
      float* const first = group_.storage[term].data();
      group_.shared[term] = values[0];
      std::fill(first, varies ? values : first + kLanes, group_.shared[term]);
    }(in_steps(names)...);
  }
  std::uint32_t steps() const { return group_.steps; }
  const CellGroup& group() const { return group_; }
  void copy(Term term, const char* name) const { set(term, std::identity(), name); }
  void above_rest(Term term, const char* name) const { set(term, std::minus(), name, "v_rest"); }
  // Before numerics 3, rounding could carry a cell at its rheobase onto the threshold.
  template <class Formula, class... Names>
  void set_rheobase(const Formula& formula, Names... names) const {
    if (group_.numerics < 3) return set(Term::kRheobase, [] { return kNoRheobase; });
    set(Term::kRheobase, formula, names...);
  }

 private:
  struct Scaled {
    const Parameters::Values& values;
    double factor;
    double operator[](std::size_t neuron) const { return values[neuron] * factor; }
  };

  // Formulas count time in steps. A capacitance is a time over a resistance. tau_refrac stays in ms, in which
  // its rounding error is known.
  Scaled in_steps(std::string_view name) const {
    const bool is_time = name == "cm" || (name.starts_with("tau_") && name != "tau_refrac");
    return {parameters_[name], is_time ? group_.steps : 1.0};
  }

  // Gives the first slot's place. If one value gives way to many, each is that one.
  float* room_for(Term term, bool varies) const {
    const std::uint32_t origin = round_down(group_.slots.first, kLanes);
    Buffer<float>& kept = group_.storage[term];
    const std::size_t size = varies ? round_up(group_.slots.last - origin, kLanes) : kLanes;
    if (kept.size() != size) {
      kept = Buffer<float>(size);
      std::fill_n(kept.data(), size, group_.shared[term]);
    }
    group_.terms[term] = {kept.data(), origin, varies ? UINT32_MAX : 0};
    return kept.data() + (group_.slots.first - origin);
  }

  const Parameters& parameters_;
  CellGroup& group_;
  const ParameterChange& changed_;
};

// The share of a decaying value that a step leaves.
double step_decay(double tau) { return exp(-1 / tau); }

// And the share that it takes.
double step_loss(double tau) { return exp_slope(-1 / tau) / tau; }

// The mean over a step of a value that decays from 1, over the capacitance.
double step_effect(double tau, double cm) { return exp_slope(-1 / tau) / cm; }

// What a synaptic current of 1 nA at the start of a step adds to `v` by its end.
double effect_of_current(double tau_syn, double tau_m, double cm) {
  const double slower = std::max(tau_syn, tau_m);
  return exp(-1 / slower) * exp_slope(1 / slower - 1 / std::min(tau_syn, tau_m)) / cm;
}

// An alpha synapse's course is (t / tau) exp(1 - t / tau) for an input of 1. This is its end after `time`,
double fed(double tau, double time) { return time / tau * exp(1 - time / tau); }

// and this its mean until then.
double fed_mean(double tau, double time) { return std::numbers::e * time / tau * exp_moment(1, -time / tau); }

// What that course, as a current, adds to `v` within a step.
double effect_of_fed_current(double tau_syn, double tau_m, double cm) {
  const double gap = -std::abs(1 / tau_m - 1 / tau_syn);
  const double integral = tau_syn < tau_m ? exp_moment(1, gap) : exp_slope(gap) - exp_moment(1, gap);
  return std::numbers::e / tau_syn * step_decay(std::max(tau_syn, tau_m)) * integral / cm;
}

void set_reset(const TermWriter& terms) {
  terms.copy(Term::kRest, "v_rest");
  terms.above_rest(Term::kReset, "v_reset");
  const auto after_spike = [&](double refractory, double reset, double rest) {
    const auto rounding = terms.group().numerics >= 4 ? refractory_steps : steps_covering;
    const auto steps = static_cast<std::int32_t>(rounding(refractory, terms.steps()));
    return steps == 0 ? static_cast<float>(reset - rest) : std::bit_cast<float>(kHeld + steps);
  };
  terms.set(Term::kAfterSpike, after_spike, "tau_refrac", "v_reset", "v_rest");
}

void set_current_based(const TermWriter& terms, SynapseKind synapse) {
  set_reset(terms);
  terms.above_rest(Term::kThreshold, "v_thresh");
  const auto decay = terms.group().has_fine_steps() ? step_loss : step_decay;
  terms.set(Term::kLeak, decay, "tau_m");
  terms.set(Term::kGain, step_effect, "tau_m", "cm");
  const auto rheobase = [](double tau, double threshold, double rest) {
    const double lost = step_loss(tau);
    // A membrane that forgets all within a step does not approach its goal, but takes it.
    if (lost > 1 - 2 * kRheobaseMargin) return kNoRheobase;
    return lost * (threshold - rest + kRheobaseMargin * std::abs(threshold - rest));
  };
  terms.set_rheobase(rheobase, "tau_m", "v_thresh", "v_rest");
  if (synapse == SynapseKind::kDelta) return;
  terms.set(Term::kDecayE, decay, "tau_syn_E");
  terms.set(Term::kDecayI, decay, "tau_syn_I");
  terms.set(Term::kEffectE, effect_of_current, "tau_syn_E", "tau_m", "cm");
  terms.set(Term::kEffectI, effect_of_current, "tau_syn_I", "tau_m", "cm");
  if (synapse != SynapseKind::kAlpha) return;
  const auto feed = [](double tau) { return fed(tau, 1); };
  terms.set(Term::kFeedE, feed, "tau_syn_E");
  terms.set(Term::kFeedI, feed, "tau_syn_I");
  terms.set(Term::kFedEffectE, effect_of_fed_current, "tau_syn_E", "tau_m", "cm");
  terms.set(Term::kFedEffectI, effect_of_fed_current, "tau_syn_I", "tau_m", "cm");
}

// The faster the synapses, the less conductance one step can take.
double most_calm(double tau_e, double tau_i) { return std::clamp(2 * std::min(tau_e, tau_i), 0.25, 1.0); }

void set_whole_step(const TermWriter& terms) {
  const auto early = [](double tau) {
    return tau > 1e3 ? 1 / (12 * tau) : 0.5 - tau + tau / exp_slope(1 / tau);
  };
  const auto inverse = [](double value) { return 1 / value; };
  terms.set(Term::kStepLeak, inverse, "tau_m");
  terms.set(Term::kStepGain, inverse, "cm");
  terms.set(Term::kStepDecayE, step_decay, "tau_syn_E");
  terms.set(Term::kStepDecayI, step_decay, "tau_syn_I");
  terms.set(Term::kStepEffectE, step_effect, "tau_syn_E", "cm");
  terms.set(Term::kStepEffectI, step_effect, "tau_syn_I", "cm");
  terms.set(Term::kEarlyE, early, "tau_syn_E");
  terms.set(Term::kEarlyI, early, "tau_syn_I");
  terms.set(Term::kMostCalm, most_calm, "tau_syn_E", "tau_syn_I");
}

void set_alpha_conductances(const TermWriter& terms, double substep) {
  const auto both = [&](Term excitatory, Term inhibitory, const auto& formula, auto... others) {
    terms.set(excitatory, formula, "tau_syn_E", others...);
    terms.set(inhibitory, formula, "tau_syn_I", others...);
  };
  both(Term::kFeedE, Term::kFeedI, [&](double tau) { return fed(tau, substep); });
  both(Term::kFedEffectE, Term::kFedEffectI, [&](double tau) { return fed_mean(tau, substep); });
  both(Term::kStepFeedE, Term::kStepFeedI, [](double tau) { return fed(tau, 1); });
  both(
      Term::kStepFedEffectE, Term::kStepFedEffectI,
      [](double tau, double cm) { return fed_mean(tau, 1) / cm; }, "cm");
  both(Term::kFedEarlyE, Term::kFedEarlyI,
       [](double tau) { return 0.5 - exp_moment(2, -1 / tau) / exp_moment(1, -1 / tau); });
}

// A conductance cell's drive is its net current at the threshold, which is 0 at the rheobase but for this.
double rounding_of_leak(double cm, double tau, double threshold, double rest) {
  return kRheobaseMargin * cm / tau * std::abs(threshold - rest);
}

void set_conductance_based(const TermWriter& terms, SynapseKind synapse, double substep) {
  const auto decay = [&](double tau) { return exp(-substep / tau); };
  const auto mean = [&](double tau) { return exp_slope(-substep / tau); };
  set_reset(terms);
  terms.above_rest(Term::kThreshold, "v_thresh");
  terms.set(Term::kLeak, std::divides(), "cm", "tau_m");
  terms.set_rheobase(rounding_of_leak, "cm", "tau_m", "v_thresh", "v_rest");
  terms.set(Term::kGain, [&](double cm) { return substep / cm; }, "cm");
  terms.set(Term::kDecayE, decay, "tau_syn_E");
  terms.set(Term::kDecayI, decay, "tau_syn_I");
  terms.set(Term::kEffectE, mean, "tau_syn_E");
  terms.set(Term::kEffectI, mean, "tau_syn_I");
  terms.above_rest(Term::kReversalE, "e_rev_E");
  terms.above_rest(Term::kReversalI, "e_rev_I");
  set_whole_step(terms);
  if (synapse == SynapseKind::kAlpha) set_alpha_conductances(terms, substep);
}

void set_adaptive(const TermWriter& terms, SynapseKind synapse) {
  constexpr double kSubstep = 1.0 / kAdaptiveSubsteps;
  // Without the exponential current, the cell fires at v_thresh.
  constexpr double kLeastWidth = 1e-6;
  // Nor has a cell that never fires that current.
  static constexpr auto kWidthAt = [](double width, double onset) { return std::isinf(onset) ? 0 : width; };
  set_conductance_based(terms, synapse, kSubstep);
  const auto peak = [](double width, double spike, double onset, double rest) {
    return (kWidthAt(width, onset) < kLeastWidth ? onset : spike) - rest;
  };
  terms.set(Term::kThreshold, peak, "delta_T", "v_spike", "v_thresh", "v_rest");
  const auto rheobase = [](double width, double cm, double tau, double onset, double rest) {
    return width < kLeastWidth ? rounding_of_leak(cm, tau, onset, rest) : kNoRheobase;
  };
  terms.set_rheobase(rheobase, "delta_T", "cm", "tau_m", "v_thresh", "v_rest");
  const auto finite_onset = [](double onset, double rest) { return std::isinf(onset) ? 0 : onset - rest; };
  terms.set(Term::kOnset, finite_onset, "v_thresh", "v_rest");
  const auto sharpness = [](double width, double onset) {
    return kWidthAt(width, onset) < kLeastWidth ? 0 : 1 / width;
  };
  terms.set(Term::kSharpness, sharpness, "delta_T", "v_thresh");
  const auto upswing = [](double width, double onset, double cm, double tau) {
    return kWidthAt(width, onset) * cm / tau;
  };
  terms.set(Term::kUpswing, upswing, "delta_T", "v_thresh", "cm", "tau_m");
  terms.set(Term::kRate, [](double tau) { return kSubstep / tau * exp_slope(-kSubstep / tau); }, "tau_w");
  terms.set(Term::kCoupling, [](double nanosiemens) { return nanosiemens / 1000; }, "a");
  terms.copy(Term::kJump, "b");

  terms.set(Term::kWidth, kWidthAt, "delta_T", "v_thresh");
  terms.set(Term::kStepRate, step_loss, "tau_w");
  const auto far_below = [](double width, double spike, double onset, double rest) {
    return std::min(onset - 6 * width, spike) - rest;
  };
  terms.set(Term::kFarBelow, far_below, "delta_T", "v_spike", "v_thresh", "v_rest");
  // Adaptation that feeds back on `v` within a step always needs substeps.
  const auto calm = [](double tau_e, double tau_i, double tau_w, double nanosiemens, double cm) {
    return tau_w >= 4 && std::abs(nanosiemens) / 1000 / (tau_w * cm) <= 0.02 ? most_calm(tau_e, tau_i) : -1;
  };
  terms.set(Term::kMostCalm, calm, "tau_syn_E", "tau_syn_I", "tau_w", "a", "cm");
}

void set_izhikevich(const TermWriter& terms) {
  terms.set(Term::kRest, [] { return 0.0; });
  terms.set(Term::kGain, [&] { return in_ms(1, terms.steps()); });
  terms.set(Term::kRate, [&](double rate) { return rate / terms.steps(); }, "a");
  terms.copy(Term::kCoupling, "b");
  terms.copy(Term::kReset, "c");
  terms.copy(Term::kJump, "d");
}

void set_terms(const TermWriter& terms, const CellSpec& cell) {
  terms.copy(Term::kOffset, "i_offset");
  switch (cell.membrane) {
    case MembraneKind::kCurrent:
      return set_current_based(terms, cell.synapse);
    case MembraneKind::kConductance:
      return set_conductance_based(
          terms, cell.synapse,
          1.0 / substeps_in_step(cell.synapse == SynapseKind::kAlpha ? kAlphaSubsteps : kConductanceSubsteps,
                                 terms.steps()));
    case MembraneKind::kAdaptive:
      return set_adaptive(terms, cell.synapse);
    case MembraneKind::kIzhikevich:
      return set_izhikevich(terms);
    case MembraneKind::kNone:
      return;
  }
}

void set_initial_state(const Parameters& parameters, const CellGroup& group, CellState& state) {
  const bool izhikevich = group.cell == Cell::kIzhikevich;
  const Parameters::Values zero{{0}};
  const Parameters::Values& rest = izhikevich ? zero : parameters["v_rest"];
  Parameters::Values v = parameters.initial("v");
  if (v.drawn.empty()) v = izhikevich ? Parameters::Values{{-70}} : rest;
  Parameters::Values adaptation = parameters.initial(izhikevich ? "u" : "w");
  if (adaptation.drawn.empty()) adaptation.drawn = {izhikevich ? -14.0 : 0.0};
  for (std::uint32_t neuron = 0; neuron < group.slots.size(); ++neuron) {
    const std::uint32_t slot = group.slots.first + neuron;
    state.v()[slot] = static_cast<float>(v[neuron] - rest[neuron]);
    if (adapts(group.cell)) state.adaptation()[slot] = static_cast<float>(adaptation[neuron]);
  }
}

// A quarter of a page more keeps a slot's values in different sets of the cache.
std::size_t stride_for(std::size_t slots) { return round_up(slots, 1024) + 256; }

}  // namespace

CellState::CellState(const ModuleSpec& module, const SlotLayout& layout, bool settable,
                     std::uint32_t numerics)
    : first_remainder_(first_remainder_of(module)),
      arrays_(arrays_of(module, settable, numerics)),
      stride_(stride_for(layout.slots())),
      values_((arrays_ + most_receptors(module)) * stride_) {
  for (std::size_t index = 0; index < module.populations.size(); ++index) {
    if (const auto& cell = module.populations[index].own)
      own_.push_back({layout.slots_of_population(index), cell.get()});
  }
}

CellState::CellState(const CellState& whole, NeuronRange slots)
    : own_(whole.own_),
      first_remainder_(whole.first_remainder_),
      arrays_(whole.arrays_),
      origin_(round_down(slots.first, kLanes)),
      stride_(stride_for(slots.last - origin_ + 512)),  // with room for the processor to prefetch
      values_((arrays_ + whole.receptors()) * stride_) {}

std::span<const Inlet> CellState::find_inlets(const equations::OwnCell& cell, const Receptors& receptors,
                                              bool inhibitory, std::span<Inlet> room) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < cell.receptors.size(); ++index) {
    const auto named = receptors.find(cell.receptors[index].name);
    if (receptors.empty() ? cell.receptors.size() > 1 : named == receptors.end()) continue;
    const auto factor = static_cast<float>(receptors.empty() ? 1 : named->second);
    room[count++] = {arrivals(index), inhibitory ? -factor : factor};
  }
  return room.first(count);
}

float CellGroup::potential(const CellState& state, std::uint32_t slot) const {
  const float v = is_refractory(state, slot) ? *terms[Term::kReset].at(slot) : state.v()[slot];
  return v + *terms[Term::kRest].at(slot);
}

bool CellGroup::is_refractory(const CellState& state, std::uint32_t slot) const {
  return std::bit_cast<std::int32_t>(state.v()[slot]) > kHeld && cell != Cell::kIzhikevich;
}

void CellGroup::shift_potential(CellState& state, std::uint32_t slot, double change) const {
  float& v = state.v()[slot];
  if (!is_refractory(state, slot)) v = static_cast<float>(v + change);
}

void retune_cells(const Parameters& parameters, const ParameterChange& changed, CellGroup& group) {
  if (group.own) return group.own->tune(parameters, changed);
  set_terms(TermWriter(parameters, group, changed), spec_of(group.cell));
  static_assert(Term::kOffset == Term{});
  group.varies = std::ranges::any_of(std::span(group.terms.values).subspan(1), &Column::mask);
}

CellGroup build_cells(const Model& model, ModuleId module, std::uint32_t population, const SlotLayout& layout,
                      CellState& state, std::uint32_t numerics) {
  const Population& spec = model.modules[module].populations[population];
  const Parameters parameters(model, module, population, layout.own_neurons());
  CellGroup group{spec.cell, layout.own_among(layout.slots_of_population(population)),
                  overlap(spec.neurons, layout.own_neurons()).first, numerics, model.modules[module].steps};
  group.keeps_remainders = keeps_remainders(spec, group.steps, numerics);
  if (spec.own) {
    group.own = std::make_shared<OwnCells>(model, module, population, group);
    TermWriter(parameters, group, {}).set(Term::kOffset, [] { return 0.0; });
  }
  retune_cells(parameters, {}, group);
  spec.own ? group.own->set_initial_state(parameters, state) : set_initial_state(parameters, group, state);
  return group;
}

}  // namespace myelin::engine
