// Lays subrows end to end. They are small and of uneven size, and this way the loops that do most of the work
// see only full vectors and no unpredictable branch.
#if defined(MYELIN_ENGINE_BATCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_BATCH_INL_H
#undef MYELIN_ENGINE_BATCH_INL_H
#else
#define MYELIN_ENGINE_BATCH_INL_H
#endif

#include "engine/generator-inl.h"
#include "engine/synapse_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr std::uint32_t kBatch = 8192;
inline constexpr std::uint32_t kPiece = 256;   // the most of one subrow that is added at a time
inline constexpr std::size_t kAhead = 96;      // how far past its end a batch may be decoded
inline constexpr std::size_t kRowsAhead = 32;  // between fetching memory and using it

struct Batch {
  alignas(64) std::uint32_t words[kBatch + kPiece + kAhead + kLanes];  // random, or what is listed
  alignas(64) std::uint32_t targets[kBatch + kPiece + kAhead + kLanes];
};

// A supply of synapses, by the index of their row. write() may write up to 15 more than `count`.
class RedrawnSupply {
 public:
  HWY_INLINE explicit RedrawnSupply(const Subrows& subrows)
      : table_(subrows.located.reader),
        sizes_(subrows.located.sizes),
        rows_(subrows.rows.data()),
        generator_(subrows.bundle.key, {0, 0, subrows.bundle.strips_before() + subrows.strip, 0}) {}

  HWY_INLINE void fetch(std::size_t /*index*/) const {}
  HWY_INLINE std::uint32_t size(std::size_t index) const { return table_.size(sizes_[index]); }
  template <std::uint32_t kCount>
  HWY_INLINE void write_start(std::size_t index, Batch& batch, std::size_t at) const {
    generator_.fill_start<kCount>(rows_[index], batch.words + at);
  }
  HWY_INLINE void write(std::size_t index, std::uint32_t first, std::uint32_t count, Batch& batch,
                        std::size_t at) const {
    generator_.fill(first, rows_[index], batch.words + at, count);
  }

 protected:
  SubrowTable::Reader table_;

 private:
  const std::uint64_t* sizes_;
  const std::uint32_t* rows_;
  Generator generator_;
};

class StoredSupply : public RedrawnSupply {
 public:
  HWY_INLINE explicit StoredSupply(const Subrows& subrows)
      : RedrawnSupply(subrows),
        stored_(subrows.bundle.stored),
        entries_(subrows.located.entries),
        first_(subrows.located.first),
        targets_(stored_.target.data()),
        listed_(subrows.bundle.weights.kind == Weights::Kind::kListed),
        waits_(stored_.wait.size() > 0),
        compact_(stored_.compact),
        random_(!listed_ && (subrows.bundle.is_queued() || subrows.bundle.weights.are_drawn())) {}

  HWY_INLINE void fetch(std::size_t index) const {
    const std::uint64_t place = place_of(index);
    __builtin_prefetch(targets_ + place);
    __builtin_prefetch(targets_ + place + 32);
    if (!listed_) return;
    __builtin_prefetch(&stored_.weight_low[place]);
    __builtin_prefetch(&stored_.weight_high[place]);
    if (waits_) __builtin_prefetch(&stored_.wait[place]);
  }
  HWY_INLINE void write(std::size_t index, std::uint32_t first, std::uint32_t count, Batch& batch,
                        std::size_t at) const {
    if (random_) RedrawnSupply::write(index, first, count, batch, at);
    copy(index, first, count, batch, at);
  }
  template <std::uint32_t kCount>
  HWY_INLINE void write_start(std::size_t index, Batch& batch, std::size_t at) const {
    if (random_) RedrawnSupply::write_start<kCount>(index, batch, at);
    copy(index, 0, kCount, batch, at);
  }

