// Key::draw in bulk. The words of a *sequence* come from the counters that are a base with 0, 1, 2... added
// to its first word, and the bits of the sequence's number flipped in its second.
#if defined(MYELIN_ENGINE_GENERATOR_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_GENERATOR_INL_H
#undef MYELIN_ENGINE_GENERATOR_INL_H
#else
#define MYELIN_ENGINE_GENERATOR_INL_H
#endif

#include <cstring>

#include "engine/isa.h"
#include "engine/random/random.h"
#include "engine/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr std::uint32_t kLeastDrawn = std::max(kWidth, 4U);
// Vectors that go through the rounds side by side. One after another, their waiting rounds clog the
// processor.
inline constexpr std::uint32_t kAbreast = 4;
// For a Generator whose first_round(), start() and fill_start() are not used. Preparing those takes as long
// as drawing a hundred words.
struct WithoutStarts {};

#if HWY_TARGET <= HWY_SSE4

class Generator {
 public:
  HWY_INLINE Generator(const Key& key, const Quad& base, WithoutStarts /*tag*/) {
    base_ =
        only<0>(base[0]) + only<1>(base[1]) + only<2>(base[2]) + only<3>(base[3]) + hn::Load(kWord, kSteps);
#pragma GCC unroll 6
    for (std::size_t round = 0; round <= kRounds; ++round)
      keys_[round] = hn::LoadDup128(kWord, key.round_key(round).data());
  }
  HWY_INLINE Generator(const Key& key, const Quad& base) : Generator(key, base, WithoutStarts{}) {
#pragma GCC unroll 16
    for (std::uint32_t vector = 0; vector < kLongestStart / kWidth; ++vector) {
      starts_[vector] = (base_ + only<0>(vector * kWidth / 4)) ^ keys_[0];
      if (vector > 0) starts_[vector] = rounds<1, 1>(starts_[vector]) ^ rounds<1, 1>(starts_[0]);
      asm("" : "+v"(starts_[vector].raw));  // or the compiler takes it apart again
    }
  }

  // Writes at least `count` words from word `first` on, and at most a vector more.
  HWY_INLINE void fill(std::uint32_t first, std::uint32_t sequence, std::uint32_t* words,
                       std::size_t count) const {
    Words counter = base_ + only<0>(first / 4);
    const std::uint32_t* const end = words + count;
    do {
      hn::StoreU(rounds(counter ^ (keys_[0] ^ only<1>(sequence))), kWord, words);
      counter += only<0>(kWidth / 4);
    } while ((words += kWidth) < end);
  }

  // Compiles a loop once for each kind of AES, which takes that branch out of it.
  template <class Loop>
  HWY_INLINE void unswitched(const Loop& loop) const {
    if (wide_) return loop();
    loop();
  }

  // The first words of the sequence 0. The base then moves past them.
  HWY_INLINE void next(Words (&words)[kAbreast]) {
#pragma GCC unroll 4
    for (Words& each : words) {
      each = base_ ^ keys_[0];
      base_ += only<0>(kWidth / 4);
    }
    rounds_abreast(words);
  }

  // A round works byte by byte and then mixes linearly, so the sequence changes all vectors' first alike.
  HWY_INLINE Words first_round(std::uint32_t sequence) const {
    return rounds<1, 1>(starts_[0] ^ only<1>(sequence));
  }

  // One of the vectors that a sequence starts with. All but its first round stays in registers.
  HWY_INLINE Words start(Words first_round, std::size_t vector) const {
    return rounds<2>(vector == 0 ? first_round : first_round ^ starts_[vector]);
  }

  // The first `kCount` words.
  template <std::uint32_t kCount>
  HWY_INLINE void fill_start(std::uint32_t sequence, std::uint32_t* words) const {
    static_assert(kCount <= kLongestStart);
    const Words shared = first_round(sequence);
#pragma GCC unroll 16
    for (std::uint32_t first = 0; first < kCount; first += kWidth)
      store_first<kCount>(kWord, start(shared, first / kWidth), words + first);
  }

  // From now on every word comes with these bits flipped, which the last round does for nothing.
  HWY_INLINE void flip(std::uint32_t bits) { keys_[kRounds] ^= hn::Set(kWord, bits); }

  // The vector from word `first` on.
  HWY_INLINE Words at(std::uint32_t first, std::uint32_t sequence) const {
    return rounds((base_ + only<0>(first / 4)) ^ keys_[0] ^ only<1>(sequence));
  }

  // The quads of the base with these bits flipped. Its first word must be 0.
  HWY_INLINE Words draw(Words flipped) const {
    return rounds(hn::AndNot(only<0>(~0U), base_) ^ keys_[0] ^ flipped);
  }

  // For each index below kAbreast, writes kLeastDrawn words to place(index). They are from the base plus
  // counter(index), which has the first round's key in it already.
  HWY_INLINE void fill_keyed(const auto& counter, const auto& place) const {
    Words words[kAbreast];
#pragma GCC unroll 4
    for (std::uint32_t index = 0; index < kAbreast; ++index)
      words[index] = base_ + hn::LoadDup128(kWord, counter(index).data());
    rounds_abreast(words);
#pragma GCC unroll 4
    for (std::uint32_t index = 0; index < kAbreast; ++index) hn::StoreU(words[index], kWord, place(index));
  }

