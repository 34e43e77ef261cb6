#include "engine/delivery/short_kernels.h"

#include <bit>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/delivery/short_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/delivery/packing-inl.h"
#include "engine/delivery/synapse_draw-inl.h"
#include "engine/random/generator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

#if HWY_TARGET <= HWY_SSE4

inline constexpr hn::Repartition<std::uint16_t, decltype(kWord)> kShort;
inline constexpr hn::Repartition<std::uint64_t, decltype(kWord)> kLong;
inline constexpr std::uint32_t kShorts = 2 * kWidth;
using Shorts = hn::Vec<decltype(kShort)>;

// A *pass* draws up to kPass synapses of a subrow. It is the first two words of their counter, with their
// number in the first's high byte.
struct Pass {
  static constexpr std::uint32_t kCountShift = 24;

  std::uint32_t place;
  std::uint32_t row;
  std::size_t count() const { return reinterpret_cast<const std::uint8_t*>(this)[kCountShift / 8]; }
};

inline constexpr std::uint32_t kPass = 32;
inline constexpr std::size_t kPassesInBatch = 40;
inline constexpr std::size_t kPassesInList = 8 * kPassesInBatch;

// Events that are drawn and not yet added. Each pass writes all of its lanes, and the next overwrites those
// that are not real.
struct Backlog {
  static constexpr std::size_t kRound = 16;  // added at a time
  static constexpr std::size_t kLead = 64;   // with fewer behind it, an event may not have reached the cache
  static constexpr std::size_t kRoom = kLead + kPassesInBatch * kPass + kPass;

  alignas(64) std::uint16_t targets[kRoom];
  alignas(64) std::uint16_t weights[kRoom];
  std::size_t size = 0;
  std::uint32_t total = 0;  // of the weights that have been added

  HWY_INLINE void add_round(const std::uint16_t* first, std::uint16_t* sums) const {
#pragma GCC unroll 8
    for (std::size_t at = 0; at < kRound; at += 2) {
      std::uint32_t pair = 0;
      std::memcpy(&pair, first + kRoom + at, sizeof pair);
      asm("" : "+r"(pair));  // or it is loaded in halves, and loads are scarce
      sums[first[at]] += pair;
      sums[first[at + 1]] += pair >> 16U;
    }
  }

  void add_all(std::uint16_t* sums) {
    for (std::size_t at = 0; at < size; ++at) {
      sums[targets[at]] += weights[at];
      total += weights[at];
    }
    size = 0;
  }
};

// Of each two neighbours, taken as signed.
HWY_INLINE Words pair_sums(Shorts values) {
  return {MYELIN_X86(madd_epi16)(values.raw, hn::Set(kShort, 1).raw)};
}

// The same targets and weights as Decoder's, from the halves of the words. The whole is a chain of 60 cycles,
// which would clog the processor, so each call takes three passes a step on.
class PassDraw {
 public:
  HWY_INLINE PassDraw(const Subrows& subrows, const Pass* first)
      : generator_(subrows.bundle.key, {0, 0, subrows.bundle.strips_before() + subrows.strip, 0}),
        // Every other quad, since split() interleaves two vectors' quads.
        start_(generator_.keyed(hn::ShiftRight<1>(hn::Iota(kWord, 0)) & in_quads({~0U, 0, 0, 0}))),
        width_(hn::Set(kShort, subrows.bundle.slots_of_strip(subrows.strip).size())),
        offset_(hn::Set(kShort, subrows.bundle.weights.coarse.offset)),
        scale_(hn::Set(kShort, subrows.bundle.weights.coarse.scale)),
        factor_(hn::Set(kShort, 1U << subrows.shift)) {
    draw_words(first[0]);
    split();
    draw_words(first[1]);
  }

  // Writes the events of `pass`, and reads the two passes after it.
  HWY_INLINE void write(const Pass* pass, std::uint16_t* targets, std::uint16_t* weights) {
#pragma GCC unroll 4
    for (std::size_t vector = 0; vector < kVectors; ++vector) {
      hn::StoreU(targets_[vector], kShort, targets + vector * kShorts);
      hn::StoreU(weights_of(fractions_[vector]), kShort, weights + vector * kShorts);
    }
    split();
    draw_words(pass[2]);
  }

  HWY_INLINE void unswitched(const auto& loop) const { generator_.unswitched(loop); }

 private:
  static constexpr std::size_t kVectors = kPass / kShorts;

  static HWY_INLINE Words in_quads(const Quad& quad) { return hn::LoadDup128(kWord, quad.data()); }

