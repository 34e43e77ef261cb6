// Produces the targets of a shuffled bundle. See shuffle.h.
#if defined(MYELIN_ENGINE_SHUFFLE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_SHUFFLE_INL_H
#undef MYELIN_ENGINE_SHUFFLE_INL_H
#else
#define MYELIN_ENGINE_SHUFFLE_INL_H
#endif

#include "engine/generator-inl.h"
#include "engine/synapse_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr hn::CappedTag<std::uint16_t, std::size_t{2} * kLanes> kHalf;
inline constexpr std::uint32_t kHalves = hn::MaxLanes(kHalf);
using Halves = hn::Vec<decltype(kHalf)>;

// Returns the new end, and may write a whole vector.
HWY_INLINE std::uint16_t* append_halves(Halves values, hn::Mask<decltype(kHalf)> kept, std::uint16_t* to) {
#if HWY_TARGET > HWY_AVX3_DL && HWY_TARGET <= HWY_SSE4
  // As in marked_lanes(), Highway's Compress is slow here.
  alignas(64) static constexpr auto kBytesOfLanes = [] {
    std::array<std::array<std::uint16_t, 8>, 256> table{};
    for (std::uint32_t bits = 0; bits < table.size(); ++bits) {
      for (std::uint32_t lane = 0, count = 0; lane < 8; ++lane) {
        if ((bits >> lane & 1U) != 0) table[bits][count++] = 0x100 + 0x202 * lane;
      }
    }
    return table;
  }();
  const hn::FixedTag<std::uint16_t, 8> eight;
  std::array<std::uint8_t, 8> bits;
  alignas(64) std::array<std::uint16_t, kHalves> lanes;
  hn::StoreMaskBits(kHalf, kept, bits.data());
  hn::Store(values, kHalf, lanes.data());
#pragma GCC unroll 4
  for (std::size_t part = 0; part < kHalves / 8; ++part) {
    const auto order = hn::Load(eight, kBytesOfLanes[bits[part]].data());
    hn::StoreU(hn::TableLookupBytes(hn::Load(eight, &lanes[8 * part]), order), eight, to);
    to += std::popcount(bits[part]);
  }
  return to;
#else
  hn::StoreU(hn::Compress(values, kept), kHalf, to);
  return to + hn::CountTrue(kHalf, kept);
#endif
}

inline constexpr std::uint32_t kKeysAtOnce = 32;

// The permutations of one strip. Numbers lie in the high bits of their lanes, so that they wrap by
// themselves.
class Permuter {
 public:
  // Of several rows. Each is in both halves of its word, so that a load spreads it.
  struct Keys {
    alignas(64) std::array<Quad, kKeysAtOnce> factors;
    alignas(64) std::array<Quad, kKeysAtOnce> terms;
  };

  HWY_INLINE explicit Permuter(std::uint32_t targets)
      : bits_(static_cast<int>(Shuffle::bits_for(targets))),
        deck_(Shuffle::deck(bits_)),
        used_(hn::Set(kHalf, UINT16_MAX << (16 - bits_))),
        last_target_(hn::Set(kHalf, targets - 1)) {}

  // Finds the rows that have places, and returns their number.
  HWY_INLINE std::size_t draw_keys(const Subrows& subrows, NeuronRange among, std::uint32_t* found,
                                   Keys& keys) const {
    return draw_keys(subrows, among, hn::GetLane(used_), found, keys);
  }

  // Appends the targets in some places, without the padding. It takes as long as for `least` places or more.
  HWY_INLINE std::uint16_t* append(const Keys& keys, std::size_t row, NeuronRange places, std::uint32_t least,
                                   std::uint16_t* to) const {
    const std::uint16_t* cards =
        deck_ + (((keys.terms[row][Shuffle::kCut] >> (32 - bits_)) + places.first) & ((1U << bits_) - 1));
    const std::uint16_t* const end = cards + std::max(places.size(), least);
    const Halves before = spread(keys.terms[row][Shuffle::kBefore]);
    const Halves first = spread(keys.factors[row][0]);
    const Halves second = spread(keys.factors[row][1]);
    const Halves third = spread(keys.factors[row][2]);
    const Halves after = spread(keys.terms[row][Shuffle::kAfter]);
    const auto folded = [&](Halves numbers) MYELIN_INLINE {
      return numbers ^ (hn::ShiftRightSame(numbers, bits_ / 2) & used_);
    };
    const Halves count = hn::Set(kHalf, places.size());
    Halves index = hn::Iota(kHalf, 0);
    do {
      const Halves mixed = folded(folded((hn::LoadU(kHalf, cards) + before) * first) * second);
      const Halves targets = hn::ShiftRightSame(mixed * third + after, 16 - bits_);
      to = append_halves(targets, hn::AndNot(targets > last_target_, index < count), to);
      index += hn::Set(kHalf, kHalves);
    } while ((cards += kHalves) < end);
    return to;
  }

 private:
  static HWY_INLINE Halves spread(const std::uint32_t& both) {
#if HWY_TARGET <= HWY_SSE4
    return hn::BitCast(kHalf, hn::Set(kWord, both));
#else
    return hn::Set(kHalf, both);
#endif
  }

  static HWY_NOINLINE std::size_t draw_keys(const Subrows& subrows, NeuronRange among, std::uint32_t used,
                                            std::uint32_t* found, Keys& keys) {
    const Shuffle& shuffle = subrows.bundle.shuffle;
    const std::uint32_t strip = subrows.bundle.strips_before() + subrows.strip;
    const Divider source_of(subrows.bundle.rows_per_source);
    const LocatedSubrows located = subrows.located;
    const std::uint32_t* const rows = subrows.rows.data();
    alignas(64) std::array<Quad, kKeysAtOnce> quads;
    for (std::size_t first = 0; first < kKeysAtOnce; first += std::max(kWidth / 4, 1U))
      hn::Store(hn::Zero(kWord), kWord, quads[first].data());
    std::size_t count = 0;
    for (std::uint32_t index = among.first; index < among.last; ++index) {
      found[count] = index;
      quads[count][1] = source_of(rows[index]);
      count += located.reader.size(located.sizes[index]) != 0 ? 1 : 0;
    }
#if HWY_TARGET <= HWY_SSE4
    Generator generator(shuffle.key, {0, 0, strip, 0});
    for (std::size_t first = 0; first < count; first += kWidth / 4) {
      const Words drawn = generator.draw(hn::Load(kWord, quads[first].data()));
      const Words factors = hn::ShiftLeft<16>(drawn | hn::Set(kWord, 1));
      const Words terms = drawn & hn::Set(kWord, used << 16U);
      hn::Store(factors | hn::ShiftRight<16>(factors), kWord, keys.factors[first].data());
      hn::Store(terms | hn::ShiftRight<16>(terms), kWord, keys.terms[first].data());
    }
#else
    for (std::size_t row = 0; row < count; ++row) {
      for (std::size_t key = 0; const std::uint32_t word : shuffle.key.draw({0, quads[row][1], strip, 0})) {
        keys.factors[row][key] = ((word & 0xffffU) | 1U) * 0x10001;
        keys.terms[row][key++] = (word >> 16U & used) * 0x10001;
      }
    }
#endif
    return count;
  }

  int bits_;
  const std::uint16_t* deck_;
  Halves used_;
  Halves last_target_;
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
