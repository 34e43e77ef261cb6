#include "engine/plasticity/pairing.h"

#include <cmath>

#include "base/errors.h"

namespace myelin::engine {

Tick lifetime_of_trace(const Plasticity& plasticity) { return std::ceil(13 * plasticity.tau_plus); }

Pairing::Pairing(const RuleContext& context, Tick period)
    : dendritic_(context.plasticity.delay_is == Plasticity::DelayIs::kDendritic),
      slots_(context.synapses.slots),
      first_own_(context.synapses.own_slots.first - slots_.first),
      longest_shift_(2 * lead(context.projection.max_delay)),
      depth_(period + longest_shift_ + 2),
      epoch_(std::ceil(20 * context.plasticity.tau_minus)),
      plus_(context.plasticity.tau_plus, lifetime_of_trace(context.plasticity)),
      minus_(context.plasticity.tau_minus, epoch_ + longest_shift_ + 1),
      feed_(clipped(context.projection.to, context.layout.own_neurons()), {context.own}, depth_),
      spikes_(slots_.size(), depth_),
      records_(slots_.size()) {
  trace_before(context.first_tick - 1 - longest_shift_);
}

void Pairing::trace_before(Tick tick) {
  untraced_ = tick;
  origin_ = round_down(std::max<Tick>(tick, 0), epoch_);
}

void Pairing::remember(Tick tick) {
  const std::span<const std::uint32_t> fired = feed_.fired(tick);
  for (const std::uint32_t target : fired) spikes_.prefetch(first_own_ + target);
  for (const std::uint32_t target : fired) spikes_.add(first_own_ + target, tick);
}

void Pairing::close(Tick tick) {
  remember(tick);
  trace_before(tick - longest_shift_);
  if (untraced_ <= 0) return;
  if (untraced_ == origin_) {
    const auto share = static_cast<float>(minus_(epoch_));
    for (TargetRecord& record : records()) record.trace *= share;
  }
  const Tick fired = untraced_ - 1;
  const auto rise = static_cast<float>(fired < origin_ ? minus_(1) : 1 / minus_(fired - origin_));
  for (const std::uint32_t target : feed_.fired(fired)) records_[first_own_ + target].trace += rise;
}

double Pairing::target_trace(const Stretch& stretch, std::uint32_t slot) const {
  const Tick tick = stretch.to - 2 * lead(stretch.delay);
  double trace = records_[slot - slots_.first].trace * trace_factor(stretch);
  spikes_.for_each(slot - slots_.first, untraced_ - 1, tick - 1,
                   [&](Tick fired) { trace += minus_(tick - fired); });
  return trace;
}

std::vector<float> Pairing::save() const {
  std::vector<float> traces(records_.size());
  for (std::size_t index = 0; index < traces.size(); ++index) traces[index] = records_[index].trace;
  return traces;
}

void Pairing::load(std::span<const float> saved, Tick tick) {
  MYELIN_WELL_FORMED(saved.size() == records_.size());
  MYELIN_WELL_FORMED(std::ranges::all_of(saved, [](float trace) { return trace >= 0 && trace < 1e30F; }));
  for (std::size_t index = 0; index < saved.size(); ++index) records_[index].trace = saved[index];
  trace_before(tick - 1 - longest_shift_);
  spikes_.clear();
  for (Tick past = tick - depth_; past < tick; ++past) remember(past);
}

}  // namespace myelin::engine