  HWY_INLINE void draw_words(const Pass& pass) {
    const Words counter = (hn::BitCast(kWord, hn::Set(kLong, std::bit_cast<std::uint64_t>(pass))) &
                           in_quads({(1U << Pass::kCountShift) - 1, ~0U, 0, 0})) ^
                          start_;
#pragma GCC unroll 4
    for (std::uint32_t vector = 0; vector < kVectors; ++vector) {
      const std::uint32_t quad = vector * kShorts / 4;
      even_[vector] = generator_.rounds(counter ^ in_quads({quad, 0, 0, 0}));
      odd_[vector] = generator_.rounds(counter ^ in_quads({quad + 1, 0, 0, 0}));
    }
  }

  // A word times the width has 48 bits: the target, the fraction that draws the weight, and 16 more.
  HWY_INLINE void split() {
    const auto halves_apart = [](Words words) MYELIN_INLINE {
      return hn::BitCast(
          kLong, hn::TableLookupBytes(words, in_quads({0x05040100, 0x0d0c0908, 0x07060302, 0x0f0e0b0a})));
    };
#pragma GCC unroll 4
    for (std::size_t vector = 0; vector < kVectors; ++vector) {
      const auto even = halves_apart(even_[vector]);
      const auto odd = halves_apart(odd_[vector]);
      const Shorts high = hn::BitCast(kShort, hn::InterleaveUpper(kLong, even, odd));
      const Shorts below = hn::MulHigh(hn::BitCast(kShort, hn::InterleaveLower(kLong, even, odd)), width_);
      const Shorts middle = high * width_;
      const Shorts fraction = fractions_[vector] = middle + below;
      const Shorts target = hn::MulHigh(high, width_);
#if HWY_TARGET <= HWY_AVX3
      targets_[vector] = hn::IfThenElse(fraction < below, target + hn::Set(kShort, 1), target);
#else
      // `below` is under 2^15, so a carry clears the high bit.
      targets_[vector] = target + hn::ShiftRight<15>(hn::AndNot(fraction, middle));
#endif
    }
  }

  HWY_INLINE Shorts weights_of(Shorts fractions) const {
    const Shorts factors =
        hn::Set(kShort, Coarse::kBell.byte_factors[3] << 8U | Coarse::kBell.byte_factors[2]);
    const Shorts bell = {
        MYELIN_X86(maddubs_epi16)(factors.raw, byte_levels(hn::BitCast(kWord, fractions)).raw)};
    return hn::MulHigh(bell + offset_, scale_) * factor_;
  }

  Generator generator_;
  Words start_;
  Shorts width_;
  Shorts offset_;
  Shorts scale_;
  Shorts factor_;
  // Between the steps.
  Words even_[kVectors];
  Words odd_[kVectors];
  Shorts targets_[kVectors];
  Shorts fractions_[kVectors];
};

// Drawing keeps the vector units busy and adding the others, so one loop does both. Returns the events drawn.
HWY_NOINLINE std::size_t sum_passes(const Subrows& subrows, std::span<const Pass> passes, Backlog& backlog,
                                    std::uint16_t* sums, Upcoming& upcoming) {
  PassDraw draw(subrows, passes.data());
  Words total = hn::Zero(kWord);
  std::size_t events = 0;
  for (const Pass *pass = passes.data(), *last = pass + passes.size(); pass < last;) {
    const Pass* const end = pass + std::min<std::size_t>(kPassesInBatch, last - pass);
    std::uint16_t* filled = backlog.targets + backlog.size;
    const std::uint16_t* ripe = backlog.targets + Backlog::kLead;  // kLead past the next event to add
    const auto add_round = [&]() MYELIN_INLINE {
      backlog.add_round(ripe - Backlog::kLead, sums);
      ripe += Backlog::kRound;
    };
    const auto take_pass = [&]() MYELIN_INLINE {
      if (HWY_LIKELY(ripe <= filled)) add_round();
      draw.write(pass, filled, filled + Backlog::kRoom);
      filled += pass++->count();
    };
    const std::span<const char> fetched = upcoming.take((end - pass) * kCacheLine);
    draw.unswitched([&]() MYELIN_INLINE {
      for (const char* line = fetched.data(); line < fetched.data() + fetched.size(); line += kCacheLine) {
        __builtin_prefetch(line, 0, 2);
        take_pass();
      }
      while (pass < end) take_pass();
    });
    while (ripe <= filled) add_round();

    const std::size_t added = ripe - Backlog::kLead - backlog.targets;
    std::size_t at = 0;
    for (; at + kShorts <= added; at += kShorts) total += pair_sums(hn::Load(kShort, backlog.weights + at));
    if constexpr (kShorts > Backlog::kRound)
      total += pair_sums(
          hn::IfThenElseZero(hn::FirstN(kShort, added - at), hn::Load(kShort, backlog.weights + at)));
#pragma GCC unroll 8
    for (at = 0; at < Backlog::kLead; at += kShorts) {
      hn::Store(hn::LoadU(kShort, backlog.targets + added + at), kShort, backlog.targets + at);
      hn::Store(hn::LoadU(kShort, backlog.weights + added + at), kShort, backlog.weights + at);
    }
    events += filled - backlog.targets - backlog.size;
    backlog.size = filled - backlog.targets - added;
  }
  backlog.total += hn::GetLane(hn::SumOfLanes(kWord, total));
  return events;
}

