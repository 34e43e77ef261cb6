// NEST's tsodyks_synapse. Its state depends on the source's spikes alone, so a source's synapses share one.
#include "base/codec.h"
#include "engine/numerics.h"
#include "engine/plasticity/rule.h"

namespace myelin::engine {
namespace {

double left_after(double time, double tau) { return tau == 0 ? 0 : exp(-time / tau); }

class Tsodyks final : public PlasticityRule {
 public:
  explicit Tsodyks(const RuleContext& context) : PlasticityRule({}), spec_(context.plasticity) {
    for (std::vector<float>* values : {&state_.active, &state_.inactive, &state_.use})
      values->resize(context.projection.from.size());
  }

  // Returns the share of the resources that the spike releases.
  float fire(std::uint32_t source, Tick /*tick*/, Tick age, float& /*trace*/) override {
    const auto time = static_cast<double>(age);
    const double active = state_.active[source] * left_after(time, spec_.tau_psc);
    const double inactive =
        state_.inactive[source] * left_after(time, spec_.tau_rec) + state_.active[source] * inactivated(time);
    double use = state_.use[source] * left_after(time, spec_.tau_facil);
    use += spec_.u * (1 - use);
    const double released = use * std::max(1 - active - inactive, 0.0);
    state_.active[source] = static_cast<float>(active + released);
    state_.inactive[source] = static_cast<float>(inactive);
    state_.use[source] = static_cast<float>(use);
    return static_cast<float>(released);
  }
  // It leaves the weights that are kept as they are, and its kernel leaves no synapse.
  void change(const Stretch& /*stretch*/, const SynapseValues& /*values*/) const override {}
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) override {
    for (std::size_t index = 0; index < rows.size(); ++index)
      terms.rows[index].scale = rows[index].stretch.trace;
  }

  Bytes save() const override { return encode(state_); }
  void load(ByteView saved, Tick /*tick*/) override {
    auto state = decode<State>(saved);
    for (const std::vector<float>* values : {&state.active, &state.inactive, &state.use}) {
      MYELIN_WELL_FORMED(values->size() == state_.use.size());
      MYELIN_WELL_FORMED(std::ranges::all_of(*values, [](float share) { return share >= 0 && share < 2; }));
    }
    state_ = std::move(state);
  }

 private:
  // Shares, by source, just after its last spike.
  struct State {
    std::vector<float> active;
    std::vector<float> inactive;
    std::vector<float> use;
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
  State state_;
};

}  // namespace

std::unique_ptr<PlasticityRule> tsodyks_rule(const RuleContext& context) {
  return std::make_unique<Tsodyks>(context);
}

}  // namespace myelin::engine
