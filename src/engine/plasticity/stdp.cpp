// NEST's stdp_synapse, with amplitudes of either sign and an offset at each input.
#include <cmath>

#include "base/codec.h"
#include "engine/plasticity/exact_kernels.h"
#include "engine/plasticity/spike_codes.h"

namespace myelin::engine {
namespace {

constexpr Tick kLongestPeriod = 1024;
constexpr std::size_t kFewSynapses = 2;  // which the plain loop takes sooner than a vector does
constexpr double kLeastSoftness = 0.01;

double power(double share, double exponent) {
  if (exponent == 0) return 1;
  return exponent == 1 || share == 0 ? share : exp(exponent * log(share));
}

// The longer the period, the fewer rows are settled. This one leaves the codes 7 octaves to spare.
Settling settling_of(const RuleContext& context) {
  const Plasticity& spec = context.plasticity;
  const Tick faded = std::ceil(16 * spec.tau_plus);
  // What is left of a trace then is not worth a second visit, if soft bounds forget it. It could add so much,
  // were both cells to fire in every step.
  const double most_left = spec.a_plus * spec.tau_plus * spec.tau_plus * exp(-16.0);
  const bool forgets = context.numerics >= 3 && spec.mu_plus == 1 && spec.mu_minus == 1 && spec.a_plus > 0 &&
                       spec.a_minus > 0 && spec.pre_offset == 0 && most_left < 1e-5;
  return {forgets ? faded : lifetime_of_trace(context), std::min(faded, kLongestPeriod)};
}

bool suits_a_kernel(const RuleContext& context, const Pairing& pairing) {
  const Plasticity& spec = context.plasticity;
  // Kernels clip a target's spikes only from above and inputs from below, and codes reach only so far ahead.
  if (spec.a_plus < 0 || spec.a_minus < 0 || spec.pre_offset != 0) return false;
  if (pairing.lead(context.projection.max_delay) > kMaxDelay) return false;
  // A kernel's steps are floats, and a regular train repeats their error. Bounds that are all but hard would
  // not forget it.
  return context.numerics == 1 || spec.mu_plus + spec.mu_minus >= kLeastSoftness;
}

bool suits_exponential_codes(const RuleContext& context, const Pairing& pairing, Tick period) {
  const auto is_hard_or_soft = [](double mu) { return mu == 0 || mu == 1; };
  // A soft bound forgets the codes' errors. Without one they add up.
  const bool forgets = context.plasticity.mu_plus == 1 || context.plasticity.mu_minus == 1;
  return (forgets || context.numerics == 1) && is_hard_or_soft(context.plasticity.mu_plus) &&
         is_hard_or_soft(context.plasticity.mu_minus) &&
         pairing.lead(context.projection.min_delay) == pairing.lead(context.projection.max_delay) &&
         SpikeCodes::can_be_exponential(context, pairing, period);
}

class Stdp final : public PlasticityRule {
 public:
  explicit Stdp(const RuleContext& context)
      : PlasticityRule(settling_of(context)),
        spec_(context.plasticity),
        synapses_(context.synapses),
        least_(context.synapses.least),
        full_(context.synapses.full),
        pairing_(context, settling.period) {
    if (context.numerics >= 3 && spec_.mu_plus == 0 && spec_.mu_minus == 0 && pairing_.lists() != nullptr) {
      decays_.resize(settling.period + 2 * pairing_.lead(context.projection.max_delay) + 2);
      for (Tick age = 1; age < std::ssize(decays_); ++age) decays_[age].first = pairing_.plus()(age);
    }
    if (suits_a_kernel(context, pairing_))
      codes_.emplace(context, pairing_, settling.period,
                     suits_exponential_codes(context, pairing_, settling.period));
  }

  void end_visits(Tick tick) override {
    pairing_.end_visits(tick);
    if (codes_) codes_->end_visits(tick);
  }
  void close(const Closing& some) override {
    pairing_.close(some);
    if (codes_) codes_->close(some);
  }
  double fire(std::uint32_t /*source*/, Tick /*tick*/, Tick age, double& trace) override {
    return pairing_.fire(age, trace);
  }
  Tick present(Tick tick, Tick delay) const override { return tick - 1 + pairing_.lead(delay); }
  Bytes save() const override { return encode(pairing_.save()); }
  void load(ByteView saved, Tick tick) override {
    pairing_.load(decode<Bytes>(saved), tick);
    if (codes_) codes_->restore(tick);
  }
  void prefetch(NeuronRange slots) const override { pairing_.prefetch_lists(slots); }
  void prefetch_target(std::uint32_t slot) const override { pairing_.prefetch_list(slot); }

