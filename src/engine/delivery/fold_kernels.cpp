#include "engine/delivery/fold_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/delivery/fold_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/cells/state_prefetch.h"
#include "engine/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Zero in the other lanes.
template <bool kClears, class Lanes>
HWY_INLINE Words read_short(SumsView from, std::size_t slot, const Lanes& lanes) {
  const hn::Rebind<std::uint16_t, decltype(kWord)> narrow;
  std::uint16_t* place = from.shorts() + (slot - from.origin);
  const Words words = hn::PromoteTo(kWord, hn::Load(narrow, place));
  if constexpr (std::is_base_of_v<Whole, Lanes>) {
    if constexpr (kClears) hn::Store(hn::Zero(narrow), narrow, place);
    return words;
  }
  const auto mask = hn::RebindMask(kWord, lanes.mask());
  if constexpr (kClears)
    hn::Store(hn::DemoteTo(narrow, hn::BitCast(kInt, hn::IfThenZeroElse(mask, words))), narrow, place);
  return hn::IfThenElseZero(mask, words);
}

template <bool kClears, bool kShort, class Lanes>
HWY_INLINE Words read(SumsView from, std::size_t slot, const Lanes& lanes) {
  if constexpr (kShort) return read_short<kClears>(from, slot, lanes);
  std::uint32_t* place = from.sums + (slot - from.origin);
  const Words words = hn::Load(kWord, place);
  if constexpr (std::is_base_of_v<Whole, Lanes>) {
    if constexpr (kClears) hn::Store(hn::Zero(kWord), kWord, place);
    return words;
  }
  const auto mask = hn::RebindMask(kWord, lanes.mask());
  if constexpr (kClears) hn::Store(hn::IfThenZeroElse(mask, words), kWord, place);
  return hn::IfThenElseZero(mask, words);
}

template <bool kClears, bool kShort>
HWY_NOINLINE bool add_sums(NeuronRange slots, SumsView from, SumsView to) {
  Words bits = hn::Zero(kWord);
  for_each_vector(slots, [&bits, from, to](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
    std::uint32_t* place = to.sums + (slot - to.origin);
    const Words more = read<kClears, kShort>(from, slot, lanes);
    const Words sums = hn::Load(kWord, place) + (kShort ? more << hn::Set(kWord, from.shift) : more);
    hn::Store(sums, kWord, place);
    bits |= sums;
  });
  return !hn::AllFalse(kInt, hn::BitCast(kInt, bits) < hn::Zero(kInt));
}

inline std::size_t kind_of(SumsView sums) { return (sums.is_short ? 2 : 0) + (sums.clears ? 1 : 0); }

void join(NeuronRange slots, SumsView from, SumsView to, std::vector<std::uint32_t>& carries) {
  constexpr std::array kKernels = {add_sums<false, false>, add_sums<true, false>, add_sums<false, true>,
                                   add_sums<true, true>};
  if (!kKernels[kind_of(from)](slots, from, to)) return;
  for_each_vector(slots, [&](std::uint32_t slot, const auto& /*lanes*/) MYELIN_INLINE {
    std::uint32_t* place = to.sums + (slot - to.origin);
    const Words sums = hn::Load(kWord, place);
    const Mask carried = hn::RebindMask(kFloat, hn::BitCast(kInt, sums) < hn::Zero(kInt));
    if (hn::AllFalse(kFloat, carried)) return;
    std::array<std::uint32_t, kLanes> listed;
    carries.insert(carries.end(), listed.data(), append_lanes(carried, slot, listed.data()));
    hn::Store(sums & hn::Set(kWord, INT32_MAX), kWord, place);
  });
}

template <bool kClears, bool kShort>
HWY_NOINLINE void add_floats(NeuronRange slots, SumsView from, float unit, float* inputs) {
  StatePrefetch ahead;
  for_each_vector_by_lines(slots, [=](std::size_t slot, const auto& lanes) MYELIN_INLINE {
    if (lanes.kPrefetches) ahead(inputs + slot);
    const Floats sums = as_floats(read<kClears, kShort>(from, slot, lanes));
    lanes.store(hn::Load(kFloat, inputs + slot) + sums * splat(unit), inputs + slot);
  });
}

void fold(NeuronRange slots, SumsView from, float unit, float* inputs) {
  constexpr std::array kKernels = {add_floats<false, false>, add_floats<true, false>, add_floats<false, true>,
                                   add_floats<true, true>};
  kKernels[kind_of(from)](slots, from, unit * static_cast<float>(1U << from.shift), inputs);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(join);
HWY_EXPORT(fold);

void join_sums(NeuronRange slots, SumsView from, SumsView to, std::vector<std::uint32_t>& carries) {
  HWY_DYNAMIC_DISPATCH(join)(slots, from, to, carries);
}

void fold_sums(NeuronRange slots, SumsView from, float unit, float* inputs) {
  HWY_DYNAMIC_DISPATCH(fold)(slots, from, unit, inputs);
}

void fold_sums(NeuronRange slots, const Addend& addend, float* inputs) {
  if (addend.counts == nullptr) return;
  // They are only read.
  auto* const sums = reinterpret_cast<std::uint32_t*>(const_cast<std::uint16_t*>(addend.counts));
  fold_sums(slots, {.sums = sums, .origin = addend.origin, .clears = false, .is_short = true}, addend.unit,
            inputs);
}

void fold_sums(NeuronRange slots, const WideAddend& addend, float* inputs) {
  if (addend.sums != nullptr)
    fold_sums(overlap(slots, addend.touched), {addend.sums, addend.origin, true}, addend.unit, inputs);
}

}  // namespace myelin::engine
#endif
