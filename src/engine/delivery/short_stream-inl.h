// Draws, decodes and adds subrows of middling size in one loop. The adds can make only one store in a cycle,
// and the rest fits in between. Beside a busy hyperthread every instruction counts, so an event is one word,
// which three instructions add. See journal/a-tick-inside-a-node.md.
#if defined(MYELIN_ENGINE_SHORT_STREAM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_SHORT_STREAM_INL_H
#undef MYELIN_ENGINE_SHORT_STREAM_INL_H
#else
#define MYELIN_ENGINE_SHORT_STREAM_INL_H
#endif

#include "engine/delivery/coarse_draw-inl.h"
#include "engine/prefetch.h"
#include "engine/random/generator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

#if HWY_TARGET == HWY_AVX3_DL

// Adds the products of each word's halves, taken as signed. Highway's target does not name this instruction.
HWY_INLINE Words plus_products(Words sums, Words a, Words b) {
  asm("vpdpwssd %2, %1, %0" : "+v"(sums.raw) : "v"(a.raw), "vm"(b.raw));
  return sums;
}

// Makes two vectors of random words into events: the target less half the width, and below that the weight.
// Those are two long chains of instructions, which the caller takes for different pieces.
class EventDecoder {
 public:
  struct Piece {
    Words first;
    Words second;
  };
  // The top 32 bits of each word times the width, and the low halves of both.
  struct Products {
    Piece whole;
    Shorts fractions;
  };

  // The multiplication is signed, so the words must come with this flipped.
  static constexpr std::uint32_t kSign = 0x8000'0000;

  HWY_INLINE EventDecoder(const Subrows& subrows, std::uint32_t width)
      : weights_(subrows), low_width_(hn::Set(kWord, width)), high_width_(hn::Set(kWord, width << 16U)) {}

  HWY_INLINE Products multiply(Piece words) const {
    const auto product = [&](Words some) MYELIN_INLINE {
      return plus_products(times_halves(some, low_width_), high_width_, some);
    };
    const Piece whole{product(words.first), product(words.second)};
    return {whole, {_mm512_mask_shuffle_epi8(whole.first.raw, ~kLowBytes, whole.second.raw, swap_.raw)}};
  }

  HWY_INLINE Piece events(const Products& products) const {
    const Shorts weights = weights_.of(products.fractions);
    return {{_mm512_mask_blend_epi8(kLowBytes, products.whole.first.raw, weights.raw)},
            {_mm512_mask_shuffle_epi8(products.whole.second.raw, kLowBytes, weights.raw, swap_.raw)}};
  }

 private:
  static constexpr std::uint64_t kLowBytes = 0x3333'3333'3333'3333;
  alignas(16) static constexpr Quad kSwapHalves = {0x01000302, 0x05040706, 0x09080b0a, 0x0d0c0f0e};

  CoarseWeights weights_;
  Words low_width_;
  Words high_width_;
  Words swap_ = hn::LoadDup128(kWord, kSwapHalves.data());
};

// Events wait in it between their decoding and their adds, also from one bundle to the next.
class ShortStream {
 public:
  HWY_INLINE ShortStream(std::uint32_t* pairs, std::uint32_t width)
      : width_(width), middle_(reinterpret_cast<std::uint16_t*>(pairs) + width / 2) {}

  // Shorter subrows would leave most lanes empty, and batches are as quick for longer ones.
  bool suits(const Subrows& subrows) const {
    const std::uint32_t usual = subrows.bundle.usual_subrow;
    return usual > kShorts * 3 / 4 && usual <= kMostPieces * kShorts &&
           subrows.located.reader.mask < kLongestSubrow && width_ % 2 == 0 && width_ <= INT16_MAX &&
           !subrows.rows.empty();
  }

  // Returns how many synapses there were.
  std::uint64_t sum(const Subrows& subrows, Upcoming& upcoming) {
    const std::uint32_t usual = subrows.bundle.usual_subrow;
    return usual <= kShorts       ? sum_pieces<1>(subrows, upcoming)
           : usual <= 2 * kShorts ? sum_pieces<2>(subrows, upcoming)
                                  : sum_pieces<kMostPieces>(subrows, upcoming);
  }

  // Returns the total of the weights.
  std::uint32_t finish() {
    Queue queue{first_, end_, middle_};
    Words total = total_;
    hn::StoreU(hn::ShiftLeft<16>(hn::Iota(kWord, 0)), kWord, queue.end);  // these add nothing
    while (queue.first < queue.end) queue.add_vector(total);
    asm volatile("" ::: "memory");  // the compiler has not seen the adds
    return hn::GetLane(hn::SumOfLanes(kWord, total));
  }

 private:
  using Piece = EventDecoder::Piece;

  static constexpr std::uint32_t kMostPieces = 3;
  static constexpr std::uint32_t kLongestSubrow = 256;
  static constexpr std::ptrdiff_t kLag = 4 * kWidth;  // a vector's store has then reached the cache
  static constexpr std::ptrdiff_t kKept = kLag + 2 * kWidth;
  static constexpr std::ptrdiff_t kLength = 2048;  // leaves most of the first-level cache to the sums
  static constexpr std::size_t kFetched = 48 * kCacheLine;  // in that time; more only holds the adds up

  // The members of the same names, in registers.
  struct Queue {
    std::uint32_t* first;
    std::uint32_t* end;
    std::uint16_t* middle;

