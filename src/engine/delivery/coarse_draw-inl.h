// Draws coarse weights in lanes of 16 bits.
#if defined(MYELIN_ENGINE_COARSE_DRAW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_COARSE_DRAW_INL_H
#undef MYELIN_ENGINE_COARSE_DRAW_INL_H
#else
#define MYELIN_ENGINE_COARSE_DRAW_INL_H
#endif

#include "engine/delivery/synapse_draw-inl.h"
#include "engine/delivery/synapse_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

#if HWY_TARGET <= HWY_SSE4

inline constexpr hn::Repartition<std::uint16_t, decltype(kWord)> kShort;
inline constexpr std::uint32_t kShorts = 2 * kWidth;
using Shorts = hn::Vec<decltype(kShort)>;

class CoarseWeights {
 public:
  HWY_INLINE explicit CoarseWeights(const Subrows& subrows)
      : offset_(hn::Set(kShort, subrows.bundle.weights.coarse.offset)),
        scale_(hn::Set(kShort, subrows.bundle.weights.coarse.scale)),
        factor_(hn::Set(kShort, 1U << subrows.shift)) {}

  // A synapse's word times its strip's width has 48 bits: the target, this fraction, and 16 more.
  HWY_INLINE Shorts of(Shorts fractions) const {
    const Shorts factors =
        hn::Set(kShort, Coarse::kBell.byte_factors[3] << 8U | Coarse::kBell.byte_factors[2]);
    const auto levels = byte_levels<Coarse>(hn::BitCast(kWord, fractions));
    return hn::MulHigh(Shorts{MYELIN_X86(maddubs_epi16)(factors.raw, levels.raw)} + offset_, scale_) *
           factor_;
  }

 private:
  Shorts offset_;
  Shorts scale_;
  Shorts factor_;
};

#endif

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
