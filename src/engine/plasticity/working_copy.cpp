#include "engine/plasticity/working_copy.h"

namespace myelin::engine {
namespace {

// Aligned and padded for vectors.
template <class T>
std::span<T> room_in(std::vector<T>& memory, std::size_t size) {
  if (memory.size() < size + 2 * kLanes) memory.resize(2 * (size + kLanes));
  return {memory.data() + -std::bit_cast<std::uintptr_t>(memory.data()) % kCacheLine / sizeof(T), size};
}

}  // namespace

const SynapseValues& WorkingCopy::read(const PlasticSynapses& synapses, const Subrow& subrow) {
  places_ = {};
  return fill(synapses, subrow);
}

const SynapseValues& WorkingCopy::read(const PlasticSynapses& synapses, std::uint32_t strip,
                                       std::span<const std::uint32_t> places) {
  places_ = places.first(places.back() - places.front() < places.size() ? 0 : places.size());
  return fill(synapses, {0, strip, places.front(), static_cast<std::uint32_t>(places.size())});
}

const SynapseValues& WorkingCopy::fill(const PlasticSynapses& synapses, const Subrow& some) {
  const std::span<std::uint32_t> slots = room_in(slots_, some.size);
  values_ = {slots, room_in(weights_, some.size),
             room_in(eligibilities_, synapses.eligibilities.data() == nullptr ? 0 : some.size), some.first};
  std::uint32_t* const targets = room_in(targets_, some.size).data();
  const std::uint32_t first_slot = synapses.slots_of_strip(some.strip).first;
  const bool is_usual = places_.empty() && !synapses.precision.is_single() && !synapses.has_far_targets();
  kernels_ = is_usual ? exact_kernels() : nullptr;
  if (kernels_ != nullptr) {
    kernels_->read(synapses, first_slot, slots.data(), targets, values_);
  } else {
    for (std::size_t index = 0; index < some.size; ++index) {
      targets[index] = synapses.target(place_of(index));
      slots[index] = first_slot + targets[index];
      values_.weights[index] = synapses.weight(place_of(index));
    }
    for (std::size_t index = 0; double& eligibility : values_.eligibilities)
      eligibility = synapses.precision.at(synapses.eligibilities, place_of(index++));
  }
  std::fill_n(slots.data() + some.size, kLanes, slots.front());
  if (!values_.eligibilities.empty()) std::fill_n(values_.eligibilities.data() + some.size, kLanes, 0);
  return values_;
}

std::uint32_t WorkingCopy::write(PlasticSynapses& synapses, std::uint32_t seed, Kept kept) {
  const std::size_t size = values_.slots.size();
  std::uint32_t* const rounded = room_in(rounded_, size).data();
  const bool keeps_eligibilities = kept == Kept::kAll && !values_.eligibilities.empty();
  std::uint32_t checksum = 0;
  if (kernels_ != nullptr) {
    checksum = kernels_->write(
        values_, seed, rounded, kept == Kept::kAll ? &synapses.wide_weights[values_.place] : nullptr,
        keeps_eligibilities ? reinterpret_cast<double*>(synapses.eligibilities.data()) + values_.place
                            : nullptr);
  }
  for (std::size_t index = 0; kernels_ == nullptr && index < size; ++index) {
    const std::uint32_t dither = dither_of(seed, values_.slots[index]);
    const std::uint32_t weight = dithered(values_.weights[index], dither);
    rounded[index] = weight;
    if (kept == Kept::kAll) synapses.set_weight(place_of(index), weight);
    checksum += checksum_of(weight, dither);
    if (!keeps_eligibilities) continue;
    synapses.precision.set(synapses.eligibilities, place_of(index), values_.eligibilities[index]);
    checksum += checksum_of(synapses.precision.bits_of(values_.eligibilities[index]), ~dither);
  }
  return kept == Kept::kNothing ? 0 : checksum;
}

void WorkingCopy::send(SentWeights& sent, bool zeros) {
  const std::span<std::uint32_t> weights = room_in(rounded_, values_.slots.size());
  if (zeros) std::ranges::fill(weights, 0);
  sent.add_wanted(room_in(targets_, weights.size()), weights.data());
}

}  // namespace myelin::engine
