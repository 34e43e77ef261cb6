#include "engine/delivery/partial_sums.h"

#include <bit>
#include <utility>

#include "engine/delivery/synapse_kernels.h"

namespace myelin::engine {

std::vector<SumSpace::Memory>& SumSpace::spare(std::size_t size) {
  const auto found = std::ranges::find_if(spare_, [&](const auto& some) { return some.first == size; });
  return (found != spare_.end() ? *found : spare_.emplace_back(size, std::vector<Memory>())).second;
}

void SumSpace::release(Use& use) {
  auto& [partial, memory, cleared] = use;
  if (memory.sums.data() == nullptr) return;
  memory.stale = {partial.touched.first - partial.origin, partial.touched.last - partial.origin};
  if (partial.is_short) memory.stale = {memory.stale.first / 2, (memory.stale.last + 1) / 2};
  spare(memory.sums.size()).push_back(std::move(memory));
}

void SumSpace::begin() {
  ++step_;
  for (; used_ > 0; --used_) release(uses_[used_ - 1]);
}

PartialSums& SumSpace::open(std::uint32_t channel, NeuronRange slots, bool is_short) {
  // Few sizes, since a thread sums for many modules.
  const std::size_t size = std::bit_ceil(is_short ? (slots.size() + 1) / 2 : slots.size());
  std::vector<Memory>& fitting = spare(size);
  if (fitting.empty()) fitting.push_back({Buffer<std::uint32_t>(size)});
  Use& use = used_ < uses_.size() ? uses_[used_] : uses_.emplace_back();
  use.memory = std::move(fitting.back());
  fitting.pop_back();
  const NeuronRange stale = std::exchange(use.memory.stale, {});
  if (!is_empty(stale)) std::fill_n(&use.memory.sums[stale.first], stale.size(), 0);
  use.cleared = 0;
  use.partial.carries.clear();
  use.partial = {.channel = channel,
                 .origin = slots.first,
                 .sums = use.memory.sums.data(),
                 .is_short = is_short,
                 .touched = {slots.first, slots.first},
                 .carries = std::move(use.partial.carries),
                 .in_cache_of = this,
                 .cold = std::exchange(use.memory.step, step_) != step_,
                 .index = used_++};
  return use.partial;
}

void SumSpace::note_cleared(const PartialSums& part, std::uint32_t slots) {
  Use& use = uses_[part.index];
  use.cleared += slots;
  if (use.cleared == part.touched.size()) spare(use.memory.sums.size()).push_back(std::move(use.memory));
}

void SumSpace::spill(const PartialSums& from, PartialSums& to) {
  to.touched = hull(to.touched, from.touched);
  join_sums(from.touched, view_of(from), view_of(to), to.carries);
  note_cleared(from, from.touched.size());
}

void SumSpace::fold(std::span<const PartialSums* const> parts, NeuronRange slots, float unit,
                    std::span<const Inlet> inlets, Carries adding, WideAddend* left) {
  const auto reached = [&](const PartialSums* part) { return overlap(part->touched, slots); };
  const auto takes_more = [&](const PartialSums* part) {
    return part->in_cache_of == this && !part->is_short;
  };
  const PartialSums* base = nullptr;  // to which the others are added
  std::size_t count = 0;
  NeuronRange all;
  for (const PartialSums* part : parts) {
    if (is_empty(reached(part))) continue;
    if (++count == 1 || takes_more(part)) base = part;
    all = hull(all, reached(part));
  }
  if (count == 0) return;
  if (count > 1 && !takes_more(base)) base = nullptr;
  if (scratch_.size() == 0) scratch_ = Buffer<std::uint32_t>(kWidestBand);
  const SumsView total =
      base != nullptr ? view_of(*base) : SumsView{scratch_.data(), slots.first / kLanes * kLanes, true};
  carries_.clear();
  for (const PartialSums* part : parts) {
    if (part != base && !is_empty(reached(part))) join_sums(reached(part), view_of(*part), total, carries_);
  }
  for (const PartialSums* part : parts) {
    if (is_empty(reached(part))) continue;
    std::ranges::copy_if(part->carries, std::back_inserter(carries_),
                         [&](std::uint32_t slot) { return slot - slots.first < slots.size(); });
    if (part->in_cache_of == this) note_cleared(*part, reached(part).size());
  }
  if (left != nullptr && base != nullptr && takes_more(base) && carries_.empty()) {
    *left = {base->sums, base->origin, unit, all};
    return;
  }
  for (const Inlet& inlet : inlets) {
    SumsView read = total;
    read.clears &= &inlet == &inlets.back();
    fold_sums(all, read, unit * inlet.factor, inlet.inputs);
  }
  const auto carry = [&](std::uint32_t slot, std::uint32_t times) {
    for (const auto [inputs, factor] : inlets)
      inputs[slot] += static_cast<float>(times) * (kCarry * unit * factor);
  };
  if (adding == Carries::kOneByOne) {
    for (const std::uint32_t slot : carries_) carry(slot, 1);
    return;
  }
  // The sums have been read, so this is free to count in.
  const auto count_of = [&](std::uint32_t slot) -> std::uint32_t& { return scratch_[slot - slots.first]; };
  for (const std::uint32_t slot : carries_) ++count_of(slot);
  for (const std::uint32_t slot : carries_) carry(slot, std::exchange(count_of(slot), 0));
}

}  // namespace myelin::engine
