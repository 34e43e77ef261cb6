// DelayDraw in bulk. A model with hundreds of distributions has none of their tables in cache, so this works
// each delay out, and asks the table only where that is too close to call.
#include "engine/wiring/delay_draw.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/wiring/delay_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// It may fuse multiplies with adds, since no result depends on the last bits.
HWY_INLINE Floats polynomial(const auto& terms, Floats x) {
  Floats sum = splat(terms[0]);
#pragma GCC unroll 8
  for (std::size_t at = 1; at < terms.size(); ++at) sum = hn::MulAdd(sum, x, splat(terms[at]));
  return sum;
}

// Chebyshev fits: of log2(1 + x), and of how many deviations leave a normal tail of 2^-(x + 2)^2.
inline constexpr std::array kLogarithm = {-0.024568535F, 0.11761308F, -0.27269756F,  0.45450849F,
                                          -0.71731278F,  1.4424535F,  2.4434387e-06F};
inline constexpr std::array kDeviationsOfTail = {-0.00039238718F, 0.0012038121F, -0.0018751617F,
                                                 0.0039629885F,   -0.010819791F, 0.028638874F,
                                                 -0.078215568F,   1.4090103F,    1.5341215F};
inline constexpr float kLeastFittedTail = 0x1p-10F;

std::uint32_t* estimate(DelayDraw::Curve curve, const std::uint32_t* words, std::uint32_t size,
                        std::uint32_t factor, std::uint32_t* delays, std::uint32_t* unsure) {
  for (std::uint32_t at = 0; at < size; at += kWidth) {
    const Words drawn = hn::LoadU(kWord, words + at) * hn::Set(kWord, factor);
    const Floats from_half = hn::MulAdd(as_floats(hn::ShiftRight<1>(drawn)), splat(curve.kept * 0x1p-31F),
                                        splat(curve.too_short - 0.5F));
    const Floats tail = splat(0.5F) - hn::Abs(from_half);
    const Words bits = hn::BitCast(kWord, hn::Max(tail, splat(kLeastFittedTail)));
    const Floats fraction = (hn::BitCast(kFloat, bits & hn::Set(kWord, 0x7fffff)) | splat(1)) - splat(1);
    const Floats halvings =
        splat(127) - as_floats(hn::ShiftRight<23>(bits)) - polynomial(kLogarithm, fraction);
    const Floats deviations = polynomial(kDeviationsOfTail, hn::Sqrt(halvings) - splat(2));
    const Floats delay =
        hn::Clamp(hn::MulAdd(hn::CopySign(deviations, from_half), splat(curve.sd), splat(curve.mean)),
                  splat(0), splat(curve.longest));
    const Floats rounded = delay + splat(kRounder);
    hn::StoreU(hn::BitCast(kWord, rounded) & hn::Set(kWord, UINT16_MAX), kWord, delays + at);
    const Mask close = hn::Abs(delay - (rounded - splat(kRounder))) >
                       hn::NegMulAdd(halvings, splat(curve.error), splat(0.5F));
    unsure = append_lanes(hn::Or(close, tail < splat(kLeastFittedTail)), at, unsure);
  }
  return unsure;
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(estimate);

void DelayDraw::draw_all(std::span<const std::uint32_t> words, std::uint32_t factor,
                         std::uint32_t* delays) const {
  constexpr std::size_t kAtOnce = 1024;
  std::array<std::uint32_t, kAtOnce + kLanes> unsure;
  for (std::size_t first = 0; first < words.size(); first += kAtOnce) {
    const std::uint32_t size = std::min(words.size() - first, kAtOnce);
    std::uint32_t* const end =
        HWY_DYNAMIC_DISPATCH(estimate)(curve_, &words[first], size, factor, delays + first, unsure.data());
    for (const std::uint32_t at : std::span(unsure.data(), end)) {
      if (at < size) delays[first + at] = (*this)(words[first + at] * factor, last_words_.size());
    }
  }
}

}  // namespace myelin::engine
#endif