    HWY_INLINE void add_vector(Words& total) {
      total = plus_products(total, hn::Set(kWord, 1), hn::Load(kWord, first));
#pragma GCC unroll 16
      for (std::size_t lane = 0; lane < kWidth; ++lane) {
        // Left to itself, the compiler takes four.
        std::int64_t event = 0;
        std::int64_t target = 0;
        asm volatile("movslq %2, %0; sarx %4, %0, %1; addw %w0, (%3, %1, 2)"
                     : "=&r"(event), "=&r"(target)
                     : "m"(first[lane]), "r"(middle), "r"(std::int64_t{16}));
      }
      first += kWidth;
    }
  };

  // Every subrow has `kPieces` drawn, whatever its size, which makes the loop predictable.
  template <std::uint32_t kPieces>
  HWY_NOINLINE std::uint64_t sum_pieces(const Subrows& subrows, Upcoming& upcoming) {
    constexpr std::size_t kAhead = 3;  // a piece is drawn, multiplied, weighed and stored in as many turns
    Generator generator(subrows.bundle.key, {0, 0, subrows.bundle.strips_before() + subrows.strip, 0});
    generator.flip(EventDecoder::kSign);
    const EventDecoder decoder(subrows, width_);
    const SubrowTable::Reader table = subrows.located.reader;
    const std::uint64_t* const sizes = subrows.located.sizes;
    const std::uint32_t* const rows = subrows.rows.data();
    const std::size_t count = subrows.rows.size();
    Queue queue{first_, end_, middle_};
    Words total = total_;
    std::uint64_t events = events_ - queue.end;

    Words first_round = hn::Zero(kWord);
    const auto draw = [&](std::size_t index, std::size_t piece, bool nears_end) MYELIN_INLINE {
      index += piece / kPieces;
      piece %= kPieces;
      if (piece == 0)
        first_round = generator.first_round(rows[nears_end ? std::min(index, count - 1) : index]);
      return Piece{generator.start(first_round, 2 * piece), generator.start(first_round, 2 * piece + 1)};
    };
    const auto store = [&](const Piece& piece, std::size_t first) MYELIN_INLINE {
      hn::StoreU(piece.first, kWord, queue.end + first);
      hn::StoreU(piece.second, kWord, queue.end + first + kWidth);
    };
    Piece decoded = decoder.events(decoder.multiply(draw(0, 0, true)));
    EventDecoder::Products products = decoder.multiply(draw(0, 1, true));
    Piece words = draw(0, 2, true);
    const auto take_subrow = [&](std::size_t index, bool nears_end) MYELIN_INLINE {
#pragma GCC unroll 3
      for (std::size_t piece = 0; piece < kPieces; ++piece) {
        store(decoded, piece * kShorts);
        decoded = decoder.events(products);
        products = decoder.multiply(words);
        words = draw(index, piece + kAhead, nears_end);
        // Or the compiler puts these off until after the adds.
        asm volatile(""
                     : "+v"(decoded.first.raw), "+v"(decoded.second.raw), "+v"(products.fractions.raw),
                       "+v"(words.first.raw), "+v"(words.second.raw));
        if (HWY_LIKELY(queue.first + kLag + kWidth <= queue.end)) queue.add_vector(total);
      }
      const std::uint32_t size = table.size(sizes[index]);
      for (std::uint32_t first = kPieces * kShorts; HWY_UNLIKELY(first < size); first += kShorts) {
        const Piece more{generator.at(first, rows[index]), generator.at(first + kWidth, rows[index])};
        store(decoder.events(decoder.multiply(more)), first);
      }
      queue.end += size;
      if (HWY_LIKELY(queue.end < events_ + kLength)) return;
      events += rewind(queue, total, upcoming);
    };
    std::size_t index = 0;
    for (; index + kAhead < count; ++index) take_subrow(index, false);
    for (; index < count; ++index) take_subrow(index, true);
    first_ = queue.first;
    end_ = queue.end;
    total_ = total;
    return events + (queue.end - events_);
  }

  // Adds most of what waits, and moves the rest to the front. Returns how far.
  HWY_INLINE std::ptrdiff_t rewind(Queue& queue, Words& total, Upcoming& upcoming) {
    const std::span<const char> fetched = upcoming.take(kFetched);
#pragma GCC unroll 4
    for (std::size_t byte = 0; byte < fetched.size(); byte += kCacheLine)
      __builtin_prefetch(fetched.data() + byte, 0, 2);
    while (queue.first + kKept < queue.end) queue.add_vector(total);
#pragma GCC unroll 8
    for (std::ptrdiff_t at = 0; at < kKept; at += kWidth)
      hn::Store(hn::Load(kWord, queue.first + at), kWord, events_ + at);
    const std::ptrdiff_t moved = queue.first - events_;
    queue.first -= moved;
    queue.end -= moved;
    return moved;
  }

  alignas(64) std::uint32_t events_[kLength + kLongestSubrow + kKept];
  std::uint32_t width_;
  std::uint32_t* first_ = events_;
  std::uint32_t* end_ = events_;
  std::uint16_t* middle_;  // of the sums
  Words total_ = hn::Zero(kWord);
};

#else

// With narrower vectors the decoding is too long to fit between the adds.
struct ShortStream {
  ShortStream(std::uint32_t* /*pairs*/, std::uint32_t /*width*/) {}
  static bool suits(const Subrows& /*subrows*/) { return false; }
  static std::uint64_t sum(const Subrows& /*subrows*/, Upcoming& /*upcoming*/) { return 0; }
  static std::uint32_t finish() { return 0; }
};

#endif

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
