#include "engine/delivery/short_kernels.h"

#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/delivery/short_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/delivery/batch-inl.h"
#include "engine/delivery/coarse_draw-inl.h"
#include "engine/delivery/short_stream-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

#if HWY_TARGET <= HWY_SSE4

inline constexpr std::uint32_t kRound = 32;       // events that are decoded together
inline constexpr std::size_t kShortBatch = 1024;  // leaves most of the first-level cache to the sums

// A weight is added to the word that holds its sum and the neighbour's. On AMD's processors, a store of half
// a word costs half as much again.
struct Round {
  alignas(64) std::uint32_t addends[kRound];
  alignas(64) std::uint16_t words[kRound];

  // One of the two vectors of addends from `first` on. They have the words' lanes four by four in turn.
  HWY_INLINE void add(std::size_t first, std::size_t vector, std::uint32_t* pairs) const {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kWidth; lane += 2) {
      const auto two = loaded<std::uint64_t>(addends + first + vector * kWidth + lane);
      const auto places = loaded<std::uint32_t>(words + first + lane / 4 * 8 + vector * 4 + lane % 4);
      pairs[places & 0xffffU] += two;
      pairs[places >> 16U] += two >> 32U;
    }
  }

 private:
  template <class Whole>
  static HWY_INLINE Whole loaded(const void* from) {
    Whole value = 0;
    std::memcpy(&value, from, sizeof value);
    asm("" : "+r"(value));  // or it is loaded in halves, and loads are scarce
    return value;
  }
};

// Rounds wait here between their decoding and their adds, also from one batch or bundle to the next.
struct Backlog {
  static constexpr std::size_t kLead = 2;

  // Those before the first add nothing, to different words.
  Backlog() {
    for (std::size_t round = 0; round < kLead; ++round) {
      std::ranges::fill(ring[round].addends, 0);
      std::iota(ring[round].words, ring[round].words + kRound, 0);
    }
  }

  void add_all(std::uint32_t* pairs) {
    for (std::size_t round = next; round < next + kLead; ++round) {
      for (std::size_t at = 0; at < kRound / kWidth; ++at)
        ring[round % ring.size()].add(at / 2 * kShorts, at % 2, pairs);
    }
  }

  std::array<Round, 2 * kLead> ring;
  std::size_t next = 0;
  std::uint32_t total = 0;  // of the weights
};

// Of each two neighbours, taken as signed.
HWY_INLINE Words pair_sums(Shorts values) {
  return {MYELIN_X86(madd_epi16)(values.raw, hn::Set(kShort, 1).raw)};
}

// The same targets and weights as Decoder's, from the halves of the words. That is a long chain of
// instructions, which would clog the processor, so it comes in two steps that are a round apart.
class ShortDecoder {
 public:
  struct Split {
    Shorts targets;
    Shorts fractions;
  };

  HWY_INLINE explicit ShortDecoder(const Subrows& subrows)
      : width_(hn::Set(kShort, subrows.bundle.slots_of_strip(subrows.strip).size())), weights_(subrows) {}

  HWY_INLINE Split split(const std::uint32_t* words) const {
    const hn::Repartition<std::uint64_t, decltype(kWord)> wide;
    const auto halves_apart = [&](const std::uint32_t* some) MYELIN_INLINE {
      alignas(16) static constexpr Quad kOrder = {0x05040100, 0x0d0c0908, 0x07060302, 0x0f0e0b0a};
      return hn::BitCast(wide,
                         hn::TableLookupBytes(hn::Load(kWord, some), hn::LoadDup128(kWord, kOrder.data())));
    };
    const auto first = halves_apart(words);
    const auto second = halves_apart(words + kWidth);
    const Shorts high = hn::BitCast(kShort, hn::InterleaveUpper(wide, first, second));
    const Shorts below = hn::MulHigh(hn::BitCast(kShort, hn::InterleaveLower(wide, first, second)), width_);
    const Shorts middle = high * width_;
    const Shorts fractions = middle + below;
    const Shorts targets = hn::MulHigh(high, width_);
#if HWY_TARGET <= HWY_AVX3
    return {hn::IfThenElse(fractions < below, targets + hn::Set(kShort, 1), targets), fractions};
#else
    // `below` is under 2^15, so a carry clears the high bit.
    return {targets + hn::ShiftRight<15>(hn::AndNot(fractions, middle)), fractions};
#endif
  }

  HWY_INLINE Shorts weights(const Split& split) const { return weights_.of(split.fractions); }

  // The index of the word that each lane of split() comes from.
  static HWY_INLINE Shorts origins() {
    const Shorts lanes = hn::Iota(kShort, 0);
    return (hn::ShiftRight<1>(lanes) & hn::Set(kShort, 0xc)) + (lanes & hn::Set(kShort, 3)) +
           (lanes & hn::Set(kShort, 4)) * hn::Set(kShort, kWidth / 4);
  }

 private:
  Shorts width_;
  CoarseWeights weights_;
};

HWY_INLINE void put(Shorts targets, Shorts weights, Round& round, std::size_t first) {
#if HWY_TARGET <= HWY_AVX3
  const Shorts odd = hn::IfThenElseZero(hn::TestBit(targets, hn::Set(kShort, 1)), weights);
#else
  const Shorts odd = {MYELIN_X86(sign_epi16)(weights.raw, (targets & hn::Set(kShort, 1)).raw)};
#endif
  const Shorts even = weights ^ odd;
  hn::Store(hn::BitCast(kWord, hn::InterleaveLower(kShort, even, odd)), kWord, round.addends + first);
  hn::Store(hn::BitCast(kWord, hn::InterleaveUpper(kShort, even, odd)), kWord,
            round.addends + first + kWidth);
  hn::Store(hn::ShiftRight<1>(targets), kShort, round.words + first);
}

