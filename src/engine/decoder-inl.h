// Turns a batch's words into targets and weights.
#if defined(MYELIN_ENGINE_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_DECODER_INL_H
#undef MYELIN_ENGINE_DECODER_INL_H
#else
#define MYELIN_ENGINE_DECODER_INL_H
#endif

#include "engine/batch-inl.h"
#include "engine/synapse_draw-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Synapses that are decoded together.
inline constexpr std::size_t kGroup = std::max(2 * kWidth, kLanes);

enum class Targets : std::uint8_t {
  kStored,
  kNarrow,  // redrawn, in a strip of at most 2^16, so that one load brings four
  kWide,
};

// `first` is always the place in the batch where a group starts.
template <Targets kTargets, Kind kKind>
class Decoder {
 public:
  using Target = std::conditional_t<kTargets == Targets::kWide, std::uint32_t, std::uint16_t>;
  struct Group {
    alignas(64) Target targets[kGroup];         // unless they are stored
    alignas(64) std::uint32_t weights[kGroup];  // unless they are constant
  };

  HWY_INLINE Decoder(const Tufts& tufts, const Batch& batch)
      : draw_(tufts.bundle.weights, tufts.shift),
        batch_(batch),
        width_(tufts.bundle.slots_of_strip(tufts.strip).size()),
        constant_(tufts.bundle.weights.largest << tufts.shift) {}

  HWY_INLINE void decode(std::size_t first, Group& group) const {
    const Words width = hn::Set(kWord, width_);
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kGroup; lane += 2 * kWidth) {
      Words a = hn::Load(kWord, batch_.words + first + lane);
      Words b = hn::Load(kWord, batch_.words + first + lane + kWidth);
#if HWY_TARGET <= HWY_SSE4
      asm("" : "+v"(a.raw), "+v"(b.raw));
#endif
      if constexpr (kTargets == Targets::kNarrow)
        store_narrowed(choices(a, width), choices(b, width), group.targets + lane);
      if constexpr (kTargets == Targets::kWide)
        store_two(choices(a, width), choices(b, width), group.targets + lane);
      if constexpr (kKind != Kind::kConstant) store_two(draw_(a), draw_(b), group.weights + lane);
    }
  }

  // After decode(), and best not right after.
  HWY_INLINE void finish(Group& group) const {
    if constexpr (!WeightDraw<kKind>::kTakesTwoSteps) return;
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kGroup; lane += kWidth)
      hn::Store(draw_.finish(hn::Load(kWord, group.weights + lane)), kWord, group.weights + lane);
  }

  HWY_INLINE Event event(std::size_t first, const Group& group, std::size_t lane) const {
    return {targets(first, group)[place_of_target(lane)],
            kKind == Kind::kConstant ? constant_ : group.weights[lane]};
  }

  // Calls visit(event) for a whole group. Loads and stores are what limits it, so it takes as few as it can.
  template <class Visit>
  HWY_INLINE void for_each_event(std::size_t first, const Group& group, Visit& visit) const {
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kGroup; lane += 4) {
      const Target* four = targets(first, group) + place_of_target(lane);
      const std::uint64_t targets_a = eight_bytes(four);
      const std::uint64_t targets_b = sizeof(Target) == 2 ? targets_a : eight_bytes(four + 2);
      const std::uint64_t weights_a = weight_pair(group, lane);
      const std::uint64_t weights_b = weight_pair(group, lane + 2);
      const auto target = [=](std::size_t index) MYELIN_INLINE {
        const std::size_t place = place_of_target(index);
        return part<Target>(place < 2 ? targets_a : targets_b, place % (8 / sizeof(Target)));
      };
      visit({target(0), part<std::uint32_t>(weights_a, 0)});
      visit({target(1), part<std::uint32_t>(weights_a, 1)});
      visit({target(2), part<std::uint32_t>(weights_b, 0)});
      visit({target(3), part<std::uint32_t>(weights_b, 1)});
    }
  }

  // It is drawn from what the choice of a target leaves over.
  HWY_INLINE std::uint32_t wait(std::size_t at, std::uint32_t waits) const {
    std::uint32_t word = batch_.words[at];
    if constexpr (kTargets != Targets::kStored) choose(word, width_);
    return kKind == Kind::kListed ? word >> 24U : choose(word, waits);
  }

 private:
  static constexpr std::size_t place_of_target(std::size_t lane) {
    if (kTargets == Targets::kStored) return lane;
    if (kTargets == Targets::kWide) return place_of_choice(lane);
    return round_down(lane, 2 * kWidth) + place_of_narrowed(place_of_choice(lane % (2 * kWidth)));
  }
  static HWY_INLINE void store_two(Words a, Words b, std::uint32_t* to) {
    hn::Store(a, kWord, to);
    hn::Store(b, kWord, to + kWidth);
  }
  static HWY_INLINE std::uint64_t eight_bytes(const void* from) {
    std::uint64_t bytes = 0;
    std::memcpy(&bytes, from, sizeof bytes);
    return bytes;
  }
  template <class Part>
  static HWY_INLINE std::uint32_t part(std::uint64_t whole, std::size_t index) {
    constexpr unsigned kBits = 8 * sizeof(Part);
#if HWY_TARGET <= HWY_AVX2
    if (index != 0 && (index + 1) * kBits != 64) {
      const std::uint64_t inner = _bextr_u64(whole, index * kBits, kBits);
      if (inner >> kBits != 0) __builtin_unreachable();  // or it would be cut to 32 bits and widened again
      return inner;
    }
#endif
    return static_cast<Part>(whole >> (index * kBits));
  }

  HWY_INLINE const Target* targets(std::size_t first, const Group& group) const {
    if constexpr (kTargets == Targets::kStored) return batch_.targets + first;
    return group.targets;
  }
  HWY_INLINE std::uint64_t weight_pair(const Group& group, std::size_t lane) const {
    return kKind == Kind::kConstant ? std::uint64_t{constant_} << 32U | constant_
                                    : eight_bytes(group.weights + lane);
  }

  WeightDraw<kKind> draw_;
  const Batch& batch_;
  std::uint32_t width_;
  std::uint32_t constant_;
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
