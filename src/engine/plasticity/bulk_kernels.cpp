#include "engine/plasticity/bulk_kernels.h"

#include <numeric>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/plasticity/bulk_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/plasticity/steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Records push the sums out of the first-level cache, so adds wait until there are enough to bring them back.
inline constexpr std::uint32_t kAddedAtOnce = 8192;

// What taking a chunk's steps leaves besides its weights.
struct Outcome {
  std::uint32_t unknown[kChunk];  // places in the chunk
  std::uint32_t unknowns = 0;
  std::uint32_t checksum = 0;
};

// In no order.
HWY_INLINE void store_events(Words targets, Words weights, Event* events) {
  auto* words = reinterpret_cast<std::uint32_t*>(events);
#if HWY_TARGET <= HWY_SSE4
  hn::StoreU(hn::InterleaveLower(kWord, targets, weights), kWord, words);
  hn::StoreU(hn::InterleaveUpper(kWord, targets, weights), kWord, words + kWidth);
#else
  hn::StoreInterleaved2(targets, weights, kWord, words);
#endif
}

template <class Weight>
HWY_NOINLINE void take_steps(const PlasticSynapses& synapses, Steps& steps, Chunk<Weight>& chunk,
                             Outcome& outcome, Event* events) {
  std::fill_n(steps.weights + chunk.size, kLanes, kUnknown);
  const bool has_eligibilities = sizeof(Weight) == 4 && synapses.eligibilities.data() != nullptr;
  Ints least = hn::Set(kInt, synapses.least);
  Ints full = hn::Set(kInt, synapses.full);
  Words checksum = splat_word(0);
  std::uint32_t* unknowns = outcome.unknown;
  for (std::size_t at = 0, size = chunk.size; at < size; at += kWidth) {
    const Words targets = hn::Load(kWord, chunk.targets + at);
    const Words dither = TermsOfLanes(chunk.owners + at).words(chunk.seeds) + targets * splat_word(kStir);
    const Floats fraction =
        as_floats(hn::ShiftRight<32 - kDitherBits>(dither)) * splat(1.0F / (1U << kDitherBits));
    const Floats step = hn::Load(kFloat, steps.weights + at);
    const Mask unknown = step == splat(kUnknown);
    unknowns = append_fired(unknown, at, unknowns);
    const Words before = widened(chunk.weights + at);
    const Ints moved = hn::BitCast(kInt, before + truncated(hn::Floor(step + fraction)));
    const Words after = hn::BitCast(kWord, hn::Min(hn::Max(moved, least), full));
    chunk.set_weights(at, either(unknown, before, after));
    const Words sent = either(unknown, splat_word(0), after);
    if (events != nullptr) store_events(targets, sent, events + at);
    checksum += sent * (dither | splat_word(1));
    if (!has_eligibilities) continue;
    const Words eligibilities = hn::BitCast(kWord, hn::Load(kFloat, steps.eligibilities + at));
    hn::Store(either(unknown, hn::Load(kWord, chunk.eligibilities + at), eligibilities), kWord,
              chunk.eligibilities + at);
    checksum += either(unknown, splat_word(0), eligibilities) * (hn::Not(dither) | splat_word(1));
  }
  outcome.unknowns = std::lower_bound(outcome.unknown, unknowns, chunk.size) - outcome.unknown;
  // Not SumOfLanes(), which on AVX-512 adds them as signed, and overflows.
  std::array<std::uint32_t, kWidth> lanes;
  hn::StoreU(checksum, kWord, lanes.data());
  outcome.checksum = std::reduce(lanes.begin(), lanes.end());
}

HWY_INLINE bool is_wanted(std::uint32_t target, const StripSums& to) {
  return target + to.first_slot - to.wanted.first < to.wanted.size();
}

// Drops the events of another part's targets.
inline void add_own(std::span<Event> events, const StripSums& to, bool are_all_own) {
  if (!are_all_own) {
    std::size_t count = 0;
    for (const Event event : events) {
      events[count] = event;
      count += is_wanted(event.target, to) ? 1 : 0;
    }
    events = events.first(count);
  }
  sum_events(events, to);
}

// Cuts subrows into runs, and has their memory fetched.
template <class Weight>
class RunFinder {
 public:
  RunFinder(const BulkJob& job, const Weight* weights) : job_(job), weights_(weights) {}

