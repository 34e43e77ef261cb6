// A bit for each slot of a band. A loop that lists its marked lanes at once ends each vector's long chain of
// operations with a longer one, so it sets bits, and they are listed afterwards.
#if defined(MYELIN_ENGINE_MARKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_MARKS_INL_H
#undef MYELIN_ENGINE_MARKS_INL_H
#else
#define MYELIN_ENGINE_MARKS_INL_H
#endif

#include <bit>
#include <cstring>

#include "base/errors.h"
#include "engine/cells/slot_layout.h"
#include "engine/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

class Marks {
  // A vector's bits. Unlike a plain byte, it cannot alias a loop's constants.
  enum class Entry : std::conditional_t<(kWidth > 8), std::uint16_t, std::uint8_t> {};
  static constexpr std::uint32_t kEntryBits = 8 * sizeof(Entry);
  static constexpr std::uint32_t kInWord = 64 / kEntryBits;

 public:
  using Room = std::array<Entry, kWidestBand / kWidth + 1 + kInWord>;

  HWY_INLINE Marks(NeuronRange slots, Room& room)
      : first_slot_(slots.first / kWidth * kWidth), first_(room.data()), last_(first_) {
    MYELIN_CHECK(slots.size() <= kWidestBand);
  }

  // For each vector that overlaps the slots, in order.
  HWY_INLINE void add(Mask lanes) { *last_++ = static_cast<Entry>(bits_of(kFloat, lanes)); }

  // Appends each marked slot plus `offset`, and returns the new end. May write four places more.
  HWY_INLINE std::uint32_t* list(std::uint32_t offset, std::uint32_t* to) {
    std::fill_n(last_, kInWord, Entry{});
    offset += first_slot_;
    for (const Entry* next = first_; next < last_; next += kInWord, offset += kInWord * kWidth) {
      std::uint64_t word = 0;
      std::memcpy(&word, next, sizeof word);
      std::uint32_t* const end = to + std::popcount(word);
      // Few words have more than four, so this branch is easy to guess.
      do {
#pragma GCC unroll 4
        for (int each = 0; each < 4; ++each, word &= word - 1) {
          const std::uint32_t bit = std::countr_zero(word);
          *to++ = offset + (kWidth == kEntryBits ? bit : bit / kEntryBits * kWidth + bit % kEntryBits);
        }
      } while (word != 0);
      to = end;
    }
    return to;
  }

 private:
  std::uint32_t first_slot_;
  Entry* first_;
  Entry* last_;
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
