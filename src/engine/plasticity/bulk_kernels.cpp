#include "engine/plasticity/bulk_kernels.h"

#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/plasticity/bulk_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/plasticity/chunk-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

enum class Change : std::uint8_t { kScaling, kHardPairs, kSoftPairs };

// Records push the sums out of the first-level cache, so adds wait until there are enough to bring them back.
inline constexpr std::uint32_t kAddedAtOnce = 8192;

// The four words of each lane's record.
struct RecordWords {
  Words trace;
  Words spikes[3];  // two in each
};

#if HWY_TARGET <= HWY_SSE4

// The records of every fourth target.
template <class Tag>
HWY_INLINE hn::Vec<Tag> load_quads(Tag tag, const TargetRecord* records, const std::uint32_t* targets) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    return hn::Load(tag, reinterpret_cast<const std::uint32_t*>(records + *targets));
  } else {
    const hn::Half<Tag> half;
    return hn::Combine(tag, load_quads(half, records, targets + hn::MaxLanes(half)),
                       load_quads(half, records, targets));
  }
}

// A third of the time that gathers take.
HWY_INLINE RecordWords load_records(const TargetRecord* records, const std::uint32_t* targets) {
  const hn::Repartition<std::uint64_t, decltype(kWord)> wide;
  const Words a = load_quads(kWord, records, targets);
  const Words b = load_quads(kWord, records, targets + 1);
  const Words c = load_quads(kWord, records, targets + 2);
  const Words d = load_quads(kWord, records, targets + 3);
  const auto low_ab = hn::BitCast(wide, hn::InterleaveLower(kWord, a, b));
  const auto low_cd = hn::BitCast(wide, hn::InterleaveLower(kWord, c, d));
  const auto high_ab = hn::BitCast(wide, hn::InterleaveUpper(kWord, a, b));
  const auto high_cd = hn::BitCast(wide, hn::InterleaveUpper(kWord, c, d));
  return {hn::BitCast(kWord, hn::InterleaveLower(wide, low_ab, low_cd)),
          {hn::BitCast(kWord, hn::InterleaveUpper(wide, low_ab, low_cd)),
           hn::BitCast(kWord, hn::InterleaveLower(wide, high_ab, high_cd)),
           hn::BitCast(kWord, hn::InterleaveUpper(wide, high_ab, high_cd))}};
}

#else

inline RecordWords load_records(const TargetRecord* records, const std::uint32_t* targets) {
  const auto word = [&](std::size_t index) {
    return each_lane(hn::LoadU(kWord, targets), [&](std::uint32_t target) {
      return std::bit_cast<std::array<std::uint32_t, 4> >(records[target])[index];
    });
  };
  return {word(0), {word(1), word(2), word(3)}};
}

#endif

HWY_INLINE Mask below(Words a, Words b) {
  return hn::RebindMask(kFloat, hn::BitCast(kInt, a) < hn::BitCast(kInt, b));
}

// What a chunk's targets have to say, and what its change leaves besides weights.
struct Outcome {
  // By synapse, as shares. A negative gain marks one for which the record is not enough.
  alignas(64) float gains[kChunk];
  alignas(64) float losses[kChunk];
  std::uint32_t unknown[kChunk];  // the places of those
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

// Gives each lane the term of its run. A vector has no more runs than lanes.
class TermsOfLanes {
 public:
  HWY_INLINE explicit TermsOfLanes(const std::uint8_t* owners)
      : first_(*owners), lanes_(hn::IndicesFromVec(kWord, widened(owners) - hn::Set(kWord, first_))) {}
  HWY_INLINE Words words(const std::uint32_t* terms) const {
    return hn::TableLookupLanes(hn::LoadU(kWord, terms + first_), lanes_);
  }
  HWY_INLINE Floats floats(const std::uint32_t* terms) const { return hn::BitCast(kFloat, words(terms)); }

