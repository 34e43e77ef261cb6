// NEST's tsodyks_synapse.
#include "base/codec.h"
#include "engine/numerics.h"
#include "engine/plasticity/exact_kernels.h"

namespace myelin::engine {
namespace {

double left_after(double time, double tau) { return tau == 0 ? 0 : exp(-time / tau); }

struct Kinetics {
  double u;
  double tau_rec;
  double tau_facil;
  double tau_psc;

  // Returns the share of the resources that a spike releases, so long after the last.
  double release(Resources& state, double time) const {
    const double active = state.active * left_after(time, tau_psc);
    const double inactive = state.inactive * left_after(time, tau_rec) + state.active * inactivated(time);
    double use = state.use * left_after(time, tau_facil);
    use += u * (1 - use);
    const double released = use * std::max(1 - active - inactive, 0.0);
    state = {active + released, inactive, use};
    return released;
  }

  // The share of what was active that is inactive after so long. This form holds for close time constants
  // too.
  double inactivated(double time) const {
    if (tau_psc == 0) return left_after(time, tau_rec);
    return time / tau_psc * left_after(time, std::max(tau_psc, tau_rec)) *
           exp_slope(-time * std::abs(1 / tau_psc - 1 / tau_rec));
  }
};

// With the same parameters, the state depends on the source's spikes alone, so its synapses share one.
class Tsodyks final : public PlasticityRule {
 public:
  explicit Tsodyks(const RuleContext& context)
      : PlasticityRule({}),
        kinetics_{context.plasticity.u, context.plasticity.tau_rec, context.plasticity.tau_facil,
                  context.plasticity.tau_psc},
        precision_(context.synapses.precision) {
    state_.active = state_.inactive = state_.use = precision_.zeros(context.projection.from.size());
  }

  // Returns the share of the resources that the spike releases.
  double fire(std::uint32_t source, Tick /*tick*/, Tick age, double& /*trace*/) override {
    Resources resources{precision_.at(state_.active, source), precision_.at(state_.inactive, source),
                        precision_.at(state_.use, source)};
    const double released = kinetics_.release(resources, static_cast<double>(age));
    precision_.set(state_.active, source, resources.active);
    precision_.set(state_.inactive, source, resources.inactive);
    precision_.set(state_.use, source, resources.use);
    return released;
  }
  // It leaves the weights that are kept as they are, and its kernel leaves no synapse.
  void change(const Stretch& /*stretch*/, const SynapseValues& /*values*/) const override {}
  void release(const Stretch& stretch, const SynapseValues& values, bool /*stores*/) override {
    for (double& weight : values.weights) weight *= stretch.trace;
  }
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) override {
    for (std::size_t index = 0; index < rows.size(); ++index)
      terms.rows[index].scale = static_cast<float>(rows[index].stretch.trace);
  }

  Bytes save() const override { return encode(state_); }
  void load(ByteView saved, Tick /*tick*/) override {
    auto state = decode<State>(saved);
    for (const Bytes* shares : {&state.active, &state.inactive, &state.use})
      MYELIN_WELL_FORMED(precision_.are_sound(*shares, state_.use.size() / precision_.width(), 2));
    state_ = std::move(state);
  }

 private:
  // Resources, by source.
  struct State {
    Bytes active;
    Bytes inactive;
    Bytes use;
    MYELIN_FIELDS(active, inactive, use)
  };

