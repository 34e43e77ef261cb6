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
  Words pairs[3];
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

// What a stretch does to a vector of weights under STDP.
template <bool kSoft>
class PairChange {
 public:
  HWY_INLINE PairChange(const PairTerms& terms, const PlasticSynapses& synapses)
      : too_new_(hn::Set(kWord, terms.too_new)),
        full_(splat(synapses.full)),
        loss_slope_(splat(terms.soft_minus ? 1 : 0)),
        loss_offset_(splat(terms.soft_minus ? -static_cast<float>(synapses.least) : synapses.full)) {}

  // `unknown` gets the lanes for which the record is not enough.
  HWY_INLINE Floats operator()(Floats weight, const RecordWords& record, Floats scale, Words limit,
                               Floats depression, Mask& unknown) const {
    const auto newer = [](Words pair)
                           MYELIN_INLINE { return hn::ShiftRight<16 - kCodeShift>(hn::ShiftLeft<16>(pair)); };
    const auto older = [](Words pair)
                           MYELIN_INLINE { return hn::ShiftLeft<kCodeShift>(hn::ShiftRight<16>(pair)); };
    const auto share = [&](Words spike) MYELIN_INLINE {
      return hn::IfThenElseZero(below(spike, limit), hn::BitCast(kFloat, spike) * scale);
    };
    // Either way the order of the pairs does not matter, and one clip at the end does for all.
    const auto both = [](Floats a, Floats b) MYELIN_INLINE { return kSoft ? a + b - a * b : a + b; };
    const auto of_pair = [&](Words pair)
                             MYELIN_INLINE { return both(share(newer(pair)), share(older(pair))); };
    unknown = hn::Or(below(newer(record.pairs[0]), too_new_), below(older(record.pairs[2]), limit));
    const Floats shares =
        both(both(of_pair(record.pairs[0]), of_pair(record.pairs[1])), of_pair(record.pairs[2]));
    const Floats room = full_ - weight;
    const Floats gain = kSoft ? shares * room : hn::Min(shares * full_, room);
    const Floats loss =
        hn::BitCast(kFloat, record.trace) * depression * ((weight + gain) * loss_slope_ + loss_offset_);
    return gain - hn::Min(loss, full_);
  }

 private:
  Words too_new_;
  Floats full_;
  Floats loss_slope_;
  Floats loss_offset_;
};

HWY_INLINE void store_events(Words targets, Words weights, Event* events) {
  hn::StoreInterleaved2(targets, weights, kWord, reinterpret_cast<std::uint32_t*>(events));
}

// What a chunk's change leaves besides its weights.
struct Outcome {
  std::uint32_t unknown[kChunk];  // places in the chunk
  std::uint32_t unknowns = 0;
  std::uint32_t checksum = 0;
};