 private:
  std::uint32_t first_;
  decltype(hn::IndicesFromVec(kWord, Words())) lanes_;
};

// This and change_chunk() would be one chain of over 100 cycles, which clogs the processor.
template <class Weight, bool kSoft>
HWY_NOINLINE void find_shares(const BulkJob& job, const Chunk<Weight>& chunk, Outcome& outcome) {
  const TargetRecord* records =
      job.pairs->records + (job.synapses.shape.slots_of_strip(job.strip).first - job.synapses.slots.first);
  Words too_new = hn::Set(kWord, job.pairs->too_new);
  const auto newer = [](Words two)
                         MYELIN_INLINE { return hn::ShiftRight<16 - kCodeShift>(hn::ShiftLeft<16>(two)); };
  const auto older = [](Words two)
                         MYELIN_INLINE { return hn::ShiftLeft<kCodeShift>(hn::ShiftRight<16>(two)); };
  // Either way the order of the pairs does not matter, and one clip at the end does for all.
  const auto both = [](Floats a, Floats b) MYELIN_INLINE { return kSoft ? a + b - a * b : a + b; };
  for (std::size_t at = 0, size = chunk.size; at < size; at += kWidth) {
    const TermsOfLanes terms(chunk.owners + at);
    const Floats scale = terms.floats(chunk.scales);
    const Words limit = terms.words(chunk.limits);
    const auto share = [&](Words spike) MYELIN_INLINE {
      return hn::IfThenElseZero(below(spike, limit), hn::BitCast(kFloat, spike) * scale);
    };
    const auto of_two = [&](Words two) MYELIN_INLINE { return both(share(newer(two)), share(older(two))); };
    const auto [trace, spikes] = load_records(records, chunk.targets + at);
    Mask unknown = below(newer(spikes[0]), too_new);
    Floats gain = both(of_two(spikes[0]), of_two(spikes[1]));
    if (!hn::AllFalse(kFloat, below(newer(spikes[2]), limit))) {
      unknown = hn::Or(unknown, below(older(spikes[2]), limit));
      gain = both(gain, of_two(spikes[2]));
    }
    hn::Store(hn::IfThenElse(unknown, splat(-1), gain), kFloat, outcome.gains + at);
    hn::Store(hn::BitCast(kFloat, trace) * terms.floats(chunk.depressions), kFloat, outcome.losses + at);
  }
}

template <class Weight, Change kChange>
HWY_NOINLINE void change_chunk(const BulkJob& job, Chunk<Weight>& chunk, Outcome& outcome, Event* events) {
  if constexpr (kChange != Change::kScaling)
    find_shares<Weight, kChange == Change::kSoftPairs>(job, chunk, outcome);
  const bool soft_loss = kChange != Change::kScaling && job.pairs->soft_minus;
  Ints least = hn::Set(kInt, job.synapses.least);
  Ints most = hn::Set(kInt, job.synapses.full);
  Floats full = hn::ConvertTo(kFloat, most);
  Floats loss_slope = splat(soft_loss ? 1 : 0);
  Floats loss_offset = soft_loss ? hn::Neg(hn::ConvertTo(kFloat, least)) : full;
  Words checksum = hn::Zero(kWord);
  std::uint32_t* unknowns = outcome.unknown;
  for (std::uint32_t at = 0, size = chunk.size; at < size; at += kWidth) {
    const TermsOfLanes terms(chunk.owners + at);
    const Words targets = hn::Load(kWord, chunk.targets + at);
    const Words before = widened(chunk.weights + at);
    const Floats weight = as_floats(before);
    const Words dither = terms.words(chunk.seeds) + targets * hn::Set(kWord, kStir);
    const Floats fraction =
        as_floats(hn::ShiftRight<32 - kDitherBits>(dither)) * splat(1.0F / (1U << kDitherBits));
    Words after;
    if constexpr (kChange == Change::kScaling) {
      after = truncated(weight * terms.floats(chunk.scales) + fraction);
    } else {
      const Floats share = hn::Load(kFloat, outcome.gains + at);
      const Mask unknown = share < splat(0);
      unknowns = append_fired(unknown, at, unknowns);
      const Floats gain =
          kChange == Change::kSoftPairs ? share * (full - weight) : hn::Min(share * full, full - weight);
      const Floats loss =
          hn::Load(kFloat, outcome.losses + at) * ((weight + gain) * loss_slope + loss_offset);
      // Only the change is a float, so that a small one counts however large the weight is.
      const Words moved = before + truncated(hn::Floor(gain + fraction - hn::Min(loss, full)));
      after = hn::BitCast(kWord, hn::Min(hn::Max(hn::BitCast(kInt, moved), least), most));
      chunk.set_weights(at, hn::IfThenElse(hn::RebindMask(kWord, unknown), before, after));
      after = hn::IfThenZeroElse(hn::RebindMask(kWord, unknown), after);
    }
    if (events != nullptr) store_events(targets, after, events + at);
    checksum += after * (dither | hn::Set(kWord, 1));
  }
  outcome.unknowns = std::lower_bound(outcome.unknown, unknowns, chunk.size) - outcome.unknown;
  outcome.checksum = hn::GetLane(hn::SumOfLanes(kWord, checksum));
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
  const NeuronRange slots = job.synapses.shape.slots_of_strip(job.strip);
  const auto change = job.pairs == nullptr   ? change_chunk<Weight, Change::kScaling>
                      : job.pairs->soft_plus ? change_chunk<Weight, Change::kSoftPairs>
                                             : change_chunk<Weight, Change::kHardPairs>;
  std::array<Event, kAddedAtOnce + kChunk> events;
  std::size_t waiting = 0;
  const bool are_all_own = overlap(slots, job.synapses.own_slots).size() == slots.size();
  Chunk<Weight> chunk;
  Outcome outcome;
  Tally tally;
  RunFinder<Weight> finder(job, weights);
  std::array<Run, kRuns> memory;
  for (std::span<const Run> runs = finder.next(memory); !runs.empty(); runs = finder.next(memory)) {
    chunk.fill(job, weights, runs);
    change(job, chunk, outcome, job.sums == nullptr ? nullptr : &events[waiting]);
    if (job.stores) {
      chunk.put_back(weights, runs);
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
