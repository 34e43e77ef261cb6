// Goes through the recent spikes of a *tile* of neurons in rounds, each of which has at most one spike of
// each neuron. A round's vectors do not depend on each other, so they overlap in the processor.
#if defined(MYELIN_ENGINE_ROUNDS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_ROUNDS_INL_H
#undef MYELIN_ENGINE_ROUNDS_INL_H
#else
#define MYELIN_ENGINE_ROUNDS_INL_H
#endif

#include "engine/doubles-inl.h"
#include "engine/plasticity/lanes-inl.h"
#include "engine/plasticity/pairing.h"

#if HWY_TARGET <= HWY_AVX2
HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr std::size_t kTile = 128;

class Rounds {
 public:
  // Takes the spikes after a time, unless a list may lack some. The lists begin with neuron `first`.
  HWY_INLINE bool load(const SpikeLists& lists, std::span<const std::uint32_t> neurons, std::uint32_t first,
                       std::int64_t after) {
    size_ = neurons.size();
    alignas(64) std::uint32_t offsets[kTile];
    for (std::size_t at = 0; at < neurons.size(); at += kWidth)
      hn::Store(offsets_of_records(hn::LoadU(kWord, &neurons[at]) - splat_word(first)), kWord, offsets + at);
    for (std::size_t layer = 0; layer < lists.layers(); ++layer) {
      const SpikeLists::Block* blocks = lists.layer(layer);
      Longs newest_low = longs(0);
      Longs newest_high = longs(0);
      for (std::size_t at = 0; at < neurons.size(); at += kDoubles) {
        Longs even = longs(0);
        Longs odd = longs(0);
        if (layer == 0 || is_any_after(hn::Load(kLong, &words_[2 * layer - 1][at]), 3, after)) {
          even = hn::BitCast(kLong, load_quads<2>(blocks, offsets + at));
          odd = hn::BitCast(kLong, load_quads<2>(blocks, offsets + at + 1));
        }
        keep(hn::InterleaveLower(kLong, even, odd), &words_[2 * layer][at], newest_low);
        keep(hn::InterleaveUpper(kLong, even, odd), &words_[2 * layer + 1][at], newest_high);
      }
      newest_[2 * layer] = newest_low;
      newest_[2 * layer + 1] = newest_high;
      places_ = 8 * (layer + 1);
      if (!is_any_after(newest_high, 3, after)) return true;
    }
    return lists.layers() < SpikeLists::kMostLayers;
  }

  std::size_t size() const { return size_; }
  HWY_INLINE Doubles traces(std::size_t at) const {
    return hn::BitCast(kDouble, hn::Load(kLong, &words_[0][at]));
  }

  // Calls visit(first neuron, lanes, their times) for the spikes after one time and up to another, oldest
  // first.
  template <class Visit>
  HWY_INLINE void for_each(std::int64_t after, std::int64_t last, const Visit& visit) const {
    if (after >= last) return;
    std::size_t place = kFirstPlace;
    while (place < places_ && is_any_after(newest_[place / 4], place % 4, after)) ++place;
    while (place-- > kFirstPlace) {
      const std::int64_t* words = words_[place / 4];
      const auto lanes_of = [&](Longs times) MYELIN_INLINE {
        return hn::AndNot(exceeds(times, longs(last)), exceeds(times, longs(after)));
      };
      // They are listed first, since no branch could foresee which vectors have a spike.
      std::array<std::uint32_t, kTile / kDoubles> busy;
      std::size_t count = 0;
      for (std::size_t at = 0, size = size_; at < size; at += kDoubles) {
        busy[count] = at;
        count += hn::AllFalse(kDouble, lanes_of(time_in(hn::Load(kLong, words + at), place % 4))) ? 0 : 1;
      }
      for (const std::uint32_t at : std::span(busy).first(count)) {
        const Longs times = time_in(hn::Load(kLong, words + at), place % 4);
        visit(at, lanes_of(times), times);
      }
    }
  }

 private:
  static constexpr std::size_t kFirstPlace = 4;  // after the trace

