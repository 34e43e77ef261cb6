// NEST's stdp_dopamine_synapse: pairs change an eligibility, and the weight follows that times the level of
// dopamine.
#include <cmath>

#include "base/codec.h"
#include "engine/plasticity/modulation.h"
#include "engine/plasticity/pairing.h"

namespace myelin::engine {
namespace {

constexpr Tick kPeriod = 480;  // with short delays, the modulation's past then fits 512 places

// An eligibility has by then fallen to 2e-9.
Settling settling_of(const Plasticity& plasticity) {
  return {static_cast<Tick>(std::min(lifetime_of_trace(plasticity) + 20 * plasticity.tau_c, 0x1p62)),
          kPeriod};
}

class Dopamine final : public PlasticityRule {
 public:
  explicit Dopamine(const RuleContext& context)
      : PlasticityRule(settling_of(context.plasticity)),
        spec_(context.plasticity),
        pairing_(context, kPeriod),
        modulation_(context, kPeriod + pairing_.lead(context.projection.max_delay) + 2) {}

  void open(Tick tick, const Intake& intake) override { modulation_.open(tick, intake); }
  void close(Tick tick) override { pairing_.close(tick); }
  float fire(std::uint32_t /*source*/, Tick /*tick*/, Tick age, float& trace) override {
    return pairing_.fire(age, trace);
  }
  Tick present(Tick tick, Tick delay) const override { return tick + pairing_.lead(delay); }
  void prefetch(std::uint32_t slot) const override { pairing_.prefetch(slot); }
  Bytes save() const override { return encode(State{pairing_.save(), modulation_.save()}); }
  void load(ByteView saved, Tick tick) override {
    auto [traces, channels] = decode<State>(saved);
    pairing_.load(traces, tick);
    modulation_.load(std::move(channels));
  }

  void change(const Stretch& stretch, const SynapseValues& values) const override {
    const Tick lead = pairing_.lead(stretch.delay);
    for (std::size_t index = 0; index < values.slots.size(); ++index) {
      const std::uint32_t slot = values.slots[index];
      double eligibility = values.eligibilities[index];
      Tick reached = stretch.from;
      const auto go_to = [&](Tick tick) {
        modulation_.follow(slot, std::exchange(reached, tick) - lead, tick - lead, values.weights[index],
                           eligibility);
      };
      pairing_.for_each_pair(stretch, slot, [&](Tick tick, double trace) {
        go_to(tick);
        eligibility += spec_.a_plus * trace;
      });
      go_to(stretch.to);
      if (stretch.ends_in_spike) eligibility -= spec_.a_minus * pairing_.target_trace(stretch, slot);
      values.eligibilities[index] = static_cast<float>(eligibility);
    }
  }

 private:
  using State = std::pair<std::vector<float>, std::vector<Modulation::Channel>>;

  const Plasticity& spec_;
  Pairing pairing_;
  Modulation modulation_;
};

}  // namespace

std::unique_ptr<PlasticityRule> dopamine_rule(const RuleContext& context) {
  return std::make_unique<Dopamine>(context);
}

}  // namespace myelin::engine
