// Produces the targets of a shuffled bundle. See shuffle.h.
#if defined(MYELIN_ENGINE_SHUFFLE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_SHUFFLE_INL_H
#undef MYELIN_ENGINE_SHUFFLE_INL_H
#else
#define MYELIN_ENGINE_SHUFFLE_INL_H
#endif

#include "engine/delivery/supply-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr hn::CappedTag<std::uint16_t, std::size_t{2} * kLanes> kHalf;
inline constexpr std::uint32_t kHalves = hn::MaxLanes(kHalf);
using Halves = hn::Vec<decltype(kHalf)>;

inline constexpr std::uint32_t kKeysAtOnce = 32;

// Some rows that have places, and their sources' random quads.
struct RowKeys {
  alignas(64) std::array<Quad, kKeysAtOnce> quads;
  std::array<std::uint32_t, kKeysAtOnce> indices;
  std::size_t count;
};

inline HWY_NOINLINE void draw_keys(const Subrows& subrows, NeuronRange among, RowKeys& keys) {
  const Shuffle& shuffle = subrows.bundle.shuffle;
  const std::uint32_t strip = subrows.bundle.strips_before() + subrows.strip;
  const Divider source_of(subrows.bundle.rows_per_source);
  const LocatedSubrows located = subrows.located;
  const std::uint32_t* const rows = subrows.rows.data();
#pragma GCC unroll 16
  for (std::size_t word = 0; word < std::size_t{4} * kKeysAtOnce; word += kWidth)
    hn::Store(hn::Zero(kWord), kWord, &keys.quads[word / 4][word % 4]);
  std::size_t count = 0;
  for (std::uint32_t index = among.first; index < among.last; ++index) {
    keys.indices[count] = index;
    keys.quads[count][1] = source_of(rows[index]);
    count += located.reader.size(located.sizes[index]) != 0 ? 1 : 0;
  }
  keys.count = count;
#if HWY_TARGET <= HWY_SSE4
  Generator generator(shuffle.key, {0, 0, strip, 0});
  for (std::size_t first = 0; first < count; first += kWidth / 4)
    hn::Store(generator.draw(hn::Load(kWord, keys.quads[first].data())), kWord, keys.quads[first].data());
#else
  for (Quad& quad : std::span(keys.quads).first(count)) quad = shuffle.key.draw({0, quad[1], strip, 0});
#endif
}

// The permutations of one strip.
class Permuter {
 public:
  HWY_INLINE explicit Permuter(const Deck& deck)
      : deck_(deck),
        flippable_(hn::Set(kHalf, std::bit_floor(deck.prime) - 1)),
        prime_(hn::Set(kHalf, deck.prime)),
        inverse_(hn::Set(kHalf, deck.inverse)) {}

  // Writes what lies in `count` places from the `first` on, padding included, and up to a vector more. It
  // calls beside(at) for each vector, whose work then overlaps this long chain.
  template <class Beside>
  HWY_INLINE void write(Quad key, std::uint32_t first, std::size_t count, std::uint16_t* to,
                        Beside beside) const {
    const std::uint32_t cut = choose(key[Shuffle::kCut], deck_.size) + first;
    const std::uint16_t* const cards = deck_.cards + std::min(cut, cut - deck_.size);
    const Halves flips = hn::Set(kHalf, key[Shuffle::kFlips]) & flippable_;
    const Halves step = hn::Set(kHalf, key[Shuffle::kFlips] >> 16U) & flippable_;
    const Halves term = hn::Set(kHalf, choose(key[Shuffle::kTerm], deck_.prime));
    const Halves factor = hn::Set(kHalf, 1 + choose(key[Shuffle::kFactor], deck_.prime - 1));
    const Halves reducer = factor * inverse_;
    std::size_t at = 0;
    do {
      const Halves plain = sum(hn::LoadU(kHalf, cards + at), step, prime_ - step);
      const Halves flipped = hn::Min(plain ^ flips, prime_);
      const Halves moved = sum(hn::IfThenElse(flipped == prime_, plain, flipped), term, prime_ - term);
      // Montgomery's product, which is also divided by 2^16. That is just another factor.
      const Halves excess = hn::MulHigh(moved * reducer, prime_);
      hn::StoreU(sum(hn::MulHigh(moved, factor), prime_ - excess, excess), kHalf, to + at);
      beside(at);
    } while ((at += kHalves) < count);
  }

