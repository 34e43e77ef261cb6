#include "engine/cells/band_states.h"

namespace myelin::engine {
namespace {

void copy_slots(NeuronRange slots, const CellState& from, CellState& to) {
  for (std::size_t array = 0; array < from.arrays(); ++array)
    std::copy_n(from.array(array) + slots.first, slots.size(), to.array(array) + slots.first);
}

}  // namespace

BandStates::BandStates(CellState& whole, const SlotLayout& layout, unsigned threads)
    : whole_(whole), width_(layout.band_width()), first_band_(layout.own_bands().first) {
  if (threads == 1 || layout.module().steps == 1 || layout.own_bands().size() == 1 || layout.has_wide_bands())
    return;
  for (std::uint32_t band = first_band_; band < layout.own_bands().last; ++band) {
    const NeuronRange slots = layout.own_among(layout.slots_of_bands(band, band + 1));
    bands_.push_back({slots, CellState(whole, slots)});
  }
}

void BandStates::join() {
  if (!are_apart_) return;
  for (const auto& [slots, state] : bands_) copy_slots(slots, state, whole_);
  are_apart_ = false;
}

void BandStates::set_apart() {
  if (are_apart_ || bands_.empty()) return;
  for (auto& [slots, state] : bands_) copy_slots(slots, whole_, state);
  are_apart_ = true;
}

}  // namespace myelin::engine