template <class Weight, Change kChange>
HWY_NOINLINE void change_chunk(const BulkJob& job, Chunk<Weight>& chunk, Outcome& outcome, Event* events) {
  static constexpr PairTerms kNoPairs;
  const PairTerms& terms = kChange == Change::kScaling ? kNoPairs : *job.pairs;
  const std::uint32_t first_slot = job.synapses.shape.slots_of_strip(job.strip).first;
  const TargetRecord* records =
      kChange == Change::kScaling ? nullptr : terms.records + (first_slot - job.synapses.slots.first);
  PairChange<kChange == Change::kSoftPairs> change_of(terms, job.synapses);
  Ints least = hn::Set(kInt, job.synapses.least);
  Ints full = hn::Set(kInt, job.synapses.full);
  Words checksum = hn::Zero(kWord);
  std::uint32_t* unknowns = outcome.unknown;
  const std::uint32_t size = chunk.size;

  for (std::uint32_t at = 0; at < size; at += kWidth) {
    const std::uint32_t owner = chunk.owners[at];
    const auto owners = hn::IndicesFromVec(kWord, chunk.widened(chunk.owners + at) - hn::Set(kWord, owner));
    const auto term = [&](const std::uint32_t* terms_of_runs) MYELIN_INLINE {
      return hn::TableLookupLanes(hn::LoadU(kWord, terms_of_runs + owner), owners);
    };
    const Ints before = hn::BitCast(kInt, chunk.widened(chunk.weights + at));
    const Floats weight = hn::ConvertTo(kFloat, before);
    const Floats scale = hn::BitCast(kFloat, term(chunk.scales));
    const Words targets = hn::Load(kWord, chunk.targets + at);
    const Words dither =
        term(chunk.seeds) +
        (targets + hn::Set(kWord, first_slot)) * hn::Set(kWord, kStir);
    const Floats fraction =
        as_floats(hn::ShiftRight<32 - kDitherBits>(dither)) * splat(1.0F / (1U << kDitherBits));
    Mask known = below(hn::Iota(kWord, 0), hn::Set(kWord, size - at));
    Words after;
    if constexpr (kChange == Change::kScaling) {
      after = truncated(weight * scale + fraction);
    } else {
      Mask unknown;
      const Floats step =
          change_of(weight, load_records(records, chunk.targets + at), scale, term(chunk.limits),
                    hn::BitCast(kFloat, term(chunk.depressions)), unknown);
      const Ints moved = before + hn::BitCast(kInt, truncated(hn::Floor(step + fraction)));
      after = hn::BitCast(kWord, hn::Min(hn::Max(moved, least), full));
      unknown = hn::And(unknown, known);
      known = hn::AndNot(unknown, known);
      unknowns = append_fired(unknown, at, unknowns);
      chunk.set_weights(at, hn::IfThenElse(hn::RebindMask(kWord, known), after, hn::BitCast(kWord, before)));
    }
    after = hn::IfThenElseZero(hn::RebindMask(kWord, known), after);
    if (events != nullptr) store_events(targets, after, events + at);
    checksum += after * (dither | hn::Set(kWord, 1));
  }
  outcome.unknowns = unknowns - outcome.unknown;
  outcome.checksum = hn::GetLane(hn::SumOfLanes(kWord, checksum));
}

// Returns how many were own.
inline std::size_t add_own(std::span<Event> events, const BulkJob& job) {
  const StripSums& to = *job.sums;
  if (to.wanted.size() < job.synapses.shape.slots_of_strip(job.strip).size()) {
    std::size_t count = 0;
    for (const Event event : events) {
      events[count] = event;
      count += event.target + to.first_slot - to.wanted.first < to.wanted.size() ? 1 : 0;
    }
    events = events.first(count);
  }
  sum_events(events, to);
  return events.size();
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
    while (fetched_ < std::min(visit + 1, visits)) fetch({fetched_, std::min(fetched_ + kFetchedAtOnce, visits)});
    return std::span(runs).first(count);
  }

 private:
  static constexpr std::uint32_t kFetchedAtOnce = 256;

  // A whole run, since a load waits for its masked lanes too. The processor finds the rest of a long subrow itself.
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
  const auto change = job.pairs == nullptr ? change_chunk<Weight, Change::kScaling> : job.pairs->soft_plus ? change_chunk<Weight, Change::kSoftPairs> : change_chunk<Weight, Change::kHardPairs>;
  std::array<Event, kAddedAtOnce + kChunk> events;
  std::size_t waiting = 0;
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
    if (job.sums != nullptr) waiting += chunk.size;
    if (waiting >= kAddedAtOnce) tally.events += add_own({events.data(), std::exchange(waiting, 0)}, job);
    for (const std::uint32_t at : std::span(outcome.unknown, outcome.unknowns)) {
      const std::uint32_t owner = chunk.owners[at];
      job.leftovers.push_back(
          {runs[owner].visit, runs[owner].index + at - chunk.starts[owner], slots.first + chunk.targets[at]});
    }
  }
  if (waiting > 0) tally.events += add_own({events.data(), waiting}, job);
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
