// Lays subrows end to end. They are small and of uneven size, and this way the loops that do most of the work
// see only full vectors and no unpredictable branch.
#if defined(MYELIN_ENGINE_BATCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_BATCH_INL_H
#undef MYELIN_ENGINE_BATCH_INL_H
#else
#define MYELIN_ENGINE_BATCH_INL_H
#endif

#include "engine/delivery/packing-inl.h"
#include "engine/delivery/supply-inl.h"
#include "engine/wiring/shuffle-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// How far a supply has been read.
struct Cursor {
  std::size_t index = 0;
  std::uint32_t done = 0;       // of a subrow that takes several pieces
  std::uint64_t foreign = 0;    // synapses so far that another part counts
  std::size_t enough = kBatch;  // for a batch
};

// Returns the batch's size. Writing as much as a usual subrow needs, whatever this one does, makes the loop
// predictable. Where that is at most `kShort`, it takes no inner loop at all.
template <class Supply, std::uint32_t kShort>
HWY_NOINLINE std::size_t fill_batch(const Subrows& subrows, Cursor& cursor, Batch& batch) {
  Supply supply(subrows);
  const std::uint32_t usual = subrows.bundle.usual_subrow;
  const std::size_t rows = subrows.rows.size();
  auto [index, done, foreign, enough] = cursor;
  std::size_t filled = 0;
#if HWY_TARGET <= HWY_AVX3
  if constexpr (std::is_same_v<Supply, RedrawnSupply> && kShort != 0 && kShort <= kLanes) {
    Packer packer(subrows);
    while (done == 0 && packer.pack(index, batch.words, filled)) {
      if (filled + Packer::kMostWords <= enough) continue;
      cursor.index = index;
      return filled;
    }
  }
#endif
  while (filled < enough && index < rows) {
    const std::uint32_t size = supply.size(index);
    if (kShort != 0 && HWY_LIKELY(size <= kShort)) {
      if constexpr (kShort != 0) supply.template write_start<kShort>(index, size, batch, filled);
      filled += size;
    } else if (HWY_LIKELY(size <= kPiece)) {
      supply.write(index, 0, size, std::max(size, usual), batch, filled);
      filled += size;
    } else {
      const std::uint32_t piece = std::min(size - done, kPiece);
      supply.write(index, done, piece, piece, batch, filled);
      filled += piece;
      if ((done += piece) < size) continue;
      done = 0;
    }
    foreign += supply.foreign(index++);
  }
  cursor = {index, done, foreign, enough};
  return filled;
}

template <class Supply>
auto batch_filler(std::uint32_t usual_subrow) {
  if (usual_subrow <= 4) return fill_batch<Supply, 4>;
  if (usual_subrow <= 8) return fill_batch<Supply, 8>;
  if (usual_subrow <= 16) return fill_batch<Supply, 16>;
  if (usual_subrow <= 32) return fill_batch<Supply, 32>;
  if (usual_subrow <= 52) return fill_batch<Supply, 48>;
  return usual_subrow <= 64 ? fill_batch<Supply, 64> : fill_batch<Supply, 0>;
}

// As fill_batch(), but the cursor counts places.
template <bool kNeedsWords>
HWY_NOINLINE std::size_t fill_shuffled(const Subrows& subrows, Cursor& cursor, Batch& batch) {
  static_assert(Shuffle::kPlacesAtOnce <= kPiece);
  const Bundle& bundle = subrows.bundle;
  const std::uint32_t width = bundle.slots_of_strip(subrows.strip).size();
  const Deck& deck = bundle.shuffle.decks[subrows.strip];
  const double mean = deck.prime * bundle.shuffle.probability / bundle.rows_per_source;
  // The rows will read most of it, and would wait for a line at a time.
  if (cursor.index == 0 && (mean + kCacheLine) * subrows.rows.size() > deck.size)
    prefetch(deck.cards, deck.size + bundle.usual_subrow);
  const std::uint32_t usual = mean < 128 ? static_cast<std::uint32_t>(mean + std::sqrt(mean)) : 0;
  LocatedSubrows located = subrows.located;
  const std::uint32_t* const numbers = subrows.rows.data();
  Generator generator(bundle.key, {0, 0, bundle.strips_before() + subrows.strip, 0});
  Permuter permuter(deck);
  RowKeys keys;
  const std::uint32_t rows = subrows.rows.size();
  std::uint32_t done = cursor.done;
  std::size_t filled = 0;
  const auto finish = [&](Cursor next) {
    cursor = next;
    return deck.prime == width ? filled : drop_padding(batch, filled, width);
  };
  for (std::uint32_t first = cursor.index; first < rows; first += kKeysAtOnce) {
    draw_keys(subrows, {first, std::min(first + kKeysAtOnce, rows)}, keys);
    for (std::size_t each = 0; each < keys.count; ++each, done = 0) {
      const std::uint32_t index = keys.indices[each];
      const NeuronRange places = bundle.shuffle.places(located.reader.size(located.sizes[index]));
      do {
        if (HWY_UNLIKELY(filled >= kBatch)) return finish({index, done});
        const std::uint32_t size = std::min(places.size() - done, Shuffle::kPlacesAtOnce);
        const auto write = [&](auto beside) MYELIN_INLINE {
          permuter.write(keys.quads[each], places.first + done, std::max(size, usual), batch.targets + filled,
                         beside);
        };
        if constexpr (kNeedsWords) {
          write(WordWriter(generator, numbers[index], done, batch.words + filled));
        } else {
          write([](std::size_t /*at*/) {});
        }
        filled += size;
      } while ((done += Shuffle::kPlacesAtOnce) < places.size());
    }
  }
  return finish({rows});
}

