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
constexpr double kLeastSynapsesForSums = 100;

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
    for (std::uint32_t age = 0; age < modulation_.ages() && suits_sums(context); ++age)
      shares_.push_back(exp(age / spec_.tau_plus));
  }

  void open(Tick tick, const Intake& intake) override {
    tick_ = tick;
    modulation_.open(tick, intake);
    is_tabulated_ = false;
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
  Tick present(Tick tick, Tick delay) const override { return tick + pairing_.lead(delay); }
  void prefetch(NeuronRange slots) const override { pairing_.prefetch_lists(slots); }
  void prefetch_target(std::uint32_t slot) const override { pairing_.prefetch_list(slot); }
  Bytes save() const override { return encode(State{pairing_.save(), modulation_.save()}); }
  void load(ByteView saved, Tick tick) override {
    auto [traces, channels] = decode<State>(saved);
    pairing_.load(std::move(traces), tick);
    if (codes_) codes_->restore(tick);
    modulation_.load(channels, tick);
  }

  bool has_kernel() const override { return codes_.has_value() || !shares_.empty(); }
  void fill_in(std::span<const DueRow> rows, BulkTerms& terms) override {
    if (!shares_.empty()) return fill_in_sums(rows, terms);
    if (!std::exchange(is_tabulated_, true)) modulation_.tabulate(tick_ + 1, table_);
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

  // The tables' exponentials must stay far within the range of doubles.
  bool suits_sums(const RuleContext& context) const {
    constexpr double kMostTimeConstants = 300;
    return context.numerics >= 3 && pairing_.lists() != nullptr &&
           modulation_.ages() <= kMostTimeConstants * std::min(spec_.tau_plus, spec_.tau_c) &&
           context.projection.synapses() >=
               kLeastSynapsesForSums * kPeriod * (modulation_.all_channels() - 1);
  }

  void fill_in_sums(std::span<const DueRow> rows, BulkTerms& terms) {
    const Tick now = tick_ + 1;
    if (!std::exchange(is_tabulated_, true)) modulation_.tabulate(now, shares_, entries_, moments_);
    const Decay& decay = modulation_.decay();
    const std::uint32_t ages = modulation_.ages();
    summed_rows_.clear();
    dopamine_rows_.clear();
    for (const auto& [row, stretch] : rows) {
      const auto first_age = static_cast<std::uint32_t>(now - stretch.from + pairing_.lead(stretch.delay));
      const auto last_age = static_cast<std::uint32_t>(first_age - (stretch.to - stretch.from));
      SummedRow& sums = summed_rows_.emplace_back(pairing_.summed_row(stretch, spec_.a_plus, spec_.a_minus));
      sums.to_entry += static_cast<std::int32_t>(ages - first_age);
      sums.scale /= shares_[first_age];
      const double left = decay(stretch.to - stretch.from);
      dopamine_rows_.push_back(
          {ages - first_age, ages - last_age, left, 1 / left, sums.scale / decay(last_age)});
    }
    terms.rule = SummedDopamineTerms{
        {&pairing_, summed_rows_.data(), entries_.data()},
        dopamine_rows_.data(),
        moments_.data(),
        modulation_.has_one_channel() ? std::nullopt : std::optional(modulation_.channels()),
        ages};
  }

  const Plasticity& spec_;
  const Precision precision_;
  Pairing pairing_;
  Modulation modulation_;
  std::optional<SpikeCodes> codes_;
  Tick tick_ = 0;
  bool is_tabulated_ = false;  // for that tick
  std::vector<DopamineSince> table_;
  // Instead of those codes and that table, for the kernel that sums pairs.
  std::vector<double> shares_;
  std::vector<DoublePair> entries_;
  std::vector<DoublePair> moments_;
  std::vector<SummedRow> summed_rows_;
  std::vector<DopamineRow> dopamine_rows_;
};

}  // namespace

std::unique_ptr<PlasticityRule> dopamine_rule(const RuleContext& context) {
  return std::make_unique<Dopamine>(context);
}

}  // namespace myelin::engine
