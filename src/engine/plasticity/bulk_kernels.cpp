#include "engine/plasticity/bulk_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/plasticity/bulk_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/plasticity/coded_stream-inl.h"
#include "engine/plasticity/pair_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

inline constexpr std::size_t kFetchedBefore = 24;  // subrows of a call, by the one before

// Appends those of some visits. A subrow's short vector is its first, so that the next one writes over it.
HWY_NOINLINE void list_vectors(const BulkJob& job, std::size_t first, std::size_t last,
                               Appended<SynapseVector>& list) {
  const hn::CappedTag<std::uint64_t, 8> tag;
  const auto steps = hn::ShiftLeft<std::countr_zero(kWidth)>(hn::Iota(tag, 0));
  const std::uint32_t* firsts = job.firsts;
  const std::uint32_t* ends = job.ends;
  std::size_t synapses = 0;
  for (std::size_t visit = first; visit < last; ++visit) synapses += ends[visit] - firsts[visit];
  SynapseVector* vectors = list.room_for(synapses / kWidth + last - first + 1);
  for (std::size_t visit = first; visit < last; ++visit) {
    const std::uint32_t place = firsts[visit];
    const std::uint32_t size = ends[visit] - place;
    const std::uint32_t count = (size + kWidth - 1) / kWidth;
    const std::uint16_t rest = (size - 1) % kWidth + 1;
    vectors[0] = {place, static_cast<std::uint16_t>(visit), rest};
    auto some = hn::Set(tag, (place + rest) | visit << 32U | std::uint64_t{kWidth} << 48U) + steps;
    // Mostly one turn, which can be foreseen.
    for (std::size_t at = 1; at < std::max(count, 2U);) {
#pragma GCC unroll 4
      for (std::size_t lane = 0; lane < kLanes; lane += hn::MaxLanes(tag), at += hn::MaxLanes(tag)) {
        hn::StoreU(some, tag, reinterpret_cast<std::uint64_t*>(vectors + at));
        some += hn::Set(tag, kWidth * hn::MaxLanes(tag));
      }
    }
    vectors += count;
  }
  asm("" : : : "memory");  // they were written as another type
  list.end_at(vectors);
}

// Takes vectors through a kernel's stages, a block at a time, and then sends their weights. In one long loop
// the processor would fill up with instructions that wait for each other.
//
// kUsual says that weights are wide and stored, targets near, and subrows empty or at least a vector long.
template <bool kUsual, class Kernel>
class Blocks {
 public:
  static HWY_NOINLINE std::uint32_t visit(const Kernel& kernel, const BulkJob& job,
                                          std::span<const SynapseVector> vectors, std::uint32_t widest) {
    std::array<Slot, kBlock> slots;
    Words checksum = splat_word(0);
    for (std::size_t first = 0; first < vectors.size(); first += kBlock) {
      const auto block = vectors.subspan(first, std::min(kBlock, vectors.size() - first));
      read_synapses(job, block, slots.data());
      read_targets(kernel, job, block, slots.data());
      kernel.find_pairs(block, slots.data());
      change(kernel, job, block, slots.data(), checksum);
      if (job.sent != nullptr) send(*job.sent, block, slots.data(), widest);
    }
    return sum_of(checksum);
  }

 private:
  using Slot = VectorSlot<typename Kernel::Held>;
  using Block = std::span<const SynapseVector>;

  static HWY_NOINLINE void read_synapses(const BulkJob& job, Block block, Slot* slot) {
    const std::uint16_t* const near = job.synapses.targets.data();
    const std::uint8_t* const far = job.synapses.far_targets.data();
    const std::uint32_t* const wide = job.synapses.wide_weights.data();
    // Empty lanes add their 0 to different sums, or each add would wait for the last.
    const Words spare = hn::Min(hn::Iota(kWord, 0), splat_word(job.slots.size() - 1));
    for (const SynapseVector& vector : block) {
      const auto [place, visit, size] = vector;
      Words targets = widened(near + place);
      Words weights;
      if constexpr (kUsual) {
        weights = widened(wide + place);
        if (kFetches)
          hn::Store(offsets_of_records(widened(near + (&vector)[kBlock].place)), kWord, slot->next_offsets);
      } else {
        if (HWY_UNLIKELY(far != nullptr)) targets |= hn::ShiftLeft<16>(widened(far + place));
        targets = hn::IfThenElse(hn::FirstN(kWord, size), targets, spare);
        weights = HWY_LIKELY(wide != nullptr) ? load_first(wide + place, size)
                                              : load_first(&job.synapses.narrow_weights[place], size);
      }
      hn::Store(offsets_of_records(targets), kWord, slot->offsets);
      hn::Store(targets, kWord, slot->targets);
      hn::Store(weights, kWord, slot++->weights);
    }
  }

