#include "engine/plasticity/pairing.h"

#include <cmath>

#include "base/errors.h"

namespace myelin::engine {

Tick lifetime_of_trace(const RuleContext& context) {
  return std::ceil((context.numerics == 1 ? 13 : 32) * context.plasticity.tau_plus);
}

Pairing::Pairing(const RuleContext& context, Tick period)
    : precision_(context.synapses.precision),
      dendritic_(context.plasticity.delay_is == Plasticity::DelayIs::kDendritic),
      slots_(context.synapses.slots),
      first_own_(context.synapses.own_slots.first - slots_.first),
      longest_shift_(2 * lead(context.projection.max_delay)),
      depth_(period + longest_shift_ + 2),
      epoch_(std::ceil(20 * context.plasticity.tau_minus)),
      plus_(context.plasticity.tau_plus, lifetime_of_trace(context)),
      minus_(context.plasticity.tau_minus, epoch_ + longest_shift_ + 1),
      feed_(context.own_targets(context.projection), {context.own}, depth_),
      spikes_(slots_.size(), depth_),
      traces_(precision_.zeros(slots_.size())) {
  if (!precision_.is_single() && depth_ <= SpikeLists::kDeepest)
    lists_.emplace(slots_.size(), depth_, context.first_tick);
  trace_before(context.first_tick - 1 - longest_shift_);
}

std::span<TargetRecord> Pairing::records() {
  if (records_.size() == 0) records_ = Buffer<TargetRecord>(slots_.size());
  return {records_.data(), records_.size()};
}

void Pairing::trace_before(Tick tick) {
  untraced_ = tick;
  origin_ = round_down(std::max<Tick>(tick, 0), epoch_);
}

void Pairing::set_trace(std::size_t index, double trace) {
  precision_.set(traces_, index, trace);
  if (records_.size() > 0) records_[index].trace = static_cast<float>(trace);
  if (lists_) lists_->set_trace(index, trace);
}

void Pairing::remember(Tick tick, std::span<const std::uint32_t> fired) {
  for (const std::uint32_t target : fired) {
    spikes_.prefetch(first_own_ + target);
    if (records_.size() > 0) prefetch_to_write(&records_[first_own_ + target]);
  }
  for (const std::uint32_t target : fired) spikes_.add(first_own_ + target, tick);
  if (lists_) lists_->add(first_own_, fired, tick);
}

void Pairing::end_visits(Tick tick) {
  if (lists_) lists_->prepare_for(tick);
  trace_before(tick - longest_shift_);
}

void Pairing::close(const Closing& some) {
  remember(some.tick, feed_.fired(some.tick, some));
  if (untraced_ <= 0) return;
  if (untraced_ == origin_) {
    const double share = precision_.rounded(minus_(epoch_));
    for (std::size_t index = first_own_ + some.targets.first; index < first_own_ + some.targets.last; ++index)
      set_trace(index, trace(index) * share);
  }
  const Tick fired = untraced_ - 1;
  const double rise = precision_.rounded(fired < origin_ ? minus_(1) : 1 / minus_(fired - origin_));
  const std::span<const std::uint32_t> targets = feed_.fired(fired, some);
  for (const std::uint32_t target : targets) {
    const std::size_t index = first_own_ + target;
    prefetch_to_write(&traces_[index * precision_.width()]);
    if (records_.size() > 0) prefetch_to_write(&records_[index]);
    if (lists_) prefetch_to_write(lists_->layer(0) + index);
  }
  for (const std::uint32_t target : targets)
    set_trace(first_own_ + target, trace(first_own_ + target) + rise);
}

double Pairing::target_trace(const Stretch& stretch, std::uint32_t slot) const {
  const Tick tick = stretch.to - 2 * lead(stretch.delay);
  const std::uint32_t index = slot - slots_.first;
  double sum = (lists_ ? lists_->trace(index) : trace(index)) * trace_factor(stretch);
  for_each_spike(index, untraced_ - 1, tick - 1, [&](Tick fired) { sum += minus_(tick - fired); });
  return sum;
}

SummedRow Pairing::summed_row(const Stretch& stretch, double a_plus, double a_minus) const {
  const auto time_of = [&](Tick tick) { return static_cast<std::int32_t>(lists()->time_of(tick)); };
  const std::int32_t from = time_of(stretch.from - 2 * lead(stretch.delay));
  const std::int32_t to = time_of(stretch.to - 2 * lead(stretch.delay));
  const std::int32_t untraced = time_of(untraced_);
  return {.from = from,
          .to = to,
          .plain_until = to == untraced ? to : untraced - 1,
          .to_entry = -from,
          .scale = a_plus * source_trace(stretch),
          .trace_factor = trace_factor(stretch),
          .a_minus = stretch.ends_in_spike ? a_minus : 0};
}

void Pairing::load(Bytes saved, Tick tick) {
  MYELIN_WELL_FORMED(precision_.are_sound(saved, slots_.size(), 1e30));
  traces_ = std::move(saved);
  if (lists_) lists_->clear(tick);
  for (std::size_t index = 0; index < slots_.size(); ++index) set_trace(index, trace(index));
  trace_before(tick - 1 - longest_shift_);
  spikes_.clear();
  for (Tick past = tick - depth_; past < tick; ++past) {
    if (lists_) lists_->prepare_for(past);
    remember(past, feed_.fired(past));
  }
}

}  // namespace myelin::engine
