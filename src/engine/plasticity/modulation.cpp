#include "engine/plasticity/modulation.h"

#include <cmath>
#include <ranges>

#include "base/errors.h"

namespace myelin::engine {

Modulation::Modulation(const RuleContext& context, Tick depth)
    : spec_(context.plasticity),
      modulator_(spec_.modulator.value()),
      least_(context.synapses.least),
      full_(context.synapses.full),
      places_(std::bit_ceil<std::uint64_t>(depth + 2)),
      decay_(spec_.tau_c, places_) {
  NeuronRange slots = context.synapses.shape.targets;
  std::uint32_t channels = modulator_.channels;
  if (modulator_.sensor) {
    const Sensor& sensor = context.model.sensors[*modulator_.sensor];
    slots = context.layout.slots_of(sensor.to);
    channels = sensor.channels;
    sample_ = std::ranges::find(context.wiring.sensors, *modulator_.sensor) - context.wiring.sensors.begin();
    gain_ = sensor.gain;
  } else {
    spikes_.emplace(modulator_.from, context.origins_of(modulator_.from), modulator_.delay);
    level_decay_ = exp(-1 / spec_.tau_n);
  }
  of_level_ = exp_slope(-1 / spec_.tau_c - (spikes_ ? 1 / spec_.tau_n : 0)) / context.synapses.unit;
  of_baseline_ = exp_slope(-1 / spec_.tau_c) / context.synapses.unit * spec_.b;

  const std::uint32_t width = slots.size() / channels;
  channel_of_ = Divider(width);
  first_channel_ = channel_of_(context.synapses.slots.first - slots.first);
  first_slot_ = slots.first + first_channel_ * width;
  channels_.resize(
      channel_of_(context.synapses.slots.last - 1 - first_slot_) + 1,
      {0, std::vector<double>(places_), std::vector<double>(places_), std::vector<std::uint64_t>(places_)});
}

void Modulation::raise_levels(Tick tick, const Intake& intake) {
  if (!spikes_) {
    const std::vector<float>& sample = intake.samples[sample_];
    MYELIN_CHECK(sample.empty() || sample.size() >= first_channel_ + channels_.size());
    for (std::size_t index = 0; !sample.empty() && index < channels_.size(); ++index) {
      channels_[index].level = std::clamp(sample[first_channel_ + index] * gain_, limits::kAmplitude.least,
                                          limits::kAmplitude.most);
    }
    return;
  }
  for (Channel& channel : channels_) channel.level *= level_decay_;
  const std::uint32_t width = modulator_.from.size() / modulator_.channels;
  for (const std::uint32_t source : spikes_->fired(tick - modulator_.delay)) {
    const std::uint32_t index = source / width - first_channel_;
    if (index < channels_.size()) channels_[index].level += 1 / spec_.tau_n;
  }
}

void Modulation::open(Tick tick, const Intake& intake) {
  raise_levels(tick, intake);
  for (Channel& channel : channels_) {
    const double integral = channel.level * of_level_ - of_baseline_;
    const bool turns = integral != 0 && std::exchange(channel.falling, integral < 0) != (integral < 0);
    channel.turns[place_of(tick)] = channel.turns[place_of(tick - 1)] + (turns ? 1 : 0);
    channel.variations[place_of(tick + 1)] = channel.variations[place_of(tick)] + std::abs(integral);
    channel.integrals[place_of(tick + 1)] = 0;
    for (Tick age = 0; integral != 0 && age < places_ - 1; ++age)
      channel.integrals[place_of(tick - age)] += decay_(age) * integral;
  }
}

void Modulation::follow(std::uint32_t slot, Tick from, Tick to, double& weight, double& eligibility) const {
  const Channel& channel = channels_[channel_of_(slot - first_slot_)];
  const auto has_not_turned = [&](Tick tick) {
    return channel.turns[place_of(tick)] == channel.turns[place_of(from)];
  };
  while (from < to && eligibility != 0) {
    // A weight that may meet a bound must be clipped wherever it turns round.
    const double reach =
        std::abs(eligibility) * (channel.variations[place_of(to)] - channel.variations[place_of(from)]);
    const bool is_clear = reach <= std::min(weight - least_, full_ - weight) || has_not_turned(to - 1);
    const Tick until =
        is_clear ? to : *std::ranges::partition_point(std::views::iota(from, to), has_not_turned);
    const double left = decay_(until - from);
    weight += eligibility * (channel.integrals[place_of(from)] - left * channel.integrals[place_of(until)]);
    weight = std::clamp(weight, least_, full_);
    eligibility *= left;
    from = until;
  }
}

void Modulation::load(std::vector<Channel> saved) {
  MYELIN_WELL_FORMED(saved.size() == channels_.size());
  const std::size_t places = places_;
  for (const Channel& channel : saved) {
    MYELIN_WELL_FORMED(channel.integrals.size() == places && channel.variations.size() == places &&
                       channel.turns.size() == places);
  }
  channels_ = std::move(saved);
}

}  // namespace myelin::engine
