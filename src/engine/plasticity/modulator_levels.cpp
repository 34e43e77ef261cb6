#include "engine/plasticity/modulator_levels.h"

#include "base/errors.h"
#include "engine/numerics.h"

namespace myelin::engine {

ModulatorLevels::ModulatorLevels(const RuleContext& context)
    : modulator_(context.plasticity.modulator.value()), all_channels_(modulator_.channels) {
  NeuronRange slots = context.synapses.shape.targets;
  if (modulator_.sensor) {
    const Sensor& sensor = context.model.sensors[*modulator_.sensor];
    if (sensor.to.module == context.projection.to.module) slots = context.layout.slots_of(sensor.to);
    all_channels_ = sensor.channels;
    sample_ = std::ranges::find(context.wiring.sensors, *modulator_.sensor) - context.wiring.sensors.begin();
    gain_ = sensor.gain;
  } else {
    spikes_.emplace(modulator_.from, context.origins_of(modulator_.from), modulator_.delay);
    decay_rate_ = -1 / context.plasticity.tau_n;
    level_decay_ = exp(decay_rate_);
    rise_ = context.steps_in_a_ms() / context.plasticity.tau_n;
  }
  const std::uint32_t width = slots.size() / all_channels_;
  channel_of_ = Divider(width);
  first_channel_ = channel_of_(context.synapses.slots.first - slots.first);
  kept_ = {slots.first + first_channel_ * width, width};
  levels_.resize(channel_of_(context.synapses.slots.last - 1 - kept_.first_slot) + 1);
}

void ModulatorLevels::open(Tick tick, const Intake& intake) {
  if (!spikes_) {
    const std::vector<float>& sample = intake.samples[sample_];
    MYELIN_CHECK(sample.empty() || sample.size() >= first_channel_ + levels_.size());
    for (std::size_t index = 0; !sample.empty() && index < levels_.size(); ++index) {
      levels_[index] = std::clamp(sample[first_channel_ + index] * gain_, limits::kAmplitude.least,
                                  limits::kAmplitude.most);
    }
    return;
  }
  for (double& level : levels_) level *= level_decay_;
  const std::uint32_t width = modulator_.from.size() / modulator_.channels;
  for (const std::uint32_t source : spikes_->fired(tick - modulator_.delay)) {
    const std::uint32_t index = source / width - first_channel_;
    if (index < levels_.size()) levels_[index] += rise_;
  }
}

}  // namespace myelin::engine
