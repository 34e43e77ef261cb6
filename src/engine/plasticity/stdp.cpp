// NEST's stdp_synapse.
#include "base/codec.h"
#include "engine/plasticity/pairing.h"

namespace myelin::engine {
namespace {

constexpr Tick kLongestPeriod = 1024;

double power(double share, double exponent) {
  if (exponent == 0) return 1;
  return exponent == 1 || share == 0 ? share : exp(exponent * log(share));
}

Settling settling_of(const Plasticity& plasticity) {
  const Tick lifetime = lifetime_of_trace(plasticity);
  return {lifetime, std::clamp<Tick>(lifetime, 256, kLongestPeriod)};
}

class Stdp final : public PlasticityRule {
 public:
  explicit Stdp(const RuleContext& context)
      : PlasticityRule(settling_of(context.plasticity)),
        spec_(context.plasticity),
        least_(context.synapses.least),
        full_(context.synapses.full),
        pairing_(context, settling.period) {}

  void close(Tick tick) override { pairing_.close(tick); }
  float fire(std::uint32_t /*source*/, Tick /*tick*/, Tick age, float& trace) override {
    return pairing_.fire(age, trace);
  }
  Tick present(Tick tick, Tick delay) const override { return tick - 1 + pairing_.lead(delay); }
  Bytes save() const override { return encode(pairing_.save()); }
  void load(ByteView saved, Tick tick) override { pairing_.load(decode<std::vector<float>>(saved), tick); }

  void change(const Stretch& stretch, const SynapseValues& values) const override {
    for (std::size_t index = 0; double& weight : values.weights) {
      const std::uint32_t slot = values.slots[index++];
      pairing_.for_each_pair(stretch, slot, [&](Tick /*tick*/, double trace) {
        weight += spec_.a_plus * full_ * power((full_ - weight) / full_, spec_.mu_plus) * trace;
        weight = std::min(weight, full_);
      });
      if (!stretch.ends_in_spike) continue;
      weight -= spec_.a_minus * full_ * power((weight - least_) / full_, spec_.mu_minus) *
                pairing_.target_trace(stretch, slot);
      weight = std::max(weight, least_);
    }
  }

 private:
  const Plasticity& spec_;
  const double least_;
  const double full_;
  Pairing pairing_;
};

}  // namespace

std::unique_ptr<PlasticityRule> stdp_rule(const RuleContext& context) {
  return std::make_unique<Stdp>(context);
}

}  // namespace myelin::engine
