// Writes one subrow's random words, and whatever is stored of it, into a batch.
#if defined(MYELIN_ENGINE_SUPPLY_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_SUPPLY_INL_H
#undef MYELIN_ENGINE_SUPPLY_INL_H
#else
#define MYELIN_ENGINE_SUPPLY_INL_H
#endif

#include "engine/delivery/synapse_kernels.h"
#include "engine/prefetch.h"
#include "engine/random/generator-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr std::uint32_t kBatch = 8192;
inline constexpr std::uint32_t kPiece = 256;  // the most of one subrow that is added at a time
inline constexpr std::size_t kAhead = 128;    // how far past its end a batch may be decoded

struct Batch {
  alignas(64) std::uint32_t words[kBatch + kPiece + kAhead + kLanes];  // random, or what is listed
  alignas(64) std::uint16_t targets[kBatch + kPiece + kAhead + kLanes];
};

// A supply of synapses, by the index of their row. Of the `written` or more that it writes, the first `count`
// are real.
class RedrawnSupply {
 public:
  HWY_INLINE explicit RedrawnSupply(const Subrows& subrows)
      : table_(subrows.located.reader),
        sizes_(subrows.located.sizes),
        rows_(subrows.rows.data()),
        generator_(subrows.bundle.key, {0, 0, subrows.bundle.strips_before() + subrows.strip, 0}) {}

  HWY_INLINE std::uint32_t size(std::size_t index) const { return table_.size(sizes_[index]); }
  static std::uint32_t foreign(std::size_t /*index*/) { return 0; }
  template <std::uint32_t kCount>
  HWY_INLINE void write_start(std::size_t index, std::uint32_t /*count*/, Batch& batch,
                              std::size_t at) const {
    generator_.fill_start<kCount>(rows_[index], batch.words + at);
  }
  HWY_INLINE void write(std::size_t index, std::uint32_t first, std::uint32_t /*count*/,
                        std::uint32_t written, Batch& batch, std::size_t at) const {
    generator_.fill(first, rows_[index], batch.words + at, written);
  }

 protected:
  SubrowTable::Reader table_;
  const std::uint64_t* sizes_;

  const std::uint32_t* rows_;
  Generator generator_;
};

// Memory past a subrow may not have been fetched, so nothing is read there once it has a chunk.
template <bool kListed>
class StoredSupply : public RedrawnSupply {
 public:
  HWY_INLINE explicit StoredSupply(const Subrows& subrows)
      : RedrawnSupply(subrows),
        places_(subrows.located.places),
        targets_(subrows.bundle.stored.target.data()),
        weight_low_(subrows.bundle.stored.weight_low.data()),
        weight_high_(subrows.bundle.stored.weight_high.data()),
        wait_(subrows.bundle.stored.wait.data()),
        compact_(subrows.bundle.stored.compact),
        random_(!kListed && (subrows.bundle.is_queued() || subrows.bundle.weights.are_drawn())) {}

  static constexpr std::size_t kMostLines = 256;  // that list_lines() writes

  // Appends the cache lines of up to a page of a subrow's targets, and what goes with them. write() fetches
  // the rest.
  HWY_INLINE std::uintptr_t* list_lines(std::size_t index, std::uintptr_t* lines) const {
    const std::uint64_t place = place_of(index);
    const std::uint32_t count = std::clamp(size(index), kLanes, kTargetsInPage);
    lines = append_lines(targets_ + place, count, lines);
    if constexpr (!kListed) return lines;
    lines = append_lines(weight_high_ + place, count, append_lines(weight_low_ + place, count, lines));
    return wait_ == nullptr ? lines : append_lines(wait_ + place, count, lines);
  }
  HWY_INLINE void write(std::size_t index, std::uint32_t first, std::uint32_t count, std::uint32_t written,
                        Batch& batch, std::size_t at) const {
    if (random_) RedrawnSupply::write(index, first, count, written, batch, at);
    if (HWY_UNLIKELY(count == kPiece) && first + kTargetsInPage < size(index)) {
      for (std::size_t ahead = 0; ahead < kPiece; ahead += kCacheLine / sizeof *targets_)
        prefetch_next_page(targets_ + place_of(index) + first + ahead);
    }
    copy(place_of(index) + first, count, written, batch, at);
  }
  template <std::uint32_t kCount>
  HWY_INLINE void write_start(std::size_t index, std::uint32_t count, Batch& batch, std::size_t at) const {
    if (random_) RedrawnSupply::write_start<kCount>(index, count, batch, at);
    const std::uint64_t place = place_of(index);
#pragma GCC unroll 4
    for (std::size_t done = 0; done < kCount; done += kLanes) {
      const std::size_t from = std::min(done, last_chunk(count));
      copy_chunk(place + from, batch, at + from);
    }
  }

