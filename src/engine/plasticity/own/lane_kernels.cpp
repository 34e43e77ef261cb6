#include "engine/plasticity/own/lane_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/plasticity/own/lane_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/doubles-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// The least double that rounds to no float.
inline constexpr double kPastFloats = 0x1.ffffffp127;

// Calls visit(values, their first lane). Those past the end are 0.
HWY_INLINE void for_all_doubles(std::span<const double> values, const auto& visit) {
  std::size_t at = 0;
  for (; at + kDoubles <= values.size(); at += kDoubles) visit(doubles_at(&values[at]), at);
  if (at < values.size())
    visit(hn::IfThenElseZero(hn::FirstN(kDouble, values.size() - at), doubles_at(&values[at])), at);
}

Inspection inspect_all(std::span<const double> values) {
  Longs sums = hn::Zero(kLong);
  DoubleMask finite = hn::FirstN(kDouble, kDoubles);
  for_all_doubles(values, [&](Doubles some, std::size_t /*at*/) MYELIN_INLINE {
    const Longs bits = hn::BitCast(kLong, some);
    sums = sums + (bits ^ hn::ShiftRight<32>(bits));
    finite = hn::And(finite, hn::Abs(some) < doubles(kPastFloats));
  });
  sums = sums & longs(UINT32_MAX);  // or their signed sum overflows
  return {static_cast<std::uint32_t>(hn::GetLane(hn::SumOfLanes(kLong, sums))), hn::AllTrue(kDouble, finite)};
}

// The vector form of weight_band_of() and unit_of_band().
bool split_all(std::span<const double> weights, BandedWeights& split) {
  std::uint32_t* const bands = split.bands.data();
  std::uint32_t* const sizes = split.sizes.data();
  const hn::Rebind<float, decltype(kDouble)> few_floats;
  DoubleMask finite = hn::FirstN(kDouble, kDoubles);
  for_all_doubles(weights, [&](Doubles some, std::size_t at) MYELIN_INLINE {
    const DoubleMask fits = hn::Abs(some) < doubles(kPastFloats);
    finite = hn::And(finite, fits);
    hn::StoreU(hn::BitCast(hn::RebindToUnsigned<decltype(few_floats)>(),
                           hn::DemoteTo(few_floats, hn::IfThenElseZero(fits, some))),
               hn::RebindToUnsigned<decltype(few_floats)>(), sizes + at);
  });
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
  const Words usual = words(bands[0]);
  std::uint32_t* unusual = split.unusual.data();
  for (std::size_t at = 0; at < weights.size(); at += kWidth) {
    const Words band = hn::Load(kWord, bands + at);
    hn::Store(hn::IfThenElseZero(band == usual, hn::Load(kWord, sizes + at)), kWord, &split.usual_sizes[at]);
    const Mask others = hn::RebindMask(kFloat, hn::And(band != usual, band != words(0)));
    unusual = append_lanes(hn::And(others, hn::FirstN(kFloat, weights.size() - at)), at, unusual);
  }
  split.unusual_count = unusual - split.unusual.data();
  return hn::AllTrue(kDouble, finite);
}

HWY_INLINE void copy_words(const void* table, const std::uint32_t* places, double* to) {
#pragma GCC unroll 2
  for (std::size_t at = 0; at < kWidth; at += kDoubles)
    hn::StoreU(load_entries(kDouble, table, places + at), kDouble, to + at);
}

void look_up_all(const double* table, std::span<const std::uint32_t> indices, double* to) {
  std::size_t at = 0;
  for (; at + kWidth <= indices.size(); at += kWidth) copy_words(table, &indices[at], to + at);
  if (at == indices.size()) return;
  alignas(64) std::array<std::uint32_t, kWidth> rest;
  hn::Store(hn::IfThenElseZero(hn::FirstN(kWord, indices.size() - at), hn::LoadU(kWord, &indices[at])), kWord,
            rest.data());
  copy_words(table, rest.data(), to + at);
}