 private:
  HWY_INLINE void copy(std::size_t index, std::uint32_t first, std::uint32_t count, Batch& batch,
                       std::size_t at) const {
    const std::uint64_t start = place_of(index) + first;
    for (std::uint64_t place = start; place < start + count; place += kWidth, at += kWidth) {
      hn::StoreU(widened(targets_ + place), kWord, batch.targets + at);
      if (!listed_) continue;
      Words listed =
          hn::ShiftLeft<16>(widened(&stored_.weight_high[place])) | widened(&stored_.weight_low[place]);
      if (compact_) listed = expanded(listed);
      if (waits_) listed |= hn::ShiftLeft<24>(widened(&stored_.wait[place]));
      hn::StoreU(listed, kWord, batch.words + at);
    }
  }
  template <class Narrow>
  static HWY_INLINE Words widened(const Narrow* from) {
    return hn::PromoteTo(kWord, hn::LoadU(hn::Rebind<Narrow, decltype(kWord)>(), from));
  }
  static HWY_INLINE Words expanded(Words compact) {
    const Words code = compact & hn::Set(kWord, (1U << kCompactWeightBits) - 1);
    const Words shift = hn::Max(hn::ShiftRight<16>(code), hn::Set(kWord, 1));
    const Words weight = (code + hn::Set(kWord, 1U << 16U) - hn::ShiftLeft<16>(shift)) << shift;
    return hn::ShiftLeft<24 - kCompactWeightBits>(compact ^ code) | weight;
  }
  HWY_INLINE std::uint64_t place_of(std::size_t index) const {
    return table_.place(entries_[index], first_[index]);
  }

  const StoredSynapses& stored_;
  const std::uint64_t* entries_;
  const std::uint64_t* first_;
  const std::uint16_t* targets_;
  bool listed_;
  bool waits_;
  bool compact_;
  bool random_;
};

// How far a supply has been read.
struct Cursor {
  std::size_t index = 0;
  std::uint32_t done = 0;  // of a subrow that takes several pieces
};

// Returns the batch's size. Writing as much as a usual subrow needs, whatever this one does, makes the loop
// predictable. Where that is at most `kShort`, it takes no inner loop at all.
template <class Supply, std::uint32_t kShort>
HWY_NOINLINE std::size_t fill_batch(const Subrows& subrows, Cursor& cursor, Batch& batch) {
  Supply supply(subrows);
  const std::uint32_t usual = subrows.bundle.usual_subrow;
  const std::size_t rows = subrows.rows.size();
  auto [index, done] = cursor;
  for (std::size_t ahead = index; ahead < std::min(rows, index + kRowsAhead); ++ahead) supply.fetch(ahead);
  std::size_t filled = 0;
  while (filled < kBatch && index < rows) {
    const std::uint32_t size = supply.size(index);
    if (kShort != 0 && HWY_LIKELY(size <= kShort)) {
      if constexpr (kShort != 0) supply.template write_start<kShort>(index, batch, filled);
      filled += size;
    } else if (HWY_LIKELY(size <= kPiece)) {
      supply.write(index, 0, std::max(size, usual), batch, filled);
      filled += size;
    } else {
      const std::uint32_t piece = std::min(size - done, kPiece);
      supply.write(index, done, piece, batch, filled);
      filled += piece;
      if ((done += piece) < size) continue;
      done = 0;
    }
    supply.fetch(std::min(index++ + kRowsAhead, rows - 1));
  }
  cursor = {index, done};
  return filled;
}

template <class Supply>
auto batch_filler(std::uint32_t usual_subrow) {
  if (usual_subrow <= 4) return fill_batch<Supply, 4>;
  if (usual_subrow <= 8) return fill_batch<Supply, 8>;
  if (usual_subrow <= 16) return fill_batch<Supply, 16>;
  return usual_subrow <= 32 ? fill_batch<Supply, 32> : fill_batch<Supply, 0>;
}

// Calls take(batch, size) until it has seen every synapse, and returns their number.
template <class Take>
std::uint64_t for_each_batch(const Subrows& subrows, const Take& take) {
  const auto fill = subrows.bundle.is_stored() ? batch_filler<StoredSupply>(subrows.bundle.usual_subrow)
                                               : batch_filler<RedrawnSupply>(subrows.bundle.usual_subrow);
  Batch batch;
  std::uint64_t total = 0;
  for (Cursor cursor; cursor.index < subrows.rows.size();) {
    const std::size_t size = fill(subrows, cursor, batch);
    take(batch, size);
    total += size;
  }
  return total;
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
