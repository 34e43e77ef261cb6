// NEST's stdp_synapse.
#include <cmath>

#include "base/codec.h"
#include "engine/plasticity/spike_codes.h"

namespace myelin::engine {
namespace {

constexpr Tick kLongestPeriod = 1024;

double power(double share, double exponent) {
  if (exponent == 0) return 1;
  return exponent == 1 || share == 0 ? share : exp(exponent * log(share));
}

// The longer the period, the fewer rows are settled. This one leaves the codes 7 octaves to spare.
Settling settling_of(const Plasticity& plasticity) {
  return {lifetime_of_trace(plasticity), std::min<Tick>(std::ceil(16 * plasticity.tau_plus), kLongestPeriod)};
}

bool is_hard_or_soft(double mu) { return mu == 0 || mu == 1; }

class Stdp final : public PlasticityRule {
 public:
  explicit Stdp(const RuleContext& context)
      : PlasticityRule(settling_of(context.plasticity)),
        spec_(context.plasticity),
        least_(context.synapses.least),
        full_(context.synapses.full),
        has_one_lead_(spec_.delay_is == Plasticity::DelayIs::kAxonal || context.synapses.shape.delays() == 1),
        pairing_(context, settling.period),
        records_(pairing_.records().data()) {
    if (is_hard_or_soft(spec_.mu_plus) && is_hard_or_soft(spec_.mu_minus) &&
        SpikeCodes::suit(context, pairing_, settling.period))
      codes_.emplace(context, pairing_, settling.period);
  }

  void close(Tick tick) override {
    pairing_.close(tick);
    if (codes_) codes_->close(tick);
  }
  float fire(std::uint32_t /*source*/, Tick /*tick*/, Tick age, float& trace) override {
    return pairing_.fire(age, trace);
  }
  Tick present(Tick tick, Tick delay) const override { return tick - 1 + pairing_.lead(delay); }
  Bytes save() const override { return encode(pairing_.save()); }
  void load(ByteView saved, Tick tick) override {
    pairing_.load(decode<std::vector<float>>(saved), tick);
    if (codes_) codes_->restore(tick);
  }
  void prefetch(std::uint32_t slot) const override { pairing_.prefetch(slot); }

  bool has_kernel() const override { return codes_.has_value(); }
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) const override {
    const SpikeCodes& codes = codes_.value();
    // A spike that the traces lack is of use only where it coincides with every row's.
    const Stretch& any = rows.front().stretch;
    const bool coincides = has_one_lead_ && any.to - 2 * pairing_.lead(any.delay) == pairing_.untraced();
    terms.pairs = {records_, spec_.mu_plus == 1, spec_.mu_minus == 1,
                   codes.bits(pairing_.untraced() - (coincides ? 0 : 1))};
    for (std::size_t index = 0; RowTerms & row : terms.rows) {
      const Stretch& stretch = rows[index++].stretch;
      if (stretch.ends_in_spike)
        row.depression = static_cast<float>(spec_.a_minus * pairing_.trace_factor(stretch));
      if (stretch.from == stretch.to) continue;
      const Tick from = stretch.from - 2 * pairing_.lead(stretch.delay);
      const double share = spec_.a_plus * pairing_.source_trace(stretch);
      // Above 1 each pair needs a clip of its own. No record tells enough for a limit over all codes.
      row.limit = share > 1 ? INT32_MAX : codes.bits(from);
      row.scale = share > 1 ? 0 : static_cast<float>(share / codes.value(from));
    }
  }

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
  const bool has_one_lead_;
  Pairing pairing_;
  const TargetRecord* records_;
  std::optional<SpikeCodes> codes_;
};

}  // namespace

std::unique_ptr<PlasticityRule> stdp_rule(const RuleContext& context) {
  return std::make_unique<Stdp>(context);
}

}  // namespace myelin::engine
