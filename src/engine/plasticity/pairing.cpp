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
      traces_(slots_.size()) {}

void Pairing::remember(Tick tick) {
  const std::span<const std::uint32_t> fired = feed_.fired(tick);
  for (const std::uint32_t target : fired) spikes_.prefetch(first_own_ + target);
  for (const std::uint32_t target : fired) spikes_.add(first_own_ + target, tick);
}

void Pairing::close(Tick tick) {
  remember(tick);
  untraced_ = tick - longest_shift_;
  if (untraced_ <= 0) return;
  if (untraced_ == origin()) {
    const auto share = static_cast<float>(minus_(epoch_));
    for (float& trace : std::span(traces_.data(), traces_.size())) trace *= share;
  }
  const Tick fired = untraced_ - 1;
  const auto rise = static_cast<float>(fired < origin() ? minus_(1) : 1 / minus_(fired - origin()));
  for (const std::uint32_t target : feed_.fired(fired)) traces_[first_own_ + target] += rise;
}

double Pairing::target_trace(const Stretch& stretch, std::uint32_t slot) const {
  const Tick tick = stretch.to - 2 * lead(stretch.delay);
  double trace = traces_[slot - slots_.first] * minus_(tick - origin());
  spikes_.for_each(slot - slots_.first, untraced_ - 1, tick - 1,
                   [&](Tick fired) { trace += minus_(tick - fired); });
  return trace;
}

std::vector<float> Pairing::save() const { return {traces_.data(), traces_.data() + traces_.size()}; }

void Pairing::load(std::span<const float> saved, Tick tick) {
  MYELIN_WELL_FORMED(saved.size() == traces_.size());
  std::ranges::copy(saved, traces_.data());
  untraced_ = tick - 1 - longest_shift_;
  spikes_.clear();
  for (Tick past = tick - depth_; past < tick; ++past) remember(past);
}

}  // namespace myelin::engine
