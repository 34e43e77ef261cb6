// The present level of each of a modulator's channels that reach a part.
#pragma once

#include "engine/plasticity/rule.h"

namespace myelin::engine {

class ModulatorLevels {
 public:
  explicit ModulatorLevels(const RuleContext& context);

  // They are then those at the start of the tick, with its spikes or its sample.
  void open(Tick tick, const Intake& intake);
  std::vector<double>& levels() { return levels_; }
  const std::vector<double>& levels() const { return levels_; }
  // The logarithm of the factor by which they fall in a tick.
  double decay_rate() const { return decay_rate_; }

  std::uint32_t channel_of(std::uint32_t slot) const { return channel_of_(slot - kept_.first_slot); }
  Channels channels() const { return kept_; }
  std::uint32_t all_channels() const { return all_channels_; }

 private:
  const Modulator& modulator_;
  double decay_rate_ = 0;
  double level_decay_ = 1;
  double rise_ = 0;  // at a spike
  std::optional<SpikeFeed> spikes_;
  std::size_t sample_ = 0;  // which of a tick's, without spikes
  double gain_ = 0;
  std::uint32_t all_channels_;
  std::uint32_t first_channel_ = 0;  // that is kept
  Channels kept_;
  Divider channel_of_{1};
  std::vector<double> levels_;
};

}  // namespace myelin::engine
