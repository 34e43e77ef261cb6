#include "engine/plasticity/bulk_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/plasticity/bulk_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/plasticity/steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// The step of a synapse that the kernel knows too little of.
inline constexpr float kUnknown = 0x1p30F;
inline constexpr std::size_t kBlock = 16;  // vectors
inline constexpr std::size_t kAhead = 2 * kBlock;
inline constexpr std::size_t kFetchedBefore = 12;  // subrows of a call, by the one before

// Up to kWidth neighbours in one subrow.
struct SynapseVector {
  std::uint32_t place;
  std::uint16_t visit;
  std::uint16_t size;
};

// Some vectors go through each stage together. In one long loop the processor would fill up with instructions
// that wait for a record, and could not begin to load the next.
struct Block {
  std::span<const SynapseVector> vectors;
  alignas(64) std::uint32_t targets[kBlock][kWidth];
  alignas(64) std::uint32_t offsets[kBlock][kWidth];  // of their records
  alignas(64) std::uint32_t sent[kBlock][kWidth];
  Words weights[kBlock];
  Columns records[kBlock];
  Floats steps[kBlock];
};

// Appends those of some visits.
HWY_NOINLINE void list_vectors(const BulkJob& job, std::size_t first, std::size_t last,
                               Appended<SynapseVector>& list) {
  for (std::size_t visit = first; visit < last; ++visit) {
    const std::uint32_t size = job.ends[visit] - job.firsts[visit];
    const std::uint32_t count = (size + kWidth - 1) / kWidth;
    SynapseVector* const vectors = list.room_for(count);
    const hn::CappedTag<std::uint64_t, 8> tag;
    auto some = hn::Set(tag, job.firsts[visit] | visit << 32U | std::uint64_t{kWidth} << 48U) +
                hn::ShiftLeft<std::countr_zero(kWidth)>(hn::Iota(tag, 0));
    // Mostly one turn, which can be foreseen.
    for (std::size_t at = 0; at < std::max(count, 1U);) {
#pragma GCC unroll 4
      for (std::size_t lane = 0; lane < kLanes; lane += hn::MaxLanes(tag), at += hn::MaxLanes(tag)) {
        std::memcpy(vectors + at, &some, hn::MaxLanes(tag) * sizeof(SynapseVector));
        some += hn::Set(tag, kWidth * hn::MaxLanes(tag));
      }
    }
    vectors[size / kWidth].size = size % kWidth;
    list.end_at(vectors + count);
  }
}

HWY_NOINLINE void read_block(const BulkJob& job, Block& block) {
  const std::uint16_t* near = job.synapses.targets.data();
  // Empty lanes add their 0 to different sums, or each add would wait for the last.
  const Words spare = hn::Min(hn::Iota(kWord, 0), splat_word(job.slots.size() - 1));
  const std::uint8_t* far = job.synapses.far_targets.data();
  const std::uint32_t* wide = job.synapses.wide_weights.data();
  for (std::size_t index = 0; const auto [place, visit, size] : block.vectors) {
    Words targets = widened(near + place);
    if (HWY_UNLIKELY(far != nullptr)) targets |= hn::ShiftLeft<16>(widened(far + place));
    targets = hn::IfThenElse(hn::FirstN(kWord, size), targets, spare);
    hn::Store(targets, kWord, block.targets[index]);
    hn::Store(offsets_of_records(targets), kWord, block.offsets[index]);
    block.weights[index++] = HWY_LIKELY(wide != nullptr)
                                 ? load_first(wide + place, size)
                                 : load_first(&job.synapses.narrow_weights[place], size);
  }
}

HWY_NOINLINE void read_records(const BulkJob& job, Block& block) {
  const TargetRecord* records = job.terms.records + (job.slots.first - job.synapses.slots.first);
  for (std::size_t index = 0, count = block.vectors.size(); index < count; ++index)
    block.records[index] = load_records(records, block.offsets[index]);
}