 private:
  // Modulo the prime. Of the two ways, the wrong one gives more, also where it wraps.
  static HWY_INLINE Halves sum(Halves a, Halves b, Halves minus_b) {
    return hn::Min(hn::SaturatedAdd(a, b), a - minus_b);
  }

  Deck deck_;
  Halves flippable_;
  Halves prime_;
  Halves inverse_;
};

// Draws a subrow's words from the `first` on, as many at a call as a vector has targets.
class WordWriter {
 public:
#if HWY_TARGET <= HWY_SSE4
  HWY_INLINE WordWriter(const Generator& generator, std::uint32_t row, std::uint32_t first,
                        std::uint32_t* words)
      : counters_(in_word(0, hn::ShiftRight<2>(hn::Iota(kWord, 0))) | in_word(1, hn::Set(kWord, row))),
        generator_(generator),
        words_(words) {
    if (HWY_UNLIKELY(first != 0)) counters_ += in_word(0, hn::Set(kWord, first / 4));
  }

  HWY_INLINE void operator()(std::size_t at) {
    const Words stride = in_word(0, hn::Set(kWord, kWidth / 4));
    hn::StoreU(generator_.draw(counters_), kWord, words_ + at);
    hn::StoreU(generator_.draw(counters_ += stride), kWord, words_ + at + kWidth);
    counters_ += stride;
  }

 private:
  // Zero in the other three words of each quad.
  static HWY_INLINE Words in_word(std::uint32_t word, Words values) {
    return hn::IfThenElseZero((hn::Iota(kWord, 0) & hn::Set(kWord, 3)) == hn::Set(kWord, word), values);
  }

  Words counters_;
#else
  WordWriter(const Generator& generator, std::uint32_t row, std::uint32_t first, std::uint32_t* words)
      : row_(row), first_(first), generator_(generator), words_(words) {}

  void operator()(std::size_t at) const {
    if (at % 4 == 0) generator_.fill(first_ + at, row_, words_ + at, kHalves);
  }

 private:
  std::uint32_t row_;
  std::uint32_t first_;
#endif
  const Generator& generator_;
  std::uint32_t* words_;
};

// Fills the places of a batch's padding with its last synapses, and returns its new size. Padding is rare, so
// the runs that have some are listed first, with no branch to guess.
inline HWY_NOINLINE std::size_t drop_padding(Batch& batch, std::size_t size, std::uint32_t targets) {
  constexpr std::uint32_t kRun = 32;
  const Halves last = hn::Set(kHalf, targets - 1);
  const auto beyond = [&](Halves places)
                          MYELIN_INLINE { return hn::SaturatedSub(places, last) != hn::Zero(kHalf); };
  std::fill_n(batch.targets + size, kRun, 0);
  std::array<std::uint16_t, (kBatch + kPiece) / kRun + 1> runs;
  std::size_t count = 0;
  for (std::size_t first = 0; first < size; first += kRun) {
    Halves most = hn::Load(kHalf, batch.targets + first);
    for (std::size_t lane = kHalves; lane < kRun; lane += kHalves)
      most = hn::Max(most, hn::Load(kHalf, batch.targets + first + lane));
    runs[count] = first;
    count += hn::AllFalse(kHalf, beyond(most)) ? 0 : 1;
  }
  while (count > 0) {
    const std::size_t first = runs[--count];
    std::uint32_t padding = 0;
#pragma GCC unroll 4
    for (std::uint32_t lane = 0; lane < kRun; lane += kHalves)
      padding |= bits_of(kHalf, beyond(hn::Load(kHalf, batch.targets + first + lane))) << lane;
    for (; padding != 0; padding -= std::bit_floor(padding)) {
      const std::size_t place = first + std::bit_width(padding) - 1;
      batch.targets[place] = batch.targets[--size];
      batch.words[place] = batch.words[size];
    }
  }
  return size;
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
