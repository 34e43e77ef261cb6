#include "engine/plasticity/own/lane_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/plasticity/own/lane_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/doubles-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// The least double that rounds to no float.
inline constexpr double kPastFloats = 0x1.ffffffp127;

Inspection inspect_all(std::span<const double> values) {
  Longs sums = hn::Zero(kLong);
  DoubleMask finite = hn::FirstN(kDouble, kDoubles);
  for (std::size_t at = 0; at < values.size(); at += kDoubles) {
    const Doubles some = hn::IfThenElseZero(hn::FirstN(kDouble, values.size() - at), doubles_at(&values[at]));
    const Longs bits = hn::BitCast(kLong, some);
    sums = sums + (bits ^ hn::ShiftRight<32>(bits));
    finite = hn::And(finite, hn::Abs(some) < doubles(kPastFloats));
  }
  return {static_cast<std::uint32_t>(hn::GetLane(hn::SumOfLanes(kLong, sums))), hn::AllTrue(kDouble, finite)};
}

// The vector form of weight_band_of() and unit_of_band().
bool split_all(std::span<const double> weights, std::uint32_t* bands, std::uint32_t* sizes) {
  const hn::Rebind<float, decltype(kDouble)> few_floats;
  DoubleMask finite = hn::FirstN(kDouble, kDoubles);
  for (std::size_t at = 0; at < weights.size(); at += kDoubles) {
    const Doubles some =
        hn::IfThenElseZero(hn::FirstN(kDouble, weights.size() - at), doubles_at(&weights[at]));
    const DoubleMask fits = hn::Abs(some) < doubles(kPastFloats);
    finite = hn::And(finite, fits);
    hn::StoreU(hn::BitCast(hn::RebindToUnsigned<decltype(few_floats)>(),
                           hn::DemoteTo(few_floats, hn::IfThenElseZero(fits, some))),
               hn::RebindToUnsigned<decltype(few_floats)>(), sizes + at);
  }
  const auto words = [](std::uint32_t value) MYELIN_INLINE { return hn::Set(kWord, value); };
  for (std::size_t at = 0; at < weights.size(); at += kWidth) {
    const Words bits = hn::LoadU(kWord, sizes + at);
    const Words size = bits & words(INT32_MAX);
    const Words sevenths = hn::Max(hn::ShiftRight<11>(hn::ShiftRight<23>(size) * words(293)), words(3));
    const Floats per_unit = hn::BitCast(kFloat, hn::ShiftLeft<23>(words(254 + 19) - sevenths * words(7)));
    const Words units = hn::BitCast(kWord, hn::NearestInt(hn::BitCast(kFloat, size) * per_unit));
    hn::StoreU(hn::IfThenZeroElse(units == words(0), sevenths + sevenths + hn::ShiftRight<31>(bits)), kWord,
               bands + at);
    hn::StoreU(units, kWord, sizes + at);
  }
  return hn::AllTrue(kDouble, finite);
}

std::uint32_t keep_all_missed(LaneSpikes from, std::uint32_t count, std::uint32_t last, LaneSpikes to) {
  std::uint32_t kept = 0;
  for (std::uint32_t at = 0; at < count; at += kWidth) {
    const Words spikes = hn::LoadU(kWord, from.spikes + at);
    const Words spans = hn::LoadU(kWord, from.spans + at);
    const Mask missed = hn::And(hn::RebindMask(kFloat, hn::Set(kWord, last) - spikes < spans),
                                hn::FirstN(kFloat, count - at));
    const auto order = hn::IndicesFromVec(kWord, marked_lanes(missed));
    hn::StoreU(hn::TableLookupLanes(hn::LoadU(kWord, from.lanes + at), order), kWord, to.lanes + kept);
    hn::StoreU(hn::TableLookupLanes(spikes, order), kWord, to.spikes + kept);
    hn::StoreU(hn::TableLookupLanes(spans, order), kWord, to.spans + kept);
    kept += hn::CountTrue(kFloat, missed);
  }
  return kept;
}

void fill_doubles(double* to, std::size_t count, double value) {
  for (std::size_t at = 0; at < count; at += kDoubles) hn::StoreU(doubles(value), kDouble, to + at);
}

void fill_words(std::uint32_t* to, std::size_t count, std::uint32_t value) {
  for (std::size_t at = 0; at < count; at += kWidth) hn::StoreU(hn::Set(kWord, value), kWord, to + at);
}

void widen_all(std::uint32_t* to, std::size_t count, const std::uint16_t* from) {
  const hn::Rebind<std::uint16_t, decltype(kWord)> narrow;
  for (std::size_t at = 0; at < count; at += kWidth)
    hn::StoreU(hn::PromoteTo(kWord, hn::LoadU(narrow, from + at)), kWord, to + at);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(inspect_all);
HWY_EXPORT(split_all);
HWY_EXPORT(keep_all_missed);
HWY_EXPORT(fill_doubles);
HWY_EXPORT(fill_words);
HWY_EXPORT(widen_all);

Inspection inspect(std::span<const double> values) { return HWY_DYNAMIC_DISPATCH(inspect_all)(values); }

bool split_into_bands(std::span<const double> weights, std::uint32_t* bands, std::uint32_t* sizes) {
  return HWY_DYNAMIC_DISPATCH(split_all)(weights, bands, sizes);
}

std::uint32_t keep_missed(LaneSpikes from, std::uint32_t count, std::uint32_t last, LaneSpikes to) {
  return HWY_DYNAMIC_DISPATCH(keep_all_missed)(from, count, last, to);
}

void fill_lanes(double* to, std::size_t count, double value) {
  HWY_DYNAMIC_DISPATCH(fill_doubles)(to, count, value);
}

void fill_lanes(std::uint32_t* to, std::size_t count, std::uint32_t value) {
  HWY_DYNAMIC_DISPATCH(fill_words)(to, count, value);
}

void widen_targets(std::uint32_t* to, std::size_t count, const std::uint16_t* from) {
  HWY_DYNAMIC_DISPATCH(widen_all)(to, count, from);
}

}  // namespace myelin::engine
#endif