  static HWY_INLINE Longs time_in(Longs words, std::size_t place) {
    const hn::RebindToUnsigned<decltype(kLong)> bits;
    return hn::BitCast(kLong, hn::BitCast(bits, words) >> hn::Set(bits, 16 * place)) & longs(UINT16_MAX);
  }
  static HWY_INLINE bool is_any_after(Longs words, std::size_t place, std::int64_t time) {
    return !hn::AllFalse(kDouble, exceeds(time_in(words, place), longs(time)));
  }
  static HWY_INLINE void keep(Longs words, std::int64_t* to, Longs& newest) {
    const hn::Repartition<std::uint16_t, decltype(kLong)> times;
    hn::Store(words, kLong, to);
    newest = hn::BitCast(kLong, hn::Max(hn::BitCast(times, newest), hn::BitCast(times, words)));
  }

  alignas(64) std::int64_t words_[2 * SpikeLists::kMostLayers][kTile];
  Longs newest_[2 * SpikeLists::kMostLayers];  // of each place, among all vectors
  std::size_t size_ = 0;
  std::size_t places_ = 0;
};

// As Decay does. Other lanes than `lanes` may have any age.
HWY_INLINE Doubles decayed_by(std::span<const double> shares, DoubleMask lanes, Longs ages) {
  const Longs oldest = longs(std::ssize(shares) - 1);
  return entries(shares.data(), either(hn::AndNot(exceeds(ages, oldest), lanes), ages, oldest));
}

// What Pairing tells of one target, for a tile of them.
class TilePairs {
 public:
  explicit TilePairs(const Pairing& pairing) : pairing_(pairing), lists_(*pairing.lists()) {}

  HWY_INLINE bool load(const Stretch& stretch, std::span<const std::uint32_t> slots) {
    return rounds_.load(lists_, slots, pairing_.first_slot(),
                        std::min(time_of(stretch, stretch.from), lists_.time_of(pairing_.untraced() - 1)));
  }
  // Of a target's spike that the stretch's synapses see at `tick`.
  std::int64_t time_of(const Stretch& stretch, Tick tick) const {
    return lists_.time_of(tick - 2 * pairing_.lead(stretch.delay));
  }

  // Calls visit(first target, lanes, their times, the source's trace then).
  template <class Visit>
  HWY_INLINE void for_each(const Stretch& stretch, const Visit& visit) const {
    const std::span<const double> shares = pairing_.plus().shares();
    const Doubles trace = doubles(stretch.trace);
    const Longs last_spike = longs(time_of(stretch, stretch.last_spike));
    rounds_.for_each(time_of(stretch, stretch.from), time_of(stretch, stretch.to),
                     [&](std::size_t at, DoubleMask lanes, Longs times) MYELIN_INLINE {
                       visit(at, lanes, times, trace * decayed_by(shares, lanes, times - last_spike));
                     });
  }

  HWY_INLINE void find_target_traces(const Stretch& stretch, double* traces) const {
    const Doubles factor = doubles(pairing_.trace_factor(stretch));
    for (std::size_t at = 0, size = rounds_.size(); at < size; at += kDoubles)
      hn::Store(rounds_.traces(at) * factor, kDouble, traces + at);
    const std::span<const double> shares = pairing_.minus().shares();
    const std::int64_t end = time_of(stretch, stretch.to);
    rounds_.for_each(lists_.time_of(pairing_.untraced() - 1), end - 1,
                     [&](std::size_t at, DoubleMask lanes, Longs times) MYELIN_INLINE {
                       const Doubles share =
                           hn::IfThenElseZero(lanes, decayed_by(shares, lanes, longs(end) - times));
                       hn::Store(doubles_at(traces + at) + share, kDouble, traces + at);
                     });
  }

 private:
  Rounds rounds_;
  const Pairing& pairing_;
  const SpikeLists& lists_;
};

// Calls take(first, tile) until it returns false. Returns how many neurons were taken.
template <class Take>
HWY_INLINE std::size_t take_tiles(std::span<const std::uint32_t> neurons, const Take& take) {
  for (std::size_t first = 0; first < neurons.size(); first += kTile) {
    if (!take(first, neurons.subspan(first, std::min(kTile, neurons.size() - first)))) return first;
  }
  return neurons.size();
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif

#endif
