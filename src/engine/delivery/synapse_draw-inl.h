// Turns a synapse's random word into its target and weight.
#if defined(MYELIN_ENGINE_SYNAPSE_DRAW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_SYNAPSE_DRAW_INL_H
#undef MYELIN_ENGINE_SYNAPSE_DRAW_INL_H
#else
#define MYELIN_ENGINE_SYNAPSE_DRAW_INL_H
#endif

#include <bit>
#include <cmath>

#include "engine/random/random.h"
#include "engine/simd-inl.h"
#include "engine/wiring/weights.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

using Kind = Weights::Kind;

#if HWY_TARGET <= HWY_SSE4

// An instruction that Highway lacks, at the width in use.
#undef MYELIN_X86
#if HWY_TARGET <= HWY_AVX3
#define MYELIN_X86(name) _mm512_##name
#elif HWY_TARGET == HWY_AVX2
#define MYELIN_X86(name) _mm256_##name
#else
#define MYELIN_X86(name) _mm_##name
#endif

// choose(), which leaves the words as they are. The choice of lane n is in lane lane_of_choice(n).
HWY_INLINE Words choices(Words words, Words count) {
  const auto even = hn::BitCast(kFloat, hn::MulEven(words, count));
  const auto odd = hn::BitCast(kFloat, hn::MulEven(Words{MYELIN_X86(srli_epi64)(words.raw, 32)}, count));
  return hn::BitCast(kWord, Floats{MYELIN_X86(shuffle_ps)(even.raw, odd.raw, _MM_SHUFFLE(3, 1, 3, 1))});
}

constexpr std::size_t lane_of_choice(std::size_t lane) { return lane ^ ((lane ^ lane >> 1U) & 1U) * 3; }

// For values that fit. Highway's conversion spends four more instructions on those that do not.
HWY_INLINE Words truncated(Floats values) { return {MYELIN_X86(cvttps_epi32)(values.raw)}; }

HWY_INLINE Words nearest(Floats values) { return {MYELIN_X86(cvtps_epi32)(values.raw)}; }

// Multiplies each half of a word as a fraction of 2^16.
HWY_INLINE Words times_halves(Words a, Words b) { return {MYELIN_X86(mulhi_epu16)(a.raw, b.raw)}; }

// For each byte, the sum of its two levels.
template <class Levels>
HWY_INLINE auto byte_levels(Words words) {
  const hn::Repartition<std::int8_t, decltype(kWord)> bytes;
  const auto levels = [&](const auto& table, Words halves) MYELIN_INLINE {
    const auto repeated = hn::LoadDup128(bytes, table.data());
#if HWY_TARGET == HWY_AVX3_DL
    return decltype(repeated){_mm512_permutexvar_epi8(halves.raw, repeated.raw)};  // needs no mask
#else
    return hn::TableLookupBytes(repeated, hn::BitCast(bytes, halves & hn::Set(kWord, 0x0f0f0f0f)));
#endif
  };
  return levels(Levels::kLow, words) + levels(Levels::kHigh, hn::ShiftRight<4>(words));
}

// Bell::at().
class Bells {
 public:
  HWY_INLINE explicit Bells(const Bell& bell)
      : of_bytes_(hn::Set(kWord, std::bit_cast<std::uint32_t>(bell.byte_factors))),
        of_pairs_(hn::Set(kWord, std::bit_cast<std::uint32_t>(bell.pair_factors))) {}

  template <class Levels = Bell>
  HWY_INLINE Ints at(Words words) const {
    return {MYELIN_X86(madd_epi16)(MYELIN_X86(maddubs_epi16)(of_bytes_.raw, byte_levels<Levels>(words).raw),
                                   of_pairs_.raw)};
  }

 private:
  Words of_bytes_;
  Words of_pairs_;
};

#else

template <class Function>
Words each_lane(Words words, const Function& function) {
  std::array<std::uint32_t, kWidth> lanes;
  hn::StoreU(words, kWord, lanes.data());
  for (std::uint32_t& lane : lanes) lane = function(lane);
  return hn::LoadU(kWord, lanes.data());
}

inline Words choices(Words words, Words count) {
  return each_lane(words, [&](std::uint32_t word) { return choose(word, hn::GetLane(count)); });
}

constexpr std::size_t lane_of_choice(std::size_t lane) { return lane; }

inline Words truncated(Floats values) { return hn::BitCast(kWord, hn::ConvertTo(kInt, values)); }

inline Words nearest(Floats values) {
  return each_lane(hn::BitCast(kWord, values),
                   [](std::uint32_t bits) { return std::lrint(std::bit_cast<float>(bits)); });
}

inline Words times_halves(Words a, Words b) {
  const Words low = hn::Set(kWord, 0xffff);
  return hn::AndNot(low, hn::ShiftRight<16>(a) * hn::ShiftRight<16>(b)) |
         hn::ShiftRight<16>((a & low) * (b & low));
}

class Bells {
 public:
  explicit Bells(const Bell& bell) : bell_(bell) {}

