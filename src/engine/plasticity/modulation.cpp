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
      ages_(depth + 1),
      places_(std::bit_ceil(ages_ + 1)),
      decay_(spec_.tau_c, places_),
      all_channels_(modulator_.channels) {
  NeuronRange slots = context.synapses.shape.targets;
  if (modulator_.sensor) {
    const Sensor& sensor = context.model.sensors[*modulator_.sensor];
    if (sensor.to.module == context.projection.to.module) slots = context.layout.slots_of(sensor.to);
    all_channels_ = sensor.channels;
    sample_ = std::ranges::find(context.wiring.sensors, *modulator_.sensor) - context.wiring.sensors.begin();
    gain_ = sensor.gain;
  } else {
    spikes_.emplace(modulator_.from, context.origins_of(modulator_.from), modulator_.delay);
    level_decay_ = exp(-1 / spec_.tau_n);
    rise_ = context.steps_in_a_ms() / spec_.tau_n;
  }
  const double unit = context.synapses.unit * context.steps_in_a_ms();  // since levels are by the ms
  of_level_ = exp_slope(-1 / spec_.tau_c - (spikes_ ? 1 / spec_.tau_n : 0)) / unit;
  of_baseline_ = exp_slope(-1 / spec_.tau_c) / unit * spec_.b;

  const std::uint32_t width = slots.size() / all_channels_;
  channel_of_ = Divider(width);
  first_channel_ = channel_of_(context.synapses.slots.first - slots.first);
  kept_ = {slots.first + first_channel_ * width, width};
  channels_.resize(
      channel_of_(context.synapses.slots.last - 1 - kept_.first_slot) + 1,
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
    if (index < channels_.size()) channels_[index].level += rise_;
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
  const Channel& channel = channels_[channel_of_(slot - kept_.first_slot)];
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

void Modulation::tabulate(Tick now, std::vector<DopamineSince>& table) const {
  // Far past any bound, and its products stay numbers.
  const auto narrowed = [](double value) { return static_cast<float>(std::clamp(value, -1e20, 1e20)); };
  table.resize(channels_.size() * ages_);
  for (DopamineSince* next = table.data(); const Channel& channel : channels_) {
    for (Tick tick = now; tick > now - ages_; --tick) {
      *next++ = {narrowed(channel.integrals[place_of(tick)]),
                 narrowed(channel.variations[place_of(now)] - channel.variations[place_of(tick)]),
                 static_cast<std::uint32_t>(channel.turns[place_of(tick - 1)]),
                 static_cast<std::uint32_t>(channel.turns[place_of(tick)])};
    }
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