  bool has_kernel() const override { return codes_.has_value() || !decays_.empty(); }
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) override {
    if (!decays_.empty()) {
      summed_rows_.clear();
      for (const DueRow& due : rows)
        summed_rows_.push_back(pairing_.summed_row(due.stretch, spec_.a_plus * full_, spec_.a_minus * full_));
      terms.rule =
          SummedStdpTerms{{&pairing_, summed_rows_.data(), decays_.data()}, spec_.pre_offset * full_};
      return;
    }
    const SpikeCodes& codes = codes_.value();
    if (!codes.are_exponential()) {
      terms.rule = StdpTerms{codes.fill_in(rows, terms), static_cast<float>(spec_.mu_plus),
                             static_cast<float>(spec_.mu_minus)};
      return;
    }
    // A spike that the traces lack is of use only where it coincides with the rows'.
    const Tick shift = 2 * pairing_.lead(rows.front().stretch.delay);
    const Tick usable =
        pairing_.untraced() - (rows.front().stretch.to - shift == pairing_.untraced() ? 0 : 1);
    terms.rule = CodedTerms{spec_.mu_plus == 1, spec_.mu_minus == 1, codes.code(usable) << kCodeShift};
    terms.records = pairing_.records().data();
    for (std::size_t index = 0; RowTerms & row : terms.rows) {
      const Stretch& stretch = rows[index++].stretch;
      if (stretch.ends_in_spike)
        row.depression = static_cast<float>(spec_.a_minus * pairing_.trace_factor(stretch));
      if (stretch.from == stretch.to) continue;
      const double share = spec_.a_plus * pairing_.source_trace(stretch);
      // Above 1 each pair needs a clip of its own. No record tells enough for a limit over all codes.
      row.limits = share > 1 ? INT32_MAX : codes.code(stretch.from - shift) << kCodeShift;
      row.scale = share > 1 ? 0 : static_cast<float>(share / codes.value(stretch.from - shift));
    }
  }

  void change(const Stretch& stretch, const SynapseValues& values) const override {
    const ExactKernels* kernels =
        values.slots.size() > kFewSynapses ? exact_kernels_for(pairing_, stretch) : nullptr;
    std::size_t index = kernels == nullptr ? 0 : kernels->stdp(spec_, synapses_, pairing_, stretch, values);
    for (const std::uint32_t slot : values.slots.subspan(index)) pairing_.prefetch(slot);
    for (double& weight : values.weights.subspan(index)) {
      const std::uint32_t slot = values.slots[index++];
      const auto potentiate = [&](Tick /*tick*/, double trace) {
        weight += spec_.a_plus * full_ * power((full_ - weight) / full_, spec_.mu_plus) * trace;
        weight = std::clamp(weight, least_, full_);
      };
      pairing_.for_each_pair(stretch, slot, potentiate);
      if (!stretch.ends_in_spike) continue;
      weight -= spec_.a_minus * full_ * power((weight - least_) / full_, spec_.mu_minus) *
                pairing_.target_trace(stretch, slot);
      weight = std::clamp(weight + spec_.pre_offset * full_, least_, full_);
      if (stretch.overtaken_by > 0) pairing_.for_each_pair(stretch.overtaken(), slot, potentiate);
    }
  }

 private:
  const Plasticity& spec_;
  const PlasticSynapses& synapses_;
  const double least_;
  const double full_;
  Pairing pairing_;
  std::optional<SpikeCodes> codes_;
  // Instead, if pairs only add up.
  std::vector<DoublePair> decays_;
  std::vector<SummedRow> summed_rows_;
};

}  // namespace

std::unique_ptr<PlasticityRule> stdp_rule(const RuleContext& context) {
  return std::make_unique<Stdp>(context);
}

}  // namespace myelin::engine