  HWY_NOINLINE std::span<const Run> next(std::array<Run, kRuns>& runs) {
    const std::uint32_t visits = job_.visits.size();
    const std::uint32_t* firsts = job_.firsts;
    const std::uint32_t* ends = job_.ends;
    std::uint32_t visit = visit_;
    std::uint32_t index = index_;
    std::size_t count = 0;
    while (count < kRuns && visit < visits) {
      const std::uint32_t left = ends[visit] - firsts[visit] - index;
      runs[count] = {visit, index, firsts[visit] + index, std::min(left, kRun)};
      count += left != 0 ? 1 : 0;
      if (HWY_UNLIKELY(left > kRun)) {
        asm("");  // or this would be no branch, and each turn would wait for the last one's loads
        index += kRun;
      } else {
        index = 0;
        ++visit;
      }
    }
    visit_ = visit;
    index_ = index;
    while (fetched_ < std::min(visit + 1, visits))
      fetch({fetched_, std::min(fetched_ + kFetchedAtOnce, visits)});
    return std::span(runs).first(count);
  }

 private:
  static constexpr std::uint32_t kFetchedAtOnce = 256;

  // A whole run, since a load waits for its masked lanes too. The processor finds the rest of a long subrow
  // itself.
  void fetch(NeuronRange visits) {
    Burst burst;
    const auto add = [&](const auto* column) {
      std::uintptr_t* lines = burst.room_for(3 * visits.size());
      for (std::uint32_t visit = visits.first; visit < visits.last; ++visit) {
        lines[0] = std::bit_cast<std::uintptr_t>(column + job_.firsts[visit]);
        lines[1] = lines[0] + kCacheLine;
        lines[2] = lines[1] + kCacheLine;
        const std::uint32_t size = job_.ends[visit] - job_.firsts[visit];
        lines += size == 0 ? 0 : size > kRun || sizeof *column == 4 ? 3 : 2;
      }
      burst.end_at(lines);
    };
    add(weights_);
    if (!job_.synapses.are_redrawn()) add(job_.synapses.targets.data());
    if (const std::uint8_t* floats = job_.synapses.eligibilities.data())
      add(reinterpret_cast<const float*>(floats));
    burst.fetch();
    fetched_ = visits.last;
  }

  const BulkJob& job_;
  const Weight* weights_;
  std::uint32_t visit_ = 0;
  std::uint32_t index_ = 0;
  std::uint32_t fetched_ = 0;
};

template <class Weight>
Tally visit_chunks(const BulkJob& job, Weight* weights) {
  const NeuronRange slots = job.slots();
  std::array<Event, kAddedAtOnce + kChunk> events;
  std::size_t waiting = 0;
  const bool are_all_own = overlap(slots, job.synapses.own_slots).size() == slots.size();
  Chunk<Weight> chunk;
  Steps steps;
  Outcome outcome;
  Tally tally;
  RunFinder<Weight> finder(job, weights);
  std::array<Run, kRuns> memory;
  for (std::span<const Run> runs = finder.next(memory); !runs.empty(); runs = finder.next(memory)) {
    chunk.fill(job, weights, runs);
    std::visit([&](const auto& terms) { find_steps(terms, job, chunk, steps); }, job.terms.rule);
    take_steps(job.synapses, steps, chunk, outcome, job.sums == nullptr ? nullptr : &events[waiting]);
    if (job.stores) {
      chunk.put_back(job, weights, runs);
      tally.checksum += outcome.checksum;
    }
    if (job.sums != nullptr) {
      waiting += round_up(chunk.size, kWidth);
      if (waiting >= kAddedAtOnce)
        add_own({events.data(), std::exchange(waiting, 0)}, *job.sums, are_all_own);
      tally.events += are_all_own ? chunk.size
                                  : std::ranges::count_if(
                                        std::span(chunk.targets, chunk.size),
                                        [&](std::uint32_t target) { return is_wanted(target, *job.sums); });
    }
    for (const std::uint32_t at : std::span(outcome.unknown, outcome.unknowns)) {
      const std::uint32_t owner = chunk.owners[at];
      job.leftovers.push_back(
          {runs[owner].visit, runs[owner].index + at - chunk.starts[owner], slots.first + chunk.targets[at]});
    }
  }
  if (waiting > 0) add_own({events.data(), waiting}, *job.sums, are_all_own);
  return tally;
}

Tally visit_all(const BulkJob& job) {
  return job.synapses.are_narrow() ? visit_chunks(job, job.synapses.narrow_weights.data())
                                   : visit_chunks(job, job.synapses.wide_weights.data());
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

Tally visit_in_bulk(const BulkJob& job) { return HWY_DYNAMIC_DISPATCH(visit_all)(job); }

void age_codes(std::span<TargetRecord> records, std::uint16_t more) {
  HWY_DYNAMIC_DISPATCH(age_all)(records, more);
}

}  // namespace myelin::engine
#endif