// Meanwhile memory is idle, so it fetches as many vectors from `ahead` on.
template <class Kernel>
HWY_NOINLINE void find_steps(const Kernel kernel, const BulkJob& job, Block& block,
                             const SynapseVector* ahead, Words& checksum) {
  const std::uint16_t* targets = job.synapses.targets.data();
  const bool stores = job.stores;
  const std::uint32_t* weights = job.synapses.wide_weights.data();
  const RowTerms* visits = job.visits.data();
  for (std::size_t index = 0; const auto [place, visit, size] : block.vectors) {
    __builtin_prefetch(targets + ahead[index].place + kWidth - 1);
    if (weights != nullptr) ask_for(weights + ahead[index].place + kWidth - 1, stores);
    const RowTerms& terms = visits[visit];
    const RowLanes row{splat(terms.scale), splat_word(terms.limits), splat(terms.depression)};
    SynapseLanes lanes{hn::Load(kWord, block.targets[index]), block.records[index], block.weights[index],
                       splat(0)};
    constexpr bool kHasEligibilities = std::is_same_v<Kernel, DopamineKernel>;
    auto* const eligibilities = reinterpret_cast<std::uint32_t*>(job.synapses.eligibilities.data());
    const Words before = kHasEligibilities ? load_first(eligibilities + place, size) : splat_word(0);
    lanes.eligibilities = floats_in(before);
    const auto [step, unknown] = kernel(row, lanes);
    block.steps[index++] = hn::IfThenElse(unknown, splat(kUnknown), step);
    if (!kHasEligibilities || !stores) continue;
    const Mask known = hn::AndNot(unknown, hn::FirstN(kFloat, size));
    const Words after = hn::BitCast(kWord, lanes.eligibilities);
    store_first(either(known, after, before), size, eligibilities + place);
    const Words dither =
        splat_word(dither_of(terms.seed, job.slots.first)) + lanes.targets * splat_word(kStir);
    checksum += either(known, after, splat_word(0)) * (hn::Not(dither) | splat_word(1));
  }
}

HWY_NOINLINE void take_steps(const BulkJob& job, Block& block, Words& total) {
  Words checksum = total;
  const Ints least = hn::Set(kInt, job.synapses.least);
  const Ints full = hn::Set(kInt, job.synapses.full);
  const Words of_first_slot = splat_word(dither_of(0, job.slots.first));
  const RowTerms* visits = job.visits.data();
  const bool stores = job.stores;
  std::uint32_t* wide = job.synapses.wide_weights.data();
  std::uint32_t* leftovers = job.leftovers.room_for(kBlock * kWidth);
  // A teacher leaves too many for a branch to pay.
  const bool leaves_many = std::holds_alternative<TeacherTerms>(job.terms.rule);
  for (std::size_t index = 0; const auto [place, visit, size] : block.vectors) {
    const Words targets = hn::Load(kWord, block.targets[index]);
    const Words before = block.weights[index];
    const Floats step = block.steps[index];
    const Mask unknown = hn::And(hn::FirstN(kFloat, size), step == splat(kUnknown));
    const Mask known = hn::AndNot(unknown, hn::FirstN(kFloat, size));
    if (leaves_many || !hn::AllFalse(kFloat, unknown)) leftovers = append_lanes(unknown, place, leftovers);
    const Words dither = splat_word(visits[visit].seed) + of_first_slot + targets * splat_word(kStir);
    const Floats fraction =
        as_floats(hn::ShiftRight<32 - kDitherBits>(dither)) * splat(1.0F / (1U << kDitherBits));
    const Ints moved = hn::BitCast(kInt, before + truncated(hn::Floor(step + fraction)));
    const Words after = hn::BitCast(kWord, hn::Min(hn::Max(moved, least), full));
    const Words sent = either(known, after, splat_word(0));
    hn::Store(sent, kWord, block.sent[index++]);
    if (!stores) continue;
    checksum += sent * (dither | splat_word(1));
    const Words kept = either(known, after, before);
    HWY_LIKELY(wide != nullptr) ? store_first(kept, size, wide + place)
                                : store_first(kept, size, &job.synapses.narrow_weights[place]);
  }
  total = checksum;
  job.leftovers.end_at(leftovers);
}