// Decoding keeps the vector units busy and adding the others, so one loop does both, on different synapses.
HWY_NOINLINE void sum_short_batch(const Subrows& subrows, const std::uint32_t* words, std::size_t size,
                                  Backlog& backlog, std::uint32_t* pairs, Upcoming& upcoming) {
  constexpr std::size_t kVectors = kRound / kShorts;
  ShortDecoder decoder(subrows);
  ShortDecoder::Split splits[kVectors];
#pragma GCC unroll 4
  for (std::size_t vector = 0; vector < kVectors; ++vector)
    splits[vector] = decoder.split(words + vector * kShorts);
  Words total = hn::Zero(kWord);
  std::size_t next = backlog.next;
  const std::uint32_t* const end = words + size;
  const auto take_round = [&](bool is_last) MYELIN_INLINE {
    const Round& ripe = backlog.ring[next];
    Round& fresh = backlog.ring[next ^ Backlog::kLead];
#pragma GCC unroll 4
    for (std::size_t first = 0; first < kRound; first += kShorts) {
      ShortDecoder::Split& split = splits[first / kShorts];
      ripe.add(first, 0, pairs);
      Shorts weights = decoder.weights(split);
      if (is_last) {
        const Shorts origins = ShortDecoder::origins() + hn::Set(kShort, first);
        weights = hn::IfThenElseZero(origins < hn::Set(kShort, end - words), weights);
      }
      total += pair_sums(weights);
      put(split.targets, weights, fresh, first);
      ripe.add(first, 1, pairs);
      if (!is_last) split = decoder.split(words + kRound + first);
    }
    words += kRound;
    next = (next + 1) % backlog.ring.size();
  };
  constexpr std::size_t kFetched = 2 * kCacheLine;  // in a round
  const std::span<const char> fetched = upcoming.take(size / kRound * kFetched);
  for (std::size_t byte = 0; byte < fetched.size(); byte += kFetched) {
    __builtin_prefetch(fetched.data() + byte, 0, 2);
    __builtin_prefetch(fetched.data() + byte + kCacheLine, 0, 2);
    take_round(false);
  }
  while (words + kRound <= end) take_round(false);
  if (words < end) take_round(true);
  backlog.next = next;
  backlog.total += hn::GetLane(hn::SumOfLanes(kWord, total));
}

// Returns how many synapses there were.
std::uint64_t sum_batches(const Subrows& subrows, Backlog& backlog, std::uint32_t* pairs,
                          Upcoming& upcoming) {
  const auto fill = batch_filler<RedrawnSupply>(subrows.bundle.usual_subrow);
  Batch batch;
  std::uint64_t events = 0;
  for (Cursor cursor{.enough = kShortBatch}; cursor.index < subrows.rows.size();) {
    const std::size_t size = fill(subrows, cursor, batch);
    sum_short_batch(subrows, batch.words, size, backlog, pairs, upcoming);
    events += size;
  }
  return events;
}

// For a whole number of vectors.
HWY_NOINLINE std::uint32_t total_of(std::span<const std::uint32_t> pairs) {
  Words total = hn::Zero(kWord);
  const Words halfway = hn::Set(kWord, 0x8000'8000);
#pragma GCC unroll 4
  for (std::size_t at = 0; at < pairs.size(); at += kWidth)
    total += pair_sums(hn::BitCast(kShort, hn::Load(kWord, &pairs[at]) ^ halfway));
  return hn::GetLane(hn::SumOfLanes(kWord, total)) + (pairs.size() << 16U);
}

bool sum_all(std::span<ShortSubrows> all, std::uint32_t* pairs, std::uint32_t origin, Upcoming& upcoming) {
  NeuronRange touched;
  std::uint32_t total = 0;
  std::uint64_t most = 0;
  for (auto each = all.begin(); each != all.end();) {
    const NeuronRange slots = each->slots;
    std::uint32_t* const of_strip = pairs + (slots.first - origin) / 2;
    Backlog backlog;
    ShortStream stream(of_strip, slots.size());
    for (; each != all.end() && each->slots.first == slots.first && each->slots.last == slots.last; ++each) {
      const Subrows& subrows = each->subrows;
      each->events = stream.suits(subrows) ? stream.sum(subrows, upcoming)
                                           : sum_batches(subrows, backlog, of_strip, upcoming);
      most += each->events * subrows.bundle.weights.largest << subrows.shift;
    }
    touched = hull(touched, slots);
    backlog.add_all(of_strip);
    total += backlog.total + stream.finish();
  }
  const std::span whole(pairs + round_down(touched.first - origin, 2 * kLanes) / 2,
                        pairs + round_up(touched.last - origin, 2 * kLanes) / 2);
  // The totals themselves must not wrap.
  if (most <= UINT32_MAX && total_of(whole) == total) return true;
  std::ranges::fill(whole, 0);
  return false;
}

#else

// Without AES instructions, nearly all the time goes into drawing.
bool sum_all(std::span<ShortSubrows> /*all*/, std::uint32_t* /*pairs*/, std::uint32_t /*origin*/,
             Upcoming& /*upcoming*/) {
  return false;
}

#endif

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(sum_all);

bool sum_short(std::span<ShortSubrows> all, std::uint32_t* pairs, std::uint32_t origin, Upcoming& upcoming) {
  return HWY_DYNAMIC_DISPATCH(sum_all)(all, pairs, origin, upcoming);
}

}  // namespace myelin::engine
#endif
