#include "engine/delivery/slice_input.h"

namespace myelin::engine {

SliceInput::SliceInput(SlotLayout layout)
    : layout_(std::move(layout)),
      first_band_(layout_.own_bands().first),
      lags_(layout_.module(), layout_),
      channels_(layout_.module(), layout_) {
  for (std::uint32_t band = first_band_; band < layout_.own_bands().last; ++band)
    bands_.emplace_back(layout_, lags_, band);
}

void SliceInput::add(const Bundle& bundle, std::span<const InputChannels::Origin> origins) {
  if (!bundle.is_banded()) return channels_.add(bundle, origins);
  for (BandInput& band : bands_) band.add(bundle, origins);
}

void SliceInput::plan_channels() {
  for (BandInput& band : bands_) band.plan_channels();
  channels_.plan_channels();
  const auto is_used = [](const InputChannel& channel) { return !channel.routes.empty(); };
  if (std::ranges::any_of(channels_.channels(), is_used))
    others_.emplace(std::move(channels_), layout_, std::array{layout_.own_slots()}, 1);
}

std::uint64_t SliceInput::deliver(NeuronRange band, Step step, Delivery::Workspace& workspace,
                                  Upcoming& upcoming, CellState& state, BandSums* left) {
  const std::uint64_t events = band_at(band).deliver(step, workspace.space, upcoming, state, left);
  if (!others_) return events;
  if (band.first == layout_.own_slots().first) others_->open(step, 1, false);
  return events + others_->deliver(step, layout_.own_slots(), band, workspace, upcoming, state);
}

void SliceInput::restore(Step step) {
  for (BandInput& band : bands_) band.restore(step);
  if (others_) others_->restore(step);
}

void SliceInput::follow_gains(Step step) {
  for (BandInput& band : bands_) {
    if (band.is_stale()) band.restore(step);
  }
}

}  // namespace myelin::engine