  // The caches are idle during arithmetic, so half of the next block's records are fetched in each such loop.
  static constexpr bool kFetches = kUsual && Kernel::kHasRecords;
  static HWY_INLINE void fetch_records(const Kernel& kernel, const Slot& slot, std::size_t half) {
    if constexpr (kFetches) {
#pragma GCC unroll 8
      for (std::size_t lane = half * kWidth / 2; lane < (half + 1) * kWidth / 2; ++lane)
        __builtin_prefetch(static_cast<const char*>(kernel.records()) + slot.next_offsets[lane]);
    }
  }

  static HWY_NOINLINE void read_targets(const Kernel& given, const BulkJob& job, Block block, Slot* slot) {
    const Kernel kernel = given;  // which no store can change, so it stays in registers
    const std::uint16_t* const near = job.synapses.targets.data();
    const std::uint32_t* const wide = job.synapses.wide_weights.data();
    const RowTerms* const visits = job.visits.data();
    const bool stores = kUsual || job.stores;
    for (const SynapseVector& vector : block) {
      const std::size_t later = (&vector)[kAhead].place + std::size_t{kWidth - 1};
      __builtin_prefetch(near + later);
      if (kUsual || wide != nullptr) ask_for(wide + later, stores);
      fetch_records(kernel, *slot, 0);
      kernel.template read<kUsual>(visits[vector.visit], vector, later, *slot++);
    }
  }

  static HWY_NOINLINE void change(const Kernel& given, const BulkJob& job, Block block, Slot* slot,
                                  Words& total) {
    const Kernel kernel = given;
    Words checksum = total;
    std::uint32_t* const wide = job.synapses.wide_weights.data();
    const RowTerms* const visits = job.visits.data();
    const bool stores = kUsual || job.stores;
    const Words of_first_slot = splat_word(dither_of(0, job.slots.first));
    std::uint32_t* leftovers = job.leftovers.end();
    for (const SynapseVector vector : block) {
      fetch_records(kernel, *slot, 1);
      const Words before = hn::Load(kWord, slot->weights);
      const Words dither = splat_word(visits[vector.visit].seed) + of_first_slot +
                           hn::Load(kWord, slot->targets) * splat_word(kStir);
      auto [after, unknown] = kernel.template change<kUsual>({vector, before, dither}, slot->held, checksum);
      Mask known = hn::FirstN(kFloat, vector.size);
      if (Kernel::kLeavesMany || HWY_UNLIKELY(!hn::AllFalse(kFloat, unknown))) {
        leftovers = append_lanes(hn::And(unknown, known), vector.place, leftovers);
        known = hn::AndNot(unknown, known);
      }
      const Words sending = hn::IfThenElseZero(hn::RebindMask(kWord, known), after);
      hn::Store(sending, kWord, slot++->weights);
      if (!stores) continue;
      checksum += sending * (dither | splat_word(1));
      const Words kept = either(known, after, before);
      if constexpr (kUsual) {
        hn::StoreU(kept, kWord, wide + vector.place);
      } else {
        HWY_LIKELY(wide != nullptr)
        ? store_first(kept, vector.size, wide + vector.place)
        : store_first(kept, vector.size, &job.synapses.narrow_weights[vector.place]);
      }
    }
    total = checksum;
    job.leftovers.end_at(leftovers);
  }

  static HWY_NOINLINE void send(SentWeights& sent, Block block, Slot* slots, std::uint32_t widest) {
    if (!sent.wants_all()) {
      for (Slot* slot = slots; const SynapseVector vector : block) {
        hn::Store(
            only_wanted(sent, hn::Load(kWord, slot->targets), vector.size, hn::Load(kWord, slot->weights)),
            kWord, slot->weights);
        ++slot;
      }
    }
    const SentWeights::Adder adder = sent.adder();
    // An empty lane's 0 costs less than a branch on each vector's size.
    constexpr std::size_t kAtOnce = kUsual ? kWidth : std::min(kWidth, 4U);
    for (const Slot& slot : std::span(slots, block.size())) {
#pragma GCC unroll 4
      for (std::size_t lane = 0; lane < kWidth; lane += kAtOnce) {
        if (lane == 0 || lane < widest) adder.add<kAtOnce>(slot.targets + lane, slot.weights + lane);
      }
    }
  }
};

