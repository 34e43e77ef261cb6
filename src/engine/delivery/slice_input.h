// The static synapses onto a run of slots, for one thread that shares no work with others. It needs nothing
// of them but their spikes, so it can go as many steps alone as the least delay allows.
#pragma once

#include "engine/delivery/band_input.h"
#include "engine/delivery/delivery.h"

namespace myelin::engine {

class SliceInput {
 public:
  // For the layout's own slots.
  explicit SliceInput(SlotLayout layout);
  SliceInput(const SliceInput&) = delete;

  // As in InputChannels.
  void add(const Bundle& bundle, std::span<const InputChannels::Origin> origins);
  void plan_channels();

  // Whether each band can take its steps without the others. If not, all must take each step in turn.
  bool has_separate_bands() const { return !others_; }
  // For the own slots of one band, as in BandInput.
  void admit(NeuronRange band, Step first, std::uint32_t steps) { band_at(band).admit(first, steps); }
  // Then this, with a fresh workspace for each step.
  std::uint64_t deliver(NeuronRange band, Step step, Delivery::Workspace& workspace, Upcoming& upcoming,
                        CellState& state, BandSums* left = nullptr);
  // These two need separate bands.
  BandSums& sums_for(NeuronRange band, BandSums& scratch) { return band_at(band).sums_for(scratch); }
  void sum_ahead() { bands_.front().sum_ahead(); }

  void restore(Step step);
  // Before a step for which interventions may have scaled a bundle.
  void follow_gains(Step step);

 private:
  BandInput& band_at(NeuronRange slots) { return bands_[slots.first / layout_.band_width() - first_band_]; }

  const SlotLayout layout_;
  const std::uint32_t first_band_;
  const InputChannels lags_;
  std::deque<BandInput> bands_;
  // The bundles that are not banded.
  InputChannels channels_;  // until they are planned
  std::optional<Delivery> others_;
};

}  // namespace myelin::engine