  const Kinetics kinetics_;
  const Precision precision_;
  State state_;
};

// By place. A value follows from its synapse's source, delay and target, and from how many synapses with the
// same three precede it, so no part needs another's synapses.
Buffer<float> draw_for_synapses(const RuleContext& context, double Plasticity::* member) {
  const PlasticSynapses& synapses = context.synapses;
  const Plasticity& spec = context.projection.plasticity.value();
  const std::vector<RuleParameter>& parameters = parameters_of(spec.rule);
  const auto parameter = std::ranges::find(parameters, member, &RuleParameter::member);
  Buffer<float> values(synapses.size());
  const auto drawn = spec.drawn.find(std::string(parameter->name));
  if (drawn == spec.drawn.end()) {
    std::fill_n(values.data(), values.size(), static_cast<float>(spec.*member));
    return values;
  }
  const Quad root = weight_key(context.model, &context.projection - context.model.projections.data(),
                               Purpose::kSynapseParameter)
                        .draw({static_cast<std::uint32_t>(parameter - parameters.begin()), 0, 0, 0});
  synapses.for_each_with_twins(
      [&](std::uint32_t place, std::uint32_t row, NeuronId target, std::uint32_t preceding) {
        const Key key({root[0] ^ row, root[1] ^ target, root[2] ^ preceding, root[3]});
        values[place] = static_cast<float>(std::clamp(draw_values(drawn->second, key, 1)[0],
                                                      parameter->bounds.least, parameter->bounds.most));
      });
  return values;
}

// Each synapse has its own parameters, and so its own state.
class DrawnTsodyks final : public PlasticityRule {
 public:
  explicit DrawnTsodyks(const RuleContext& context)
      : PlasticityRule({}),
        steps_(context.steps_in_a_ms()),
        drawn_{draw_for_synapses(context, &Plasticity::u), draw_for_synapses(context, &Plasticity::tau_rec),
               draw_for_synapses(context, &Plasticity::tau_facil),
               context.projection.plasticity.value().tau_psc, Buffer<Resources>(context.synapses.size())} {
    // Or the first ticks would wait for all these pages.
    std::fill_n(drawn_.resources.data(), drawn_.resources.size(), Resources{});
  }

  double fire(std::uint32_t /*source*/, Tick /*tick*/, Tick /*age*/, double& /*trace*/) override { return 0; }
  void change(const Stretch& /*stretch*/, const SynapseValues& /*values*/) const override {}
  void release(const Stretch& stretch, const SynapseValues& values, bool stores) override {
    const double time = static_cast<double>(stretch.to - stretch.last_spike) / steps_;
    if (const ExactKernels* kernels = exact_kernels(); kernels != nullptr && stretch.repeats == 0)
      return kernels->tsodyks(drawn_, time, values, stores);
    for (std::uint32_t place = values.place; double& weight : values.weights) {
      const Kinetics kinetics{drawn_.u[place], drawn_.tau_rec[place], drawn_.tau_facil[place],
                              drawn_.tau_psc};
      Resources resources = drawn_.resources[place];
      double released = kinetics.release(resources, time);
      for (unsigned repeat = 0; repeat < stretch.repeats; ++repeat)
        released += kinetics.release(resources, 0);
      weight *= released;
      if (stores) drawn_.resources[place] = resources;
      ++place;
    }
  }
  void prefetch_synapses(std::uint32_t first, std::uint32_t count) const override {
    for_each_line(&drawn_.resources[first], count, [](const void* line) { ask_for(line, true); });
    for (const Buffer<float>* values : {&drawn_.u, &drawn_.tau_rec, &drawn_.tau_facil})
      for_each_line(&(*values)[first], count, [](const void* line) { ask_for(line, false); });
  }
  bool has_kernel() const override { return false; }
  void fill_in(std::span<const DueRow> /*rows*/, BulkTerms& /*terms*/) override {}

  std::vector<LearntState::Column> columns() override {
    return {{drawn_.resources.data(), sizeof(Resources)}};
  }
  void load(ByteView saved, Tick /*tick*/) override { MYELIN_WELL_FORMED(saved.empty()); }

 private:
  const double steps_;  // in a ms, which its times are in
  DrawnKinetics drawn_;
};

}  // namespace

std::unique_ptr<PlasticityRule> tsodyks_rule(const RuleContext& context) {
  if (context.plasticity.drawn.empty()) return std::make_unique<Tsodyks>(context);
  return std::make_unique<DrawnTsodyks>(context);
}

}  // namespace myelin::engine
