// Copies some subrows end to end, and back. They are small and of uneven size, and this way the rule sees
// only full vectors.
#if defined(MYELIN_ENGINE_CHUNK_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_CHUNK_INL_H
#undef MYELIN_ENGINE_CHUNK_INL_H
#else
#define MYELIN_ENGINE_CHUNK_INL_H
#endif

#include "engine/generator-inl.h"
#include "engine/plasticity/bulk_kernels.h"
#include "engine/plasticity/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr std::uint32_t kRun = 32;  // the most synapses of one subrow that are copied at a time
inline constexpr std::uint32_t kRuns = 32;
inline constexpr std::uint32_t kChunk = kRuns * kRun + kLanes;

struct Run {
  std::uint32_t visit;
  std::uint32_t index;  // of its first synapse in the subrow
  std::uint32_t place;
  std::uint32_t size;
};

// Touches no more than `count`, since the next weights may be another thread's.
template <class Weight>
HWY_INLINE void copy_run(const Weight* from, std::uint32_t count, Weight* to) {
#if HWY_TARGET <= HWY_AVX3
  const std::uint32_t mask = _bzhi_u32(UINT32_MAX, count);
  if constexpr (sizeof(Weight) == 2) {
    _mm512_mask_storeu_epi16(to, mask, _mm512_maskz_loadu_epi16(mask, from));
  } else {
    _mm512_mask_storeu_epi32(to, mask, _mm512_maskz_loadu_epi32(mask, from));
    _mm512_mask_storeu_epi32(to + 16, mask >> 16U, _mm512_maskz_loadu_epi32(mask >> 16U, from + 16));
  }
#else
  std::memcpy(to, from, count * sizeof(Weight));
#endif
}

template <class Weight>
struct Chunk {
  // By synapse. Those past the last have target 0, and the last run.
  alignas(64) std::uint32_t targets[kChunk];  // counting from the strip's first
  alignas(64) Weight weights[kChunk];
  alignas(64) std::uint32_t eligibilities[kChunk];  // floats
  alignas(64) std::uint8_t owners[kChunk];          // the runs
  // By run.
  std::uint32_t seeds[kRuns + kLanes]{};
  std::uint32_t scales[kRuns + kLanes]{};
  std::uint32_t limits[kRuns + kLanes]{};
  std::uint32_t depressions[kRuns + kLanes]{};
  std::uint32_t starts[kRuns];
  std::uint32_t size = 0;

  HWY_NOINLINE void fill(const BulkJob& job, const Weight* all, std::span<const Run> runs) {
    const Bundle& shape = job.synapses.shape;
    const Generator generator(shape.key, {0, 0, shape.strips_before() + job.strip, 0});
    const NeuronRange slots = job.slots();
    const std::uint16_t* stored = job.synapses.targets.data();
    const RowTerms* visits = job.visits.data();
    std::uint32_t at = 0;
    for (std::uint32_t owner = 0; const Run run : runs) {
      const RowTerms visit = visits[run.visit];
      if (stored != nullptr) {
        for (std::uint32_t lane = 0; lane < kRun; lane += kWidth)
          hn::StoreU(widened(stored + run.place + lane), kWord, targets + at + lane);
      } else if (HWY_LIKELY(run.index == 0)) {
        generator.fill_start<kRun>(visit.row, targets + at);
      } else {
        generator.fill(run.index, visit.row, targets + at, run.size);
      }
      copy_run(all + run.place, run.size, weights + at);
      const hn::CappedTag<std::uint8_t, kRun> bytes;
      for (std::uint32_t lane = 0; lane < kRun; lane += hn::MaxLanes(bytes))
        hn::StoreU(hn::Set(bytes, owner), bytes, owners + at + lane);
      seeds[owner] = dither_of(visit.seed, slots.first);
      scales[owner] = std::bit_cast<std::uint32_t>(visit.scale);
      limits[owner] = visit.limits;
      depressions[owner] = std::bit_cast<std::uint32_t>(visit.depression);
      starts[owner++] = at;
      at += run.size;
    }
    size = at;
    std::fill_n(targets + at, kLanes, 0);
    std::fill_n(owners + at, kLanes, runs.size() - 1);
    std::fill_n(weights + at, kLanes, 0);
    if (stored == nullptr) choose_targets(slots.size());
    const auto* column = reinterpret_cast<const std::uint32_t*>(job.synapses.eligibilities.data());
    if (column == nullptr) return;
    for (const std::uint32_t* start = starts; const Run run : runs)
      copy_run(column + run.place, run.size, eligibilities + *start++);
    std::fill_n(eligibilities + at, kLanes, 0);
  }

  HWY_INLINE void put_back(const BulkJob& job, Weight* all, std::span<const Run> runs) const {
    for (const std::uint32_t* start = starts; const Run run : runs)
      copy_run(weights + *start++, run.size, all + run.place);
    auto* column = reinterpret_cast<std::uint32_t*>(job.synapses.eligibilities.data());
    if (column == nullptr) return;
    for (const std::uint32_t* start = starts; const Run run : runs)
      copy_run(eligibilities + *start++, run.size, column + run.place);
  }

  HWY_INLINE void set_weights(std::uint32_t at, Words values) {
    if constexpr (sizeof(Weight) == 4) {
      hn::Store(values, kWord, weights + at);
    } else {
      const hn::Rebind<Weight, decltype(kWord)> narrow;
      hn::Store(hn::TruncateTo(narrow, values), narrow, weights + at);
    }
  }

 private:
  HWY_INLINE void choose_targets(std::uint32_t width) {
    std::array<std::uint32_t, kWidth> lanes;
    for (std::size_t lane = 0; lane < kWidth; ++lane) lanes[lane] = lane_of_choice(lane);
    const auto in_order = hn::IndicesFromVec(kWord, hn::LoadU(kWord, lanes.data()));
    for (std::uint32_t at = 0, end = size; at < end; at += kWidth) {
      const Words chosen = choices(hn::Load(kWord, targets + at), hn::Set(kWord, width));
      hn::Store(hn::TableLookupLanes(chosen, in_order), kWord, targets + at);
    }
  }
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
