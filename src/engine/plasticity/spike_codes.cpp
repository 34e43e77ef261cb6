#include "engine/plasticity/spike_codes.h"

#include <cmath>
#include <numbers>

namespace myelin::engine {
namespace {

constexpr int kFractionBits = 48;
constexpr int kCodesInOctave = 1 << (23 - kCodeShift);
constexpr int kOctaves = 30;  // without the lowest, which has no floats, and the highest, where codes stop
constexpr int kTicksAtOnce = 16'384;
constexpr int kTicksAhead = 1024;             // of the records, that have codes too
constexpr double kSlowestExponential = 1000;  // tau_plus: a longer one would give two ticks the same code

Tick lag_of(const RuleContext& context, const Pairing& pairing) {
  return std::max<Tick>(2 * pairing.lead(context.projection.min_delay) - 1, 0);
}

Tick span_of(const RuleContext& context, const Pairing& pairing, Tick period) {
  return period + 2 * pairing.lead(context.projection.max_delay) - lag_of(context, pairing) + 1;
}

double spare_octaves(const RuleContext& context, Tick span) {
  return kOctaves - span * std::numbers::log2e / context.plasticity.tau_plus;
}

}  // namespace

bool SpikeCodes::can_be_exponential(const RuleContext& context, const Pairing& pairing, Tick period) {
  return context.plasticity.tau_plus <= kSlowestExponential &&
         spare_octaves(context, span_of(context, pairing, period)) >= 2;
}

SpikeCodes::SpikeCodes(const RuleContext& context, Pairing& pairing, Tick period, bool exponential)
    : spec_(context.plasticity),
      pairing_(pairing),
      records_(pairing.records()),
      first_own_(context.synapses.own_slots.first - context.synapses.slots.first),
      exponential_(exponential),
      rough_(context.numerics == 1),
      lag_(lag_of(context, pairing)),
      span_(span_of(context, pairing, period)),
      step_(std::ldexp(exponential ? std::numbers::log2e / spec_.tau_plus : 1, kFractionBits)),
      leap_(exponential ? static_cast<int>(spare_octaves(context, span_)) : kTicksAtOnce),
      feed_(context.own_targets(context.projection), {context.own}, lag_ + span_ + 1),
      values_(exponential ? std::bit_ceil<std::uint64_t>(span_ + 1) : 0) {
  restore(context.first_tick);
}

// Counted from before any tick that has a code, so that it is positive.
__int128_t SpikeCodes::position_of(Tick tick) const {
  return __int128_t{tick + 2 * kMaxDelay + span_} * step_;
}

__int128_t SpikeCodes::base_at(Tick tick) const {
  return ((position_of(tick) >> kFractionBits) / leap_ + 1) * leap_;
}

std::uint32_t SpikeCodes::code(Tick tick) const {
  if (!exponential_) return base_ - (position_of(tick) >> kFractionBits) + kTicksAhead;
  return (std::bit_cast<std::uint32_t>(static_cast<float>(value(tick))) + (1U << (kCodeShift - 1))) >>
         kCodeShift;
}

void SpikeCodes::set_value(Tick tick) {
  if (!exponential_) return;
  const __int128_t octaves = position_of(tick);
  const __int128_t whole = octaves >> kFractionBits;
  const double fraction = std::ldexp(static_cast<double>(octaves - (whole << kFractionBits)), -kFractionBits);
  values_[tick & (values_.size() - 1)] =
      std::ldexp(exp(-fraction * std::numbers::ln2), static_cast<int>(base_ - whole) - 126);
}

void SpikeCodes::record(Tick tick, std::span<const std::uint32_t> fired) {
  const std::uint16_t newest = code(tick);
  for (const std::uint32_t target : fired) prefetch_to_write(&records_[first_own_ + target]);
  for (const std::uint32_t target : fired) {
    auto& spikes = records_[first_own_ + target].spikes;
    spikes = {newest, spikes[0], spikes[1], spikes[2], spikes[3], spikes[4]};
  }
}

void SpikeCodes::end_visits(Tick tick) {
  const __int128_t before = std::exchange(base_, base_at(newest_ = tick - lag_));
  ageing_ = static_cast<int>(base_ - before) * (exponential_ ? kCodesInOctave : 1);
  for (Tick past = newest_ - (ageing_ > 0 ? span_ : 0); past <= newest_; ++past) set_value(past);
}

void SpikeCodes::close(const Closing& some) {
  if (ageing_ > 0) age_codes(records_.subspan(first_own_ + some.targets.first, some.targets.size()), ageing_);
  record(newest_, feed_.fired(newest_, some));
}

PairTerms SpikeCodes::fill_in(std::span<const DueRow> rows, BulkTerms& terms) const {
  terms.records = records_.data();
  for (std::size_t index = 0; RowTerms & row : terms.rows) {
    const Stretch& stretch = rows[index++].stretch;
    const Tick shift = 2 * pairing_.lead(stretch.delay);
    row.scale = static_cast<float>(spec_.a_plus * pairing_.source_trace(stretch));
    row.limits = code(stretch.from - shift) | code(stretch.to - shift) << 16U;
    row.depression = static_cast<float>(spec_.a_minus * pairing_.trace_factor(stretch));
  }
  return {code(pairing_.untraced() - 1), static_cast<float>(spec_.a_minus), octaves_in_a_tick(spec_.tau_plus),
          octaves_in_a_tick(spec_.tau_minus), rough_};
}

void SpikeCodes::restore(Tick tick) {
  newest_ = tick - lag_ - 1;
  base_ = base_at(newest_);
  age_codes(records_, UINT16_MAX);
  for (Tick past = newest_ - span_; past <= newest_; ++past) {
    set_value(past);
    record(past, feed_.fired(past));
  }
}

}  // namespace myelin::engine