HWY_NOINLINE void send_block(const BulkJob& job, Block& block) {
  const NeuronRange wanted = job.sent->wanted();
  const bool are_all_wanted = job.sent->wants_all();
  SentWeights& sent = *job.sent;
  std::uint64_t events = 0;
  for (std::size_t index = 0; !are_all_wanted && index < block.vectors.size(); ++index) {
    const auto lanes =
        hn::And(hn::FirstN(kWord, block.vectors[index].size),
                hn::Load(kWord, block.targets[index]) - splat_word(wanted.first) < splat_word(wanted.size()));
    hn::Store(hn::IfThenElseZero(lanes, hn::Load(kWord, block.sent[index])), kWord, block.sent[index]);
    events += hn::CountTrue(kWord, lanes);
  }
  std::uint32_t synapses = 0;
  std::uint32_t widest = 0;
  for (const SynapseVector vector : block.vectors) {
    synapses += vector.size;
    widest = std::max<std::uint32_t>(widest, vector.size);
  }
  sent.events += are_all_wanted ? synapses : events;
  // An empty lane's 0 costs less than a branch on each vector's size.
  constexpr std::size_t kFew = std::min(kWidth, 4U);
  for (std::size_t index = 0, count = block.vectors.size(); index < count; ++index) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kWidth; lane += kFew) {
      if (lane < widest) sent.add<kFew>(block.targets[index] + lane, block.sent[index] + lane);
    }
  }
}

template <class Kernel>
HWY_NOINLINE std::uint32_t visit_subrows(const Kernel& kernel, const BulkJob& job) {
  thread_local Appended<SynapseVector> memory;
  Appended<SynapseVector>& list = memory;
  const std::size_t visits = job.visits.size();
  for (std::size_t visit = kFetchedBefore; visit < std::min(visits + kFetchedBefore, job.located); ++visit)
    job.synapses.fetch_start(job.firsts[visit], job.ends[visit], job.stores);
  list_vectors(job, 0, visits, list);
  const std::size_t count = list.size();
  for (std::size_t visit = visits;
       visit < std::min(visits + kFetchedBefore, job.located) && list.size() < count + kAhead; ++visit)
    list_vectors(job, visit, visit + 1, list);
  list.end_at(std::fill_n(list.room_for(kAhead), kAhead, SynapseVector{}));
  const std::span<const SynapseVector> vectors = list.take();
  Block block;
  Words checksum = splat_word(0);
  for (std::size_t first = 0; first < count; first += kBlock) {
    block.vectors = vectors.subspan(first, std::min(kBlock, count - first));
    read_block(job, block);
    if (job.terms.records != nullptr) read_records(job, block);
    find_steps(kernel, job, block, &vectors[first + kAhead], checksum);
    take_steps(job, block, checksum);
    if (job.sent != nullptr) send_block(job, block);
  }
  return sum_of(checksum);
}

std::uint32_t visit_all(const BulkJob& job) {
  if (const auto* terms = std::get_if<CodedTerms>(&job.terms.rule)) {
    const Bounds bounds(job.synapses);
    return terms->soft_plus ? visit_subrows(CodedKernel<true>{*terms, bounds}, job)
                            : visit_subrows(CodedKernel<false>{*terms, bounds}, job);
  }
  if (const auto* terms = std::get_if<StdpTerms>(&job.terms.rule))
    return visit_subrows(StdpKernel{*terms, job}, job);
  if (const auto* terms = std::get_if<DopamineTerms>(&job.terms.rule))
    return visit_subrows(DopamineKernel{*terms, job}, job);
  if (const auto* terms = std::get_if<TeacherTerms>(&job.terms.rule))
    return visit_subrows(TeacherKernel{*terms, job.slots.first}, job);
  return visit_subrows(ScalingKernel{}, job);
}

void age_all(std::span<TargetRecord> records, std::uint16_t more) {
  const hn::CappedTag<std::uint16_t, 2 * kLanes> tag;
  std::array<std::uint16_t, 2 * kLanes> added;
  for (std::size_t lane = 0; lane < added.size(); ++lane) added[lane] = lane % 8 < 2 ? 0 : more;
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