 protected:
  static constexpr std::uint32_t kTargetsInPage = 2048;

  template <class Value>
  static HWY_INLINE std::uintptr_t* append_lines(const Value* values, std::size_t count,
                                                 std::uintptr_t* lines) {
    const hn::CappedTag<std::uint64_t, 8> tag;
    alignas(64) static constexpr std::uint64_t kSteps[] = {0, 64, 128, 192, 256, 320, 384, 448};
    std::uintptr_t line = std::bit_cast<std::uintptr_t>(values) & -kCacheLine;
    std::uintptr_t* const end =
        lines + (std::bit_cast<std::uintptr_t>(values + count) - line + kCacheLine - 1) / kCacheLine;
    do {
      hn::StoreU(hn::Set(tag, line) + hn::Load(tag, kSteps), tag, lines);
      line += hn::MaxLanes(tag) * kCacheLine;
    } while ((lines += hn::MaxLanes(tag)) < end);
    return end;
  }
  static HWY_INLINE std::size_t last_chunk(std::size_t count) {
    return std::max<std::size_t>(count, kLanes) - kLanes;
  }

  HWY_INLINE void copy(std::uint64_t place, std::uint32_t count, std::uint32_t written, Batch& batch,
                       std::size_t at) const {
    const std::size_t last = last_chunk(count);
    std::size_t done = 0;
    do {
      const std::size_t from = std::min(done, last);
      copy_chunk(place + from, batch, at + from);
    } while ((done += kLanes) < written);
  }
  HWY_INLINE void copy_chunk(std::uint64_t place, Batch& batch, std::size_t at) const {
    const hn::CappedTag<std::uint16_t, kLanes> narrow;
#pragma GCC unroll 2
    for (std::size_t lane = 0; lane < kLanes; lane += hn::MaxLanes(narrow))
      hn::StoreU(hn::LoadU(narrow, targets_ + place + lane), narrow, batch.targets + at + lane);
    for (std::size_t lane = 0; kListed && lane < kLanes; lane += kWidth) {
      Words listed =
          hn::ShiftLeft<16>(widened(weight_high_ + place + lane)) | widened(weight_low_ + place + lane);
      if (compact_) listed = expanded(listed);
      if (wait_ != nullptr) listed |= hn::ShiftLeft<24>(widened(wait_ + place + lane));
      hn::StoreU(listed, kWord, batch.words + at + lane);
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
    return places_[index] + table_.offset(sizes_[index]);
  }

  const std::uint64_t* places_;
  const std::uint16_t* targets_;
  const std::uint16_t* weight_low_;
  const std::uint8_t* weight_high_;
  const std::uint8_t* wait_;  // or none
  bool compact_;
  bool random_;
};

// Its subrows are runs of the whole ones, so their random words begin further on.
class NarrowedSupply : public StoredSupply<false> {
 public:
  HWY_INLINE explicit NarrowedSupply(const Subrows& subrows) : StoredSupply(subrows) {}

  HWY_INLINE std::uint32_t size(std::size_t index) const {
    return std::max(StoredSupply::size(index), 1U) - 1;
  }
  HWY_INLINE void write(std::size_t index, std::uint32_t first, std::uint32_t count, std::uint32_t written,
                        Batch& batch, std::size_t at) const {
    const std::uint64_t place = place_of(index);
    if (random_) generator_.fill((targets_[place] & ~3U) + first, rows_[index], batch.words + at, written);
    copy(place + 1 + first, count, written, batch, at);
  }
  template <std::uint32_t kCount>
  HWY_INLINE void write_start(std::size_t index, std::uint32_t count, Batch& batch, std::size_t at) const {
    write(index, 0, count, kCount, batch, at);
  }
  // Of its synapses, those that are another part's.
  HWY_INLINE std::uint32_t foreign(std::size_t index) const {
    return targets_[place_of(index)] & (size(index) == 0 ? 0 : 3U);
  }
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
