// NEST's tsodyks_synapse. Its state depends on the source's spikes alone, so a source's synapses share one.
#include "base/codec.h"
#include "engine/numerics.h"
#include "engine/plasticity/rule.h"

namespace myelin::engine {
namespace {

double left_after(double time, double tau) { return tau == 0 ? 0 : exp(-time / tau); }

class Tsodyks final : public PlasticityRule {
 public:
  explicit Tsodyks(const RuleContext& context)
      : PlasticityRule({}), spec_(context.plasticity), precision_(context.synapses.precision) {
    state_.active = state_.inactive = state_.use = precision_.zeros(context.projection.from.size());
  }

  // Returns the share of the resources that the spike releases.
  double fire(std::uint32_t source, Tick /*tick*/, Tick age, double& /*trace*/) override {
    const auto time = static_cast<double>(age);
    const double was_active = precision_.at(state_.active, source);
    const double active = was_active * left_after(time, spec_.tau_psc);
    const double inactive = precision_.at(state_.inactive, source) * left_after(time, spec_.tau_rec) +
                            was_active * inactivated(time);
    double use = precision_.at(state_.use, source) * left_after(time, spec_.tau_facil);
    use += spec_.u * (1 - use);
    const double released = use * std::max(1 - active - inactive, 0.0);
    precision_.set(state_.active, source, active + released);
    precision_.set(state_.inactive, source, inactive);
    precision_.set(state_.use, source, use);
    return released;
  }
  // It leaves the weights that are kept as they are, and its kernel leaves no synapse.
  void change(const Stretch& /*stretch*/, const SynapseValues& /*values*/) const override {}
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
  // Shares, by source, just after its last spike.
  struct State {
    Bytes active;
    Bytes inactive;
    Bytes use;
    MYELIN_FIELDS(active, inactive, use)
  };

  // The share of what was active that is inactive after so long. This form holds for close time constants
  // too.
  double inactivated(double time) const {
    if (spec_.tau_psc == 0) return left_after(time, spec_.tau_rec);
    return time / spec_.tau_psc * left_after(time, std::max(spec_.tau_psc, spec_.tau_rec)) *
           exp_slope(-time * std::abs(1 / spec_.tau_psc - 1 / spec_.tau_rec));
  }

  const Plasticity& spec_;
  const Precision precision_;
  State state_;
};

}  // namespace

std::unique_ptr<PlasticityRule> tsodyks_rule(const RuleContext& context) {
  return std::make_unique<Tsodyks>(context);
}

}  // namespace myelin::engine