template <class Kernel>
std::uint32_t visit_subrows(const Kernel& kernel, const BulkJob& job) {
  thread_local Appended<SynapseVector> memory;
  Appended<SynapseVector>& list = memory;
  constexpr bool kStreams = HWY_TARGET <= HWY_AVX2 && requires { requires Kernel::kIsCoded; };
  constexpr std::size_t kMore = kStreams ? kFirstAskedAhead : kAhead;
  const std::size_t visits = job.visits.size();
  for (std::size_t visit = kFetchedBefore; visit < std::min(visits + kFetchedBefore, job.located); ++visit)
    job.synapses.fetch_start(job.firsts[visit], job.ends[visit], job.stores);
  list_vectors(job, 0, visits, list);
  const std::size_t count = list.size();
  for (std::size_t visit = visits;
       visit < std::min(visits + kFetchedBefore, job.located) && list.size() < count + kMore; ++visit)
    list_vectors(job, visit, visit + 1, list);
  list.end_at(std::fill_n(list.room_for(kMore), kMore, SynapseVector{job.firsts[0]}));
  const std::span<SynapseVector> listed = list.take();
  if (count == 0) return 0;
  std::ranges::fill(listed.subspan(count, kRecordsAhead), listed[count - 1]);
  const std::span<const SynapseVector> vectors = listed.first(count);

  std::size_t synapses = 0;
  std::uint32_t widest = 0;
  bool is_usual = job.stores && !job.synapses.are_narrow() && !job.synapses.has_far_targets();
  for (std::size_t visit = 0; visit < visits; ++visit) {
    const std::uint32_t size = job.ends[visit] - job.firsts[visit];
    synapses += size;
    widest = std::max(widest, size);
    is_usual &= size - 1 >= kWidth - 1;
  }
  if (job.sent != nullptr && job.sent->wants_all()) job.sent->events += synapses;
  if (job.sent != nullptr) job.sent->expect(synapses);
  job.leftovers.room_for(synapses);
  if constexpr (kStreams) {
    if (is_usual)
      return job.sent != nullptr ? stream_vectors<true>(kernel, job, vectors)
                                 : stream_vectors<false>(kernel, job, vectors);
  } else if constexpr (HWY_TARGET <= HWY_AVX2) {
    if (is_usual) return Blocks<true, Kernel>::visit(kernel, job, vectors, widest);
  }
  return Blocks<false, Kernel>::visit(kernel, job, vectors, widest);
}

std::uint32_t visit_all(const BulkJob& job) {
  const auto in_floats = [&](const auto& rule) { return visit_subrows(InFloats(rule, job), job); };
  if (const auto* terms = std::get_if<CodedTerms>(&job.terms.rule)) {
    const Bounds bounds(job.synapses);
    return terms->soft_plus ? in_floats(CodedKernel<true>{*terms, bounds})
                            : in_floats(CodedKernel<false>{*terms, bounds});
  }
  if (const auto* terms = std::get_if<SummedStdpTerms>(&job.terms.rule))
    return visit_subrows(SummedStdpKernel(*terms, job), job);
  if (const auto* terms = std::get_if<SummedDopamineTerms>(&job.terms.rule))
    return visit_subrows(SummedDopamineKernel(*terms, job), job);
  if (const auto* terms = std::get_if<StdpTerms>(&job.terms.rule)) return in_floats(StdpKernel{*terms, job});
  if (const auto* terms = std::get_if<DopamineTerms>(&job.terms.rule))
    return in_floats(DopamineKernel{*terms, job});
  if (const auto* terms = std::get_if<TeacherTerms>(&job.terms.rule))
    return in_floats(TeacherKernel{*terms, job.slots.first});
  return in_floats(ScalingKernel{});
}

void age_all(std::span<TargetRecord> records, std::uint16_t more) {
  const hn::CappedTag<std::uint16_t, 8> tag;
  std::array<std::uint16_t, 8> added;
  for (std::size_t lane = 0; lane < added.size(); ++lane) added[lane] = lane < 2 ? 0 : more;
  auto* const halves = reinterpret_cast<std::uint16_t*>(records.data());
  for (std::size_t at = 0; at < 8 * records.size(); at += hn::MaxLanes(tag))
    hn::Store(hn::SaturatedAdd(hn::Load(tag, halves + at), hn::LoadU(tag, &added[at % added.size()])), tag,
              halves + at);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(visit_all);
HWY_EXPORT(age_all);

std::uint32_t visit_in_bulk(const BulkJob& job) { return HWY_DYNAMIC_DISPATCH(visit_all)(job); }

void age_codes(std::span<TargetRecord> records, std::uint16_t more) {
  HWY_DYNAMIC_DISPATCH(age_all)(records, more);
}

}  // namespace myelin::engine
#endif