  template <class Levels = Bell>
  Ints at(Words words) const {
    return hn::BitCast(kInt, each_lane(words, [&](std::uint32_t word) { return bell_.at<Levels>(word); }));
  }

 private:
  Bell bell_;
};

#endif

// Gives weights in a unit that is 2^shift times smaller than their own.
//
// A lognormal weight is a chain of 80 cycles, and instructions that wait so long clog the processor. So this
// is a pipeline: a call takes each of several vectors a short step on, and returns the weights of the oldest.
template <Kind kKind>
class WeightDraw {
 public:
  // How many calls later the weights of some words come out.
  static constexpr std::size_t kLag = kKind == Kind::kLognormal                          ? 4
                                      : kKind == Kind::kPower                            ? 2
                                      : kKind == Kind::kNormal || kKind == Kind::kCoarse ? 1
                                                                                         : 0;

  // A word chooses among `choices` first.
  HWY_INLINE WeightDraw(const Weights& weights, int shift, std::uint32_t choices)
      : bells_(scaled(weights.bell, kKind == Kind::kBell ? shift : 0)),
        middle_(hn::Set(kWord, kKind == Kind::kBell     ? static_cast<std::uint32_t>(weights.offset) << shift
                               : kKind == Kind::kCoarse ? weights.coarse.offset
                                                        : weights.power.middle + kOctave)),
        most_(hn::Set(kWord, weights.power.most + kOctave)),
        stir_(hn::Set(kWord, kKind == Kind::kCoarse ? choices : kStir)),
        scale_(hn::Set(kWord, weights.coarse.scale)),
        shifts_(hn::Set(kWord, shift)),
        slope_(splat(weights.slope)),
        offset_(splat(weights.offset + (kKind == Kind::kLognormal ? 0 : kRounder))),
        bound_(splat(kKind == Kind::kLognormal ? weights.largest : kRounder)) {}

  HWY_INLINE Words operator()(Words words) {
    if constexpr (kKind == Kind::kListed) return (words & hn::Set(kWord, 0xffffff)) << shifts_;
    const Words stirred = words * stir_;
    if constexpr (kKind == Kind::kBell) return middle_ + hn::BitCast(kWord, bells_.at(stirred));
    if constexpr (kKind == Kind::kUniform) return rounded(line(as_floats(hn::ShiftRight<8>(stirred))));
    const Words weights = kKind == Kind::kCoarse
                              ? times_halves(middle_ + hn::BitCast(kWord, bell_), scale_) << shifts_
                          : kKind == Kind::kNormal ? rounded(line(hn::ConvertTo(kFloat, bell_)))
                          : kKind == Kind::kPower  ? whole_power()
                                                   : lognormal();
    bell_ = bells_.at<std::conditional_t<kKind == Kind::kCoarse, Coarse, Bell>>(stirred);
    return weights;
  }

 private:
  static constexpr std::uint32_t kOctave = 1U << 16U;

  static Bell scaled(Bell bell, int shift) {
    for (std::int16_t& factor : bell.pair_factors) factor = static_cast<std::int16_t>(factor << shift);
    return bell;
  }

  HWY_INLINE Floats line(Floats variable) const { return variable * slope_ + offset_; }
  HWY_INLINE Words rounded(Floats size) const {
    return (hn::BitCast(kWord, hn::Max(size, bound_)) - hn::BitCast(kWord, bound_)) << shifts_;
  }
  // No exponent passes 60. One below -80 gives 0 either way with AVX-512, and would wrap without.
  HWY_INLINE Words lognormal() {
    const Words weights = truncated(hn::Min(size_, bound_) + splat(0.5F)) << shifts_;
    size_ = power_.finish();
    power_.start(exponent_);
    exponent_ = line(hn::ConvertTo(kFloat, bell_));
    if constexpr (HWY_TARGET > HWY_AVX3) exponent_ = hn::Max(exponent_, splat(-80));
    return weights;
  }

  // The low halves go through the polynomial. The high ones are only multiplied by 65,535, which takes an
  // octave off.
  HWY_INLINE Words whole_power() {
    const Words bits = times_halves(terms_ + hn::Set(kWord, Power::kTerms[2] - kOctave), octaves_);
    const Words weights = nearest(hn::BitCast(kFloat, hn::ShiftLeft<7>(bits))) << shifts_;
    octaves_ = hn::Min(middle_ + hn::BitCast(kWord, bell_), most_);
    terms_ = times_halves(
        times_halves(hn::Set(kWord, Power::kTerms[0]), octaves_) + hn::Set(kWord, Power::kTerms[1]),
        octaves_);
    return weights;
  }

  Bells bells_;
  Words middle_;
  Words most_;
  Words stir_;
  Words scale_;
  Words shifts_;
  Floats slope_;
  Floats offset_;
  Floats bound_;
  // Between the steps.
  Ints bell_ = hn::Zero(kInt);
  Floats exponent_ = splat(0);
  PowerOfTwo power_{splat(0), splat(0), splat(0)};
  Floats size_ = splat(0);
  Words octaves_ = hn::Zero(kWord);
  Words terms_ = hn::Zero(kWord);
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
