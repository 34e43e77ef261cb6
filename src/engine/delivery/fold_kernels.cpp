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
HWY_INLINE Words read(SumsView from, std::size_t slot, const Lanes& lanes) {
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

template <bool kClears>
HWY_NOINLINE bool add_sums(NeuronRange slots, SumsView from, SumsView to) {
  Words bits = hn::Zero(kWord);
  for_each_vector(slots, [&bits, from, to](std::uint32_t slot, const auto& lanes) MYELIN_INLINE {
    std::uint32_t* place = to.sums + (slot - to.origin);
    const Words sums = hn::Load(kWord, place) + read<kClears>(from, slot, lanes);
    hn::Store(sums, kWord, place);
    bits |= sums;
  });
  return !hn::AllFalse(kInt, hn::BitCast(kInt, bits) < hn::Zero(kInt));
}

void join(NeuronRange slots, SumsView from, SumsView to, std::vector<std::uint32_t>& carries) {
  if (!(from.clears ? add_sums<true> : add_sums<false>)(slots, from, to)) return;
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

template <bool kClears>
HWY_NOINLINE void add_floats(NeuronRange slots, SumsView from, float unit, float* inputs) {
  StatePrefetch ahead;
  for_each_vector_by_lines(slots, [=](std::size_t slot, const auto& lanes) MYELIN_INLINE {
    if (lanes.kPrefetches) ahead(inputs + slot);
    const Floats sums = as_floats(read<kClears>(from, slot, lanes));
    lanes.store(hn::Load(kFloat, inputs + slot) + sums * splat(unit), inputs + slot);
  });
}

void fold(NeuronRange slots, SumsView from, float unit, float* inputs) {
  (from.clears ? add_floats<true> : add_floats<false>)(slots, from, unit, inputs);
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

}  // namespace myelin::engine
#endif
