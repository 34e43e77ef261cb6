// Where a module's neurons are kept. Spike sources have no state and take no input, so the others are
// numbered without them, by *slot*. Any group that takes input is then one range of slots.
#pragma once

#include <algorithm>

#include "model/model.h"

namespace myelin::engine {

inline bool is_empty(NeuronRange range) { return range.first >= range.last; }

inline NeuronRange overlap(NeuronRange a, NeuronRange b) {
  return {std::max(a.first, b.first), std::min(a.last, b.last)};
}

// The least range that holds both. Only `a` may be empty.
inline NeuronRange hull(NeuronRange a, NeuronRange b) {
  return is_empty(a) ? b : NeuronRange{std::min(a.first, b.first), std::max(a.last, b.last)};
}

// From a group's first neuron to its last.
inline NeuronRange extent(const Group& group) {
  return {group.ranges.front().first, group.ranges.back().last};
}

inline constexpr std::uint32_t kWidestBand = 16'384;

// Slots are cut into equal *bands*, each small enough for its input sums to stay in
// the first-level cache. Bands are also what threads share out. Synapses are drawn band by band, so the
// cut is part of the format, and depends on nothing but the module's populations and step.
class SlotLayout {
 public:
  explicit SlotLayout(const ModuleSpec& module) : SlotLayout(module, {0, module.size()}) {}
  // For a part, which computes only its `own` neurons and keeps the whole module's layout.
  SlotLayout(const ModuleSpec& module, NeuronRange own);

  // For what sees to only some of the own slots.
  SlotLayout owning(NeuronRange slots) const {
    SlotLayout narrower = *this;
    narrower.own_slots_ = slots;
    return narrower;
  }

  const ModuleSpec& module() const { return module_; }
  std::uint32_t slots() const { return first_slots_.back(); }
  std::uint32_t bands() const { return bands_; }
  std::uint32_t band_width() const { return band_width_; }
  bool has_wide_bands() const { return band_width_ > kWidestBand / 2; }
  // Of the bands from `first` up to `last`.
  NeuronRange slots_of_bands(std::uint32_t first, std::uint32_t last) const {
    return {std::min(first * band_width_, slots()), std::min(last * band_width_, slots())};
  }

  NeuronRange rest_of_band(std::uint32_t slot) const {
    return {slot, (slot / band_width_ + 1) * band_width_};
  }

  NeuronRange own_neurons() const { return own_neurons_; }
  NeuronRange own_slots() const { return own_slots_; }
  // At least one, even if there are no own slots.
  NeuronRange own_bands() const;
  // The own slots in about so many runs of bands: fewer if bands are few, and more if they are very many.
  // They are aligned as strips are.
  std::vector<NeuronRange> cut(unsigned slices) const;
  // Never inside out.
  NeuronRange own_among(NeuronRange slots) const {
    return {std::clamp(slots.first, own_slots_.first, own_slots_.last),
            std::clamp(slots.last, own_slots_.first, own_slots_.last)};
  }

  NeuronRange slots_of_population(std::size_t index) const {
    return {first_slots_[index], first_slots_[index + 1]};
  }
  NeuronRange slots_of(const Group& group) const;
  std::uint32_t slot_of(NeuronId neuron) const;
  std::size_t population_at(std::uint32_t slot) const;

 private:
  const ModuleSpec& module_;
  std::vector<std::uint32_t> first_slots_;  // of each population, and the end
  NeuronRange own_neurons_;
  NeuronRange own_slots_;
  std::uint32_t bands_;
  std::uint32_t band_width_;
};

}  // namespace myelin::engine
