// NEST's stdp_dopamine_synapse: pairs change an eligibility, and the weight follows that times the level of
// dopamine.
#include <cmath>

#include "base/codec.h"
#include "engine/plasticity/exact_kernels.h"
#include "engine/plasticity/spike_codes.h"

namespace myelin::engine {
namespace {

constexpr Tick kPeriod = 480;  // with short delays, the modulation's past then fits 512 places

// For each tick of a channel's past. With fewer, the kernel's table takes longer than it saves.
constexpr double kLeastSynapses = 20;

// An eligibility has by then fallen to 1e-21.
Settling dopamine_settling(const RuleContext& context) {
  const double fading = (context.numerics == 1 ? 20 : 48) * context.plasticity.tau_c;
  return {static_cast<Tick>(lifetime_of_trace(context) + fading), kPeriod};
}

class Dopamine final : public PlasticityRule {
 public:
  explicit Dopamine(const RuleContext& context)
      : PlasticityRule(dopamine_settling(context)),
        spec_(context.plasticity),
        precision_(context.synapses.precision),
        pairing_(context, kPeriod),
        modulation_(context, kPeriod + pairing_.lead(context.projection.max_delay) + 2) {
    // The kernel is in single precision. An eligibility is a small difference of large sums, and a level that
    // comes later may magnify its error any number of times.
    if (context.numerics == 1 &&
        context.projection.synapses() >= kLeastSynapses * kPeriod * modulation_.all_channels())
      codes_.emplace(context, pairing_, kPeriod, false);
  }

  void open(Tick tick, const Intake& intake) override {
    tick_ = tick;
    modulation_.open(tick, intake);
    table_.clear();
  }
  void close(Tick tick) override {
    pairing_.close(tick);
    if (codes_) codes_->close(tick);
  }
  double fire(std::uint32_t /*source*/, Tick /*tick*/, Tick age, double& trace) override {
    return pairing_.fire(age, trace);
  }
  Tick present(Tick tick, Tick delay) const override { return tick + pairing_.lead(delay); }
  void prefetch(NeuronRange slots) const override { pairing_.prefetch_lists(slots); }
  Bytes save() const override { return encode(State{pairing_.save(), modulation_.save()}); }
  void load(ByteView saved, Tick tick) override {
    auto [traces, channels] = decode<State>(saved);
    pairing_.load(std::move(traces), tick);
    if (codes_) codes_->restore(tick);
    modulation_.load(channels, tick);
  }

  bool has_kernel() const override { return codes_.has_value(); }
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) override {
    if (table_.empty()) modulation_.tabulate(tick_ + 1, table_);
    const SpikeCodes& codes = codes_.value();
    terms.rule = DopamineTerms{codes.fill_in(rows, terms), octaves_in_a_tick(spec_.tau_c),
                               modulation_.channels(),     table_.data(),
                               modulation_.ages(),         codes.code(rows.front().stretch.to),
                               codes.code(tick_ + 1)};
  }

  void change(const Stretch& stretch, const SynapseValues& values) const override {
    const Tick lead = pairing_.lead(stretch.delay);
    // An amendment comes before the target's spike of its tick, where a visit comes after it.
    Stretch paired = stretch;
    if (stretch.follows_amendment) --paired.from;
    if (stretch.ends_in_amendment) --paired.to;
    Stretch overtaken = stretch.overtaken();
    --overtaken.to;
    const ExactKernels* kernels = exact_kernels_for(pairing_, stretch);
    std::size_t index =
        kernels == nullptr ? 0 : kernels->dopamine(spec_, modulation_, pairing_, stretch, paired, values);
    for (const std::uint32_t slot : values.slots.subspan(index)) pairing_.prefetch(slot);
    for (; index < values.slots.size(); ++index) {
      const std::uint32_t slot = values.slots[index];
      double eligibility = values.eligibilities[index];
      Tick reached = stretch.from;
      const auto go_to = [&](Tick tick) {
        modulation_.follow(slot, std::exchange(reached, tick) - lead, tick - lead, values.weights[index],
                           eligibility);
      };
      pairing_.for_each_pair(paired, slot, [&](Tick tick, double trace) {
        go_to(tick);
        eligibility += spec_.a_plus * trace;
      });
      go_to(stretch.to);
      if (stretch.ends_in_spike) eligibility -= spec_.a_minus * pairing_.target_trace(stretch, slot);
      if (stretch.overtaken_by > 0) {
        pairing_.for_each_pair(overtaken, slot,
                               [&](Tick /*tick*/, double trace) { eligibility += spec_.a_plus * trace; });
      }
      values.eligibilities[index] = precision_.rounded(eligibility);
    }
  }

 private:
  using State = std::pair<Bytes, std::vector<Modulation::Channel>>;

  const Plasticity& spec_;
  const Precision precision_;
  Pairing pairing_;
  Modulation modulation_;
  std::optional<SpikeCodes> codes_;
  Tick tick_ = 0;
  std::vector<DopamineSince> table_;  // of that tick, once it is needed
};

}  // namespace

std::unique_ptr<PlasticityRule> dopamine_rule(const RuleContext& context) {
  return std::make_unique<Dopamine>(context);
}

}  // namespace myelin::engine