// Makes the targets of a converging bundle into places in its sums. A word's high half draws the wait.
inline HWY_NOINLINE void add_waits(const Subrows& subrows, Batch& batch, std::size_t size) {
  const std::uint32_t waits = subrows.bundle.waits;
  const std::uint32_t width = subrows.bundle.slots_of_strip(subrows.strip).size();
#if HWY_TARGET <= HWY_SSE4
  for (std::size_t at = 0; at < size; at += kHalves) {
    const Halves high = hn::ConcatOdd(kHalf, hn::BitCast(kHalf, hn::Load(kWord, batch.words + at + kWidth)),
                                      hn::BitCast(kHalf, hn::Load(kWord, batch.words + at)));
    const Halves later = hn::MulHigh(high, hn::Set(kHalf, waits)) * hn::Set(kHalf, width);
    hn::Store(hn::Load(kHalf, batch.targets + at) + later, kHalf, batch.targets + at);
  }
#else
  for (std::size_t at = 0; at < size; ++at)
    batch.targets[at] += ((batch.words[at] >> 16U) * waits >> 16U) * width;
#endif
}

// Fetches what the batch that starts at row `index` will read.
template <bool kListed>
HWY_NOINLINE void fetch_batch(const Subrows& subrows, std::size_t index) {
  StoredSupply<kListed> supply(subrows);
  Burst burst;
  const std::size_t rows = subrows.rows.size();
  for (std::size_t synapses = 0; synapses < kBatch && index < rows; synapses += supply.size(index++))
    burst.end_at(supply.list_lines(index, burst.room_for(supply.kMostLines)));
  burst.fetch();
}

// Calls take(batch, size) until it has seen every synapse, and returns their number.
template <class Take>
std::uint64_t for_each_batch(const Subrows& subrows, const Take& take) {
  const Bundle& bundle = subrows.bundle;
  const bool listed = bundle.weights.kind == Weights::Kind::kListed;
  const bool needs_words = bundle.is_queued() || bundle.weights.are_drawn();
  const auto fill = bundle.is_shuffled()     ? (needs_words ? fill_shuffled<true> : fill_shuffled<false>)
                    : !bundle.is_stored()    ? batch_filler<RedrawnSupply>(bundle.usual_subrow)
                    : bundle.stored.narrowed ? batch_filler<NarrowedSupply>(bundle.usual_subrow)
                    : listed                 ? batch_filler<StoredSupply<true>>(bundle.usual_subrow)
                                             : batch_filler<StoredSupply<false>>(bundle.usual_subrow);
  const auto fetch = listed ? fetch_batch<true> : fetch_batch<false>;
  Batch batch;
  std::uint64_t total = 0;
  const bool fetches = bundle.is_stored() && !subrows.fetched;
  if (fetches) fetch(subrows, 0);
  Cursor cursor;
  while (cursor.index < subrows.rows.size()) {
    const std::size_t size = fill(subrows, cursor, batch);
    if (fetches && cursor.index < subrows.rows.size()) fetch(subrows, cursor.index);
    if (bundle.converges && !bundle.is_redrawn()) add_waits(subrows, batch, size);
    take(batch, size);
    total += size;
  }
  return total - cursor.foreign;
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