void look_up_timed(const double* table, const TimedPlaces& places, std::uint32_t count, double* to) {
  const auto [first, later, earlier, last, rings] = places;
  alignas(64) std::array<std::uint32_t, kTileSlots> listed;
  for (std::size_t at = 0; at < count; at += kWidth) {
    const Words time = hn::Set(kWord, first) + hn::LoadU(kWord, later + at) - hn::LoadU(kWord, earlier + at);
    hn::Store((time & hn::Set(kWord, last)) + hn::LoadU(kWord, rings + at), kWord, &listed[at]);
  }
  look_up_all(table, std::span(listed).first(count), to);
}

// In short loops, so that many misses overlap, and a record is still in cache when its values are read.
void read_all_links(const LinkTable& table, std::span<const std::uint32_t> indices, const LinkLanes& to) {
  constexpr std::size_t kAtOnce = 128;
  const Words last = hn::Set(kWord, table.last);
  const Words words_each = hn::Set(kWord, table.words_each);
  const Words tick = hn::Set(kWord, to.tick);
  alignas(64) std::array<std::uint32_t, kAtOnce> places;
  for (std::size_t first = 0; first < indices.size(); first += kAtOnce) {
    const std::size_t count = std::min(kAtOnce, indices.size() - first);
    for (std::size_t at = 0; at < count; at += kWidth) {
      const Words some = (hn::LoadU(kWord, &indices[first + at]) & last) * words_each;
      hn::Store(hn::IfThenElseZero(hn::FirstN(kWord, count - at), some), kWord, &places[at]);
    }
    const LinkTable::Word* const words = table.words;
    std::uint32_t* const spikes = to.spikes + first;
    std::uint32_t* const ages = to.ages + first;
    for (std::size_t at = 0; at < count; at += kWidth) {
      Halves links;
#pragma GCC unroll 2
      for (std::size_t half = 0; half < links.size(); ++half)
        links[half] = load_entries(kDouble, words, &places[at + half * kDoubles]);
      const auto [spike, since] = words_of(links);
      hn::StoreU(spike, kWord, spikes + at);
      hn::StoreU(tick - since, kWord, ages + at);
    }
    for (const LinkTable::Word* values = words; double* const column : to.columns) {
      ++values;
      for (std::size_t at = 0; at < count; at += kWidth) copy_words(values, &places[at], column + first + at);
    }
  }
}

void skip_all_newer(const LinkTable& spikes, std::uint32_t last, std::span<std::uint32_t> numbers) {
  for (std::size_t at = 0; at < numbers.size(); at += kWidth) {
    const Ints ahead = hn::BitCast(kInt, hn::Set(kWord, last) - hn::LoadU(kWord, &numbers[at]));
    const auto newer = hn::And(ahead < hn::Zero(kInt), hn::FirstN(kInt, numbers.size() - at));
    for (std::uint32_t bits = bits_of(kInt, newer); bits != 0; bits &= bits - 1) {
      std::uint32_t& number = numbers[at + std::countr_zero(bits)];
      number = spikes.words[std::size_t{number & spikes.last} * spikes.words_each].link.spike;
    }
  }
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
HWY_EXPORT(read_all_links);
HWY_EXPORT(skip_all_newer);
HWY_EXPORT(look_up_all);
HWY_EXPORT(look_up_timed);
HWY_EXPORT(keep_all_missed);
HWY_EXPORT(fill_doubles);
HWY_EXPORT(fill_words);
HWY_EXPORT(widen_all);

Inspection inspect(std::span<const double> values) { return HWY_DYNAMIC_DISPATCH(inspect_all)(values); }

bool split_into_bands(std::span<const double> weights, BandedWeights& split) {
  return HWY_DYNAMIC_DISPATCH(split_all)(weights, split);
}

void read_links(const LinkTable& table, std::span<const std::uint32_t> indices, const LinkLanes& to) {
  HWY_DYNAMIC_DISPATCH(read_all_links)(table, indices, to);
}

void skip_newer(const LinkTable& spikes, std::uint32_t last, std::span<std::uint32_t> numbers) {
  HWY_DYNAMIC_DISPATCH(skip_all_newer)(spikes, last, numbers);
}

void look_up_lanes(const double* table, std::span<const std::uint32_t> indices, double* to) {
  HWY_DYNAMIC_DISPATCH(look_up_all)(table, indices, to);
}

void look_up_lanes(const double* table, const TimedPlaces& places, std::uint32_t count, double* to) {
  HWY_DYNAMIC_DISPATCH(look_up_timed)(table, places, count, to);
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
