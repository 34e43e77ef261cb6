#include "engine/cells/slot_layout.h"

#include <bit>

#include "base/errors.h"
#include "engine/buffer.h"
#include "model/wiring.h"

namespace myelin::engine {
namespace {

// Threads share finer steps by whole bands only, so a small module needs more of them.
std::uint32_t bands_for_fine_steps(std::uint32_t slots) {
  // A node leaves a core free, so this shares out evenly on machines with 8, 16 and 32.
  constexpr std::uint32_t kEnough = 28;
  constexpr std::uint32_t kNarrowest = 2048;
  if (slots < kEnough * kNarrowest) return std::bit_floor(std::max(slots / kNarrowest, 1U));
  return round_up((slots + kWidestBand - 1) / kWidestBand, kEnough);
}

}  // namespace

SlotLayout::SlotLayout(const ModuleSpec& module, NeuronRange own)
    : module_(module), first_slots_{0}, own_neurons_(own) {
  for (const Population& population : module.populations) {
    first_slots_.push_back(slots() + (is_source(population.cell) ? 0 : population.neurons.size()));
    if (is_source(population.cell)) continue;
    const auto [first, last] = population.neurons;
    own_slots_.first += std::clamp(own.first, first, last) - first;
    own_slots_.last += std::clamp(own.last, first, last) - first;
  }
  bands_ = module.steps > 1 ? bands_for_fine_steps(slots())
                            : std::bit_ceil((slots() + kWidestBand - 1) / kWidestBand);
  band_width_ = round_up((slots() + bands_ - 1) / bands_, kLanes);
}

NeuronRange SlotLayout::own_bands() const {
  if (is_empty(own_slots_)) return {0, 1};
  return {own_slots_.first / band_width_,
          own_slots_.last == slots() ? bands_ : (own_slots_.last - 1) / band_width_ + 1};
}

std::vector<NeuronRange> SlotLayout::cut(unsigned slices) const {
  const NeuronRange own = own_bands();
  std::uint32_t step = std::bit_floor(std::max(own.size() / slices, 1U));
  // Long slices leave threads idle at the end of a tick, and four bands hold most strips.
  if (step > 4 && slices >= 16) step /= 2;
  // A part of a large module has that one's wide strips. Sharing them costs more than having few slices.
  const bool has_wide_strips = bands_ >= 64 && own.size() < bands_ && module_.steps == 1;
  while (has_wide_strips && step < 4 && own.size() / (2 * step) > slices / 3) step *= 2;
  std::vector<NeuronRange> runs;
  for (std::uint32_t band = round_down(own.first, step); band < own.last; band += step) {
    const NeuronRange slots = own_among(slots_of_bands(band, band + step));
    if (!is_empty(slots)) runs.push_back(slots);
  }
  return runs;
}

std::uint32_t SlotLayout::slot_of(NeuronId neuron) const {
  const Population& population = population_of(module_, neuron);
  MYELIN_CHECK(!is_source(population.cell));
  return first_slots_[&population - module_.populations.data()] + (neuron - population.neurons.first);
}

NeuronRange SlotLayout::slots_of(const Group& group) const {
  const NeuronRange neurons = extent(group);
  const NeuronRange slots = {slot_of(neurons.first), slot_of(neurons.last - 1) + 1};
  MYELIN_CHECK(slots.size() == group.size() || group.scattered);
  return slots;
}

std::size_t SlotLayout::population_at(std::uint32_t slot) const {
  return std::ranges::upper_bound(first_slots_, slot) - first_slots_.begin() - 1;
}

}  // namespace myelin::engine