 private:
  alignas(64) static constexpr std::uint32_t kSteps[16] = {0, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0};

  template <int kPlace>
  static HWY_INLINE Words only(std::uint32_t value) {
    alignas(16) static constexpr Quad kMask = {kPlace == 0 ? ~0U : 0, kPlace == 1 ? ~0U : 0,
                                               kPlace == 2 ? ~0U : 0, kPlace == 3 ? ~0U : 0};
    return hn::Set(kWord, value) & hn::LoadDup128(kWord, kMask.data());
  }

  template <std::uint32_t kCount, class Tag>
  static HWY_INLINE void store_first(Tag tag, hn::Vec<Tag> drawn, std::uint32_t* to) {
    if constexpr (hn::MaxLanes(Tag()) > kCount) {
      store_first<kCount>(hn::Half<Tag>(), hn::LowerHalf(drawn), to);
    } else {
      hn::StoreU(drawn, tag, to);
    }
  }

  template <std::size_t kFirst = 1, std::size_t kLast = kRounds>
  HWY_INLINE Words rounds(Words state) const {
#if HWY_TARGET == HWY_AVX3_DL || HWY_TARGET == HWY_AVX2
    // Highway has no target for AVX2 with wide AES, which most such processors have.
    if (HWY_TARGET == HWY_AVX3_DL || HWY_LIKELY(wide_)) {
#pragma GCC unroll 4
      for (std::size_t round = kFirst; round < std::min(kLast + 1, kRounds); ++round)
        asm("vaesenc %1, %0, %0" : "+v"(state.raw) : "vm"(keys_[round].raw));
      if constexpr (kLast == kRounds)
        asm("vaesenclast %1, %0, %0" : "+v"(state.raw) : "vm"(keys_[kRounds].raw));
      return state;
    }
#endif
    return by_quads<kFirst, kLast>(kWord, state);
  }

  template <std::size_t kRound = 1>
  HWY_INLINE void rounds_abreast(Words (&states)[kAbreast]) const {
#pragma GCC unroll 4
    for (Words& state : states) state = rounds<kRound, kRound>(state);
    if constexpr (kRound < kRounds) rounds_abreast<kRound + 1>(states);
  }

  template <std::size_t kFirst, std::size_t kLast, class Tag>
  HWY_INLINE hn::Vec<Tag> by_quads(Tag tag, hn::Vec<Tag> state) const {
    if constexpr (hn::MaxLanes(Tag()) > 4) {
      const hn::Half<Tag> half;
      return hn::Combine(tag, by_quads<kFirst, kLast>(half, hn::UpperHalf(half, state)),
                         by_quads<kFirst, kLast>(half, hn::LowerHalf(half, state)));
    } else {
#pragma GCC unroll 4
      for (std::size_t round = kFirst; round < std::min(kLast + 1, kRounds); ++round)
        state.raw = _mm_aesenc_si128(state.raw, first_quad(keys_[round]));
      if constexpr (kLast < kRounds) return state;
      return {_mm_aesenclast_si128(state.raw, first_quad(keys_[kRounds]))};
    }
  }

  template <class Vector>
  static HWY_INLINE __m128i first_quad(Vector vector) {
    if constexpr (sizeof vector > 16) {
      return first_quad(hn::LowerHalf(vector));
    } else {
      return vector.raw;
    }
  }

  static constexpr std::uint32_t kLongestStart = kWidth == 16 ? 96 : 64;

  Words base_;
  Words starts_[kLongestStart / kWidth];  // the first, and how the others differ from it after a round
  Words keys_[kRounds + 1];
  [[maybe_unused]] bool wide_ = HWY_TARGET == HWY_AVX2 && uses_wide_aes();
};

#else

class Generator {
 public:
  Generator(const Key& key, const Quad& base, WithoutStarts /*tag*/ = {}) : key_(key), base_(base) {}

  void fill(std::uint32_t first, std::uint32_t sequence, std::uint32_t* words, std::size_t count) const {
    for (std::size_t done = 0; done < count; done += 4) {
      std::memcpy(words + done, quad(first + done, sequence).data(), sizeof(Quad));
    }
  }

  template <std::uint32_t kCount>
  void fill_start(std::uint32_t sequence, std::uint32_t* words) const {
    fill(0, sequence, words, kCount);
  }

  static void unswitched(const auto& loop) { loop(); }

  void fill_keyed(const auto& counter, const auto& place) const {
    for (std::uint32_t index = 0; index < kAbreast; ++index) {
      Quad sum = counter(index);
      for (std::size_t at = 0; at < 4; ++at) sum[at] = (sum[at] + base_[at]) ^ key_.round_key(0)[at];
      std::memcpy(place(index), key_.draw(sum).data(), sizeof(Quad));
    }
  }

 private:
  Quad quad(std::uint32_t word, std::uint32_t sequence) const {
    return key_.draw({base_[0] + word / 4, base_[1] ^ sequence, base_[2], base_[3]});
  }

  const Key& key_;
  Quad base_;
};

#endif

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