// Reads up to kLanes rows past the last.
HWY_NOINLINE std::uint64_t sum_rows(const Subrows& subrows, Backlog& backlog, std::uint16_t* sums,
                                    Upcoming& upcoming) {
  Pass passes[kPassesInList + kWidth + 2];
  std::size_t listed = 0;
  std::uint64_t events = 0;
  const auto sum_listed = [&]() MYELIN_INLINE {
    passes[listed] = passes[listed + 1] = {};
    events += sum_passes(subrows, {passes, std::exchange(listed, 0)}, backlog, sums, upcoming);
  };
  const std::size_t count = subrows.rows.size();
  const std::uint32_t usual = subrows.bundle.usual_subrow;
  for (std::size_t first = 0; first < count; first += kWidth) {
    const Words rows = hn::LoadU(kWord, subrows.rows.data() + first);
    Ints left = hn::IfThenElseZero(hn::FirstN(kInt, std::min<std::size_t>(count - first, kWidth)),
                                   hn::BitCast(kInt, sizes_from(subrows.located, first)));
    for (std::uint32_t drawn = 0;; drawn += kPass, left -= hn::Set(kInt, kPass)) {
      const Mask more = hn::RebindMask(kFloat, left > hn::Zero(kInt));
      // Going on for as long as a usual subrow lasts keeps this predictable.
      if (drawn >= usual && hn::AllFalse(kFloat, more)) break;
      const Words places =
          hn::ShiftLeft<Pass::kCountShift>(hn::BitCast(kWord, hn::Min(left, hn::Set(kInt, kPass)))) |
          hn::Set(kWord, drawn / 4);
      const auto order = hn::IndicesFromVec(kWord, marked_lanes(more));
      hn::StoreInterleaved2(hn::TableLookupLanes(places, order), hn::TableLookupLanes(rows, order), kWord,
                            &passes[listed].place);
      listed += hn::CountTrue(kFloat, more);
      if (HWY_UNLIKELY(listed + kWidth > kPassesInList)) sum_listed();
    }
  }
  if (listed != 0) sum_listed();
  return events;
}

// For a whole number of passes.
HWY_NOINLINE std::uint32_t total_of(std::span<const std::uint16_t> sums) {
  constexpr std::uint32_t kHalfway = 1U << 15U;
  Words total = hn::Zero(kWord);
#pragma GCC unroll 4
  for (std::size_t at = 0; at < sums.size(); at += kShorts)
    total += pair_sums(hn::Load(kShort, &sums[at]) ^ hn::Set(kShort, kHalfway));
  return hn::GetLane(hn::SumOfLanes(kWord, total)) + sums.size() * kHalfway;
}

bool sum_all(std::span<ShortSubrows> all, std::uint16_t* sums, std::uint32_t origin, Upcoming& upcoming) {
  Backlog backlog;
  NeuronRange touched;
  std::uint16_t* of_strip = nullptr;
  std::uint64_t most = 0;
  for (auto& [subrows, slots, events] : all) {
    if (sums + (slots.first - origin) != of_strip) backlog.add_all(of_strip);
    of_strip = sums + (slots.first - origin);
    events = sum_rows(subrows, backlog, of_strip, upcoming);
    most += events * subrows.bundle.weights.largest << subrows.shift;
    touched = hull(touched, slots);
  }
  backlog.add_all(of_strip);
  const std::span whole(sums + round_down(touched.first - origin, kPass),
                        sums + round_up(touched.last - origin, kPass));
  // The totals themselves must not wrap.
  if (most <= UINT32_MAX && total_of(whole) == backlog.total) return true;
  std::ranges::fill(whole, 0);
  return false;
}

#else

// Without AES instructions, nearly all the time goes into drawing.
bool sum_all(std::span<ShortSubrows> /*all*/, std::uint16_t* /*sums*/, std::uint32_t /*origin*/,
             Upcoming& /*upcoming*/) {
  return false;
}

#endif

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(sum_all);

bool sum_short(std::span<ShortSubrows> all, std::uint16_t* sums, std::uint32_t origin, Upcoming& upcoming) {
  return HWY_DYNAMIC_DISPATCH(sum_all)(all, sums, origin, upcoming);
}

}  // namespace myelin::engine
#endif
