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

// The permutations of one strip. Numbers lie in the high bits of their lanes, so that they wrap by
// themselves.
class Permuter {
 public:
  HWY_INLINE explicit Permuter(std::uint32_t targets)
      : bits_(static_cast<int>(Shuffle::bits_for(targets))),
        deck_(Shuffle::deck(bits_)),
        used_(aligned(UINT16_MAX)),
        last_target_(hn::Set(kHalf, targets - 1)) {}

  // Appends the targets in some places, without the padding. It takes as long as for `least` places or more.
  HWY_INLINE std::uint16_t* append(const Shuffle::Keys& keys, NeuronRange places, std::uint32_t least,
                                   std::uint16_t* to) const {
    const std::uint16_t* const cards = deck_ + ((keys.cut + places.first) & ((1U << bits_) - 1));
    const Halves before = aligned(keys.before);
    const auto factor = [&](std::size_t round)
                            MYELIN_INLINE { return hn::Set(kHalf, keys.factors[round] | 1U); };
    const Halves first = factor(0);
    const Halves second = factor(1);
    const Halves third = factor(2);
    const Halves after = aligned(keys.after);
    const auto folded = [&](Halves numbers) MYELIN_INLINE {
      return numbers ^ (hn::ShiftRightSame(numbers, bits_ / 2) & used_);
    };
    const Halves count = hn::Set(kHalf, places.size());
    Halves index = hn::Iota(kHalf, 0);
    for (std::uint32_t done = 0; done < std::max(places.size(), least); done += kHalves) {
      const Halves mixed = folded(folded((hn::LoadU(kHalf, cards + done) + before) * first) * second);
      const Halves targets = hn::ShiftRightSame(mixed * third + after, 16 - bits_);
      to = append_halves(targets, hn::AndNot(targets > last_target_, index < count), to);
      index += hn::Set(kHalf, kHalves);
    }
    return to;
  }

 private:
  HWY_INLINE Halves aligned(std::uint32_t number) const { return hn::Set(kHalf, number << (16 - bits_)); }

  int bits_;
  const std::uint16_t* deck_;
  Halves used_;
  Halves last_target_;
};

inline constexpr std::uint32_t kKeysAtOnce = 32;

// Finds the rows that have places, and draws their keys together. Returns how many there are.
HWY_INLINE std::size_t draw_keys(const Subrows& subrows, NeuronRange among, std::uint32_t* found,
                                 Shuffle::Keys* keys) {
  const Shuffle& shuffle = subrows.bundle.shuffle;
  const std::uint32_t strip = subrows.bundle.strips_before() + subrows.strip;
  const Divider source_of(subrows.bundle.rows_per_source);
  alignas(64) std::array<Quad, kKeysAtOnce> quads;
  for (std::size_t first = 0; first < among.size(); first += std::max(kWidth / 4, 1U))
    hn::Store(hn::Zero(kWord), kWord, quads[first].data());
  std::size_t count = 0;
  for (std::uint32_t index = among.first; index < among.last; ++index) {
    found[count] = index;
    quads[count][1] = source_of(subrows.rows[index]);
    count += subrows.located.reader.size(subrows.located.sizes[index]) != 0 ? 1 : 0;
  }
#if HWY_TARGET <= HWY_SSE4
  Generator generator(shuffle.key, {0, 0, strip, 0});
  for (std::size_t first = 0; first < count; first += kWidth / 4)
    hn::StoreU(hn::BitCast(kHalf, generator.draw(hn::Load(kWord, quads[first].data()))), kHalf,
               &keys[first].cut);
#else
  for (std::size_t index = 0; index < count; ++index)
    keys[index] = std::bit_cast<Shuffle::Keys>(shuffle.key.draw({0, quads[index][1], strip, 0}));
#endif
  return count;
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
