// Turns a batch's words into targets and weights.
#if defined(MYELIN_ENGINE_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_DECODER_INL_H
#undef MYELIN_ENGINE_DECODER_INL_H
#else
#define MYELIN_ENGINE_DECODER_INL_H
#endif

#include "engine/delivery/batch-inl.h"
#include "engine/delivery/synapse_draw-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Synapses that are decoded together.
inline constexpr std::size_t kGroup = kLanes;

struct DecodedGroup {
  alignas(64) std::uint32_t targets[kGroup];  // unless they are stored
  alignas(64) std::uint32_t weights[kGroup];  // unless they are constant
};

// `first` is always the place in the batch where a group starts.
template <bool kStored, Kind kKind>
class Decoder {
 public:
  HWY_INLINE Decoder(const Subrows& subrows, const Batch& batch)
      : draw_(subrows.bundle.weights, subrows.shift, subrows.bundle.slots_of_strip(subrows.strip).size()),
        batch_(batch),
        width_(subrows.bundle.slots_of_strip(subrows.strip).size() *
               (subrows.bundle.converges ? subrows.bundle.waits : 1)),
        constant_(subrows.bundle.weights.largest << subrows.shift) {
#pragma GCC unroll 4
    for (std::size_t first = 0; first < kLead; first += kWidth) draw_(words_at(first));
  }

  // For each group in turn.
  HWY_INLINE void decode(std::size_t first, DecodedGroup& group) {
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kGroup; lane += kWidth) {
      const Words words = words_at(first + lane);
      if constexpr (!kStored) hn::Store(choices(words, hn::Set(kWord, width_)), kWord, group.targets + lane);
      if constexpr (kKind != Kind::kConstant)
        hn::Store(draw_(kLead == 0 ? words : words_at(first + lane + kLead)), kWord, group.weights + lane);
    }
  }

  HWY_INLINE Event event(std::size_t first, const DecodedGroup& group, std::size_t lane) const {
    return {kStored ? batch_.targets[first + lane] : group.targets[lane_of_choice(lane)],
            kKind == Kind::kConstant ? constant_ : group.weights[lane]};
  }

  // Calls visit(event) for a whole group. Loading in pairs leaves room for more misses at once.
  template <class Visit>
  HWY_INLINE void for_each_event(std::size_t first, const DecodedGroup& group, Visit& visit) const {
#pragma GCC unroll 16
    for (std::size_t lane = 0; lane < kGroup; lane += 4) {
      const std::uint64_t weights_a = weight_pair(group, lane);
      const std::uint64_t weights_b = weight_pair(group, lane + 2);
      if constexpr (kStored) {
        const std::uint16_t* targets = batch_.targets + first + lane;
        visit({targets[0], low(weights_a)});
        visit({targets[1], high(weights_a)});
        visit({targets[2], low(weights_b)});
        visit({targets[3], high(weights_b)});
      } else {
        constexpr bool kInOrder = lane_of_choice(1) == 1;
        const std::uint64_t targets_a = pair_at(group.targets + lane);
        const std::uint64_t targets_b = pair_at(group.targets + lane + 2);
        visit({low(targets_a), low(weights_a)});
        visit({kInOrder ? high(targets_a) : low(targets_b), high(weights_a)});
        visit({kInOrder ? low(targets_b) : high(targets_a), low(weights_b)});
        visit({high(targets_b), high(weights_b)});
      }
    }
  }

  // It is drawn from what the choice of a target leaves over: uniformly, or else by `uneven`.
  HWY_INLINE std::uint32_t wait(std::size_t at, std::uint32_t waits, const DelayDraw* uneven) const {
    std::uint32_t word = batch_.words[at];
    if constexpr (!kStored) choose(word, width_);
    if constexpr (kKind == Kind::kListed) return word >> 24U;
    return HWY_LIKELY(uneven == nullptr) ? choose(word, waits) : (*uneven)(word, waits);
  }

 private:
  static constexpr std::size_t kLead = WeightDraw<kKind>::kLag * kWidth;  // of the words that it is given

  static HWY_INLINE std::uint32_t low(std::uint64_t pair) { return pair; }
  static HWY_INLINE std::uint32_t high(std::uint64_t pair) { return pair >> 32U; }
  static HWY_INLINE std::uint64_t pair_at(const std::uint32_t* words) {
    std::uint64_t pair = 0;
    std::memcpy(&pair, words, sizeof pair);
    return pair;
  }

  HWY_INLINE Words words_at(std::size_t first) const {
    Words words = hn::Load(kWord, batch_.words + first);
#if HWY_TARGET <= HWY_AVX3
    if constexpr (!kStored)
      asm("" : "+v"(words.raw));  // or each use would load them again, and loads are scarce
#endif
    return words;
  }
  HWY_INLINE std::uint64_t weight_pair(const DecodedGroup& group, std::size_t lane) const {
    return kKind == Kind::kConstant ? std::uint64_t{constant_} << 32U | constant_
                                    : pair_at(group.weights + lane);
  }

  WeightDraw<kKind> draw_;
  const Batch& batch_;
  std::uint32_t width_;
  std::uint32_t constant_;
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
