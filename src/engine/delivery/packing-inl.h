// Draws short subrows several to a vector. A counter gives a *quad* of four words, and AVX-512 draws four
// quads at once, which need not be of one subrow. The words come out in another order, which no sum notices.
#if defined(MYELIN_ENGINE_PACKING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_PACKING_INL_H
#undef MYELIN_ENGINE_PACKING_INL_H
#else
#define MYELIN_ENGINE_PACKING_INL_H
#endif

#include "engine/delivery/synapse_kernels.h"
#include "engine/random/generator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

#if HWY_TARGET <= HWY_AVX3

class Packer {
  static constexpr std::size_t kMostRows = 128;
  static constexpr std::uint32_t kLongest = 32;  // subrow

 public:
  static constexpr std::size_t kMostWords = kMostRows * kLongest;

  HWY_INLINE explicit Packer(const Subrows& subrows)
      : subrows_(subrows),
        generator_(subrows.bundle.key, {0, 0, subrows.bundle.strips_before() + subrows.strip, 0}) {}

  // Appends the words of some rows from `index` on, unless few rows are left or one of them is long.
  HWY_INLINE bool pack(std::size_t& index, std::uint32_t* words, std::size_t& filled) const {
    const std::size_t rows = std::min(kMostRows, (subrows_.rows.size() - index) / kWidth * kWidth);
    Quads quads;
    std::size_t count = 0;
    for (std::size_t first = index; first < index + rows; first += kWidth) {
      if (!list(first, quads, count)) return false;
    }
    hn::StoreU(hn::Zero(kWord), kWord, quads.places + count);
    for (std::size_t first = 0; first < count; first += kWidth)
      filled = draw(quads, first, words + filled) - words;
    index += rows;
    return rows != 0;
  }

 private:
  struct Quads {
    alignas(64) std::uint32_t rows[kMostWords / 4 + kWidth];
    // The quad's number in its subrow, and above that byte how many words the subrow has from there on.
    alignas(64) std::uint32_t places[kMostWords / 4 + kWidth];
  };

  HWY_INLINE bool list(std::size_t first, Quads& quads, std::size_t& count) const {
    const LocatedSubrows& located = subrows_.located;
    const auto half = [&](std::size_t at) MYELIN_INLINE {
      const hn::Repartition<std::uint64_t, decltype(kWord)> wide;
      return hn::BitCast(kWord,
                         hn::ShiftRightSame(hn::LoadU(wide, located.sizes + at), located.reader.shift));
    };
    const Words sizes =
        hn::ConcatEven(kWord, half(first + kWidth / 2), half(first)) & hn::Set(kWord, located.reader.mask);
    if (!hn::AllFalse(kWord, sizes > hn::Set(kWord, kLongest))) return false;
    const Words rows = hn::LoadU(kWord, &subrows_.rows[first]);
    Words places = hn::ShiftLeft<8>(sizes);
    for (std::uint32_t drawn = 0;; drawn += 4, places -= hn::Set(kWord, (4U << 8U) - 1)) {
      const auto more = sizes > hn::Set(kWord, drawn);
      // Going on for as long as a usual subrow lasts keeps this predictable.
      if (drawn >= subrows_.bundle.usual_subrow && hn::AllFalse(kWord, more)) return true;
      hn::StoreU(hn::Compress(rows, more), kWord, quads.rows + count);
      hn::StoreU(hn::Compress(places, more), kWord, quads.places + count);
      count += hn::CountTrue(kWord, more);
    }
  }

  HWY_INLINE std::uint32_t* draw(const Quads& quads, std::size_t first, std::uint32_t* words) const {
    const Words rows = hn::Load(kWord, quads.rows + first);
    const Words places = hn::Load(kWord, quads.places + first);
    const Words numbers = places & hn::Set(kWord, 0xff);
    const Words left = hn::ShiftRight<8>(places);
    const Words lanes = hn::Iota(kWord, 0) & hn::Set(kWord, 3);
#pragma GCC unroll 4
    for (std::uint32_t quad = 0; quad < kWidth; quad += 4) {
      const Words entry = hn::ShiftRight<2>(hn::Iota(kWord, 4 * quad));
      const Words counters = {_mm512_maskz_permutex2var_epi32(
          0x3333, numbers.raw, (entry + hn::ShiftLeft<4>(lanes)).raw, rows.raw)};
      const auto real = lanes < Words{_mm512_permutexvar_epi32(entry.raw, left.raw)};
      hn::StoreU(hn::Compress(generator_.draw(counters), real), kWord, words);
      words += hn::CountTrue(kWord, real);
    }
    return words;
  }

  const Subrows& subrows_;
  Generator generator_;
};

#endif

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
