// The rules, for a vector of synapses at a time. Each finds the *step* that a stretch adds to a weight. Only
// the step is a float, so that a small one counts however large the weight is.
#if defined(MYELIN_ENGINE_STEPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_STEPS_INL_H
#undef MYELIN_ENGINE_STEPS_INL_H
#else
#define MYELIN_ENGINE_STEPS_INL_H
#endif

#include <numbers>

#include "engine/plasticity/bulk_kernels.h"
#include "engine/plasticity/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// RowTerms, in every lane.
struct RowLanes {
  bool has_limits;
  Floats scale;
  Words limits;
  Floats depression;
};

HWY_INLINE RowLanes lanes_of(const RowTerms& row) {
  return {row.limits != 0, splat(row.scale), splat_word(row.limits), splat(row.depression)};
}

struct StepLanes {
  Words targets;           // counting from the strip's first
  const Columns& records;  // theirs, if the rule has any
  Words weights;
  Floats eligibilities;  // which a rule changes here
};

struct Steps {
  Floats weights;
  Mask unknown;  // lanes that the kernel knows too little of
};

// How far weights are from their bounds.
class Bounds {
 public:
  HWY_INLINE explicit Bounds(const PlasticSynapses& synapses)
      : least_(splat_word(synapses.least)), full_(splat_word(synapses.full)) {}
  HWY_INLINE Floats full() const { return as_floats(full_); }
  HWY_INLINE Floats room(Words weights) const { return as_floats(full_ - weights); }
  HWY_INLINE Floats height(Words weights) const { return as_floats(weights - least_); }

 private:
  Words least_;
  Words full_;
};

struct ScalingKernel {
  HWY_INLINE Steps operator()(const RowLanes& row, const StepLanes& lanes) const {
    return {as_floats(lanes.weights) * (row.scale - splat(1)), hn::FirstN(kFloat, 0)};
  }
};

template <bool kSoft>
struct CodedKernel {
  CodedTerms terms;
  Bounds bounds;

  // It is in two halves, for two loops, since the processor cannot overlap such long chains.
  HWY_INLINE Steps shares_of(const RowLanes& row, const Columns& records) const {
    const auto newer = [](Words two) MYELIN_INLINE {
      return hn::ShiftLeft<kCodeShift>(two) & splat_word(UINT16_MAX << kCodeShift);
    };
    const auto older = [](Words two) MYELIN_INLINE {
      return hn::ShiftRight<16 - kCodeShift>(two) & splat_word(UINT16_MAX << kCodeShift);
    };
    // Either way the order of the pairs does not matter, and one clip at the end does for all.
    const auto both = [](Floats a, Floats b) MYELIN_INLINE { return kSoft ? a + b - a * b : a + b; };
    const auto share = [&](Words spike) MYELIN_INLINE {
      return hn::IfThenElseZero(below(spike, row.limits), floats_in(spike) * row.scale);
    };
    const auto of_two = [&](Words two) MYELIN_INLINE { return both(share(newer(two)), share(older(two))); };
    const auto [trace, newest, middle, oldest] = records;
    Mask unknown = below(newer(newest), splat_word(terms.too_new));
    Floats shares = row.has_limits ? both(of_two(newest), of_two(middle)) : splat(0);
    if (HWY_UNLIKELY(row.has_limits && !hn::AllFalse(kFloat, below(newer(oldest), row.limits)))) {
      unknown = hn::Or(unknown, below(older(oldest), row.limits));
      shares = both(shares, of_two(oldest));
    }
    return {shares, unknown};
  }
  HWY_INLINE Floats step_of(Floats shares, Floats depression, Words weights) const {
    const Floats room = bounds.room(weights);
    const Floats gain = kSoft ? shares * room : hn::Min(shares * bounds.full(), room);
    const Floats loss = depression * (terms.soft_minus ? bounds.height(weights) + gain : bounds.full());
    return gain - hn::Min(loss, bounds.full());
  }
};

// 2^octaves to the last bit or two, unless it may be rough. Regular trains repeat one error without end.
HWY_INLINE Floats decayed(Floats octaves, bool rough) {
  if (rough) return power_of_two(octaves);
  const Floats bounded = hn::Min(hn::Max(octaves, splat(-80)), splat(80));
  const Floats whole = bounded + splat(kRounder);
  const Floats rest = (bounded - (whole - splat(kRounder))) * splat(std::numbers::ln2_v<float>);
  Floats series = splat(1.0F / 5040);
  for (const float term : {1.0F / 720, 1.0F / 120, 1.0F / 24, 1.0F / 6, 0.5F, 1.0F, 1.0F})
    series = series * rest + splat(term);
  return floats_in(hn::BitCast(kWord, series) + hn::ShiftLeft<23>(hn::BitCast(kWord, whole)));
}

// As Pairing has them, from codes that count ticks.
class TimedPairs {
 public:
  HWY_INLINE TimedPairs(const PairTerms& terms, const RowLanes& row, const Columns& records) : terms_(terms) {
    const auto [trace, newest, middle, oldest] = records;
    split(row.limits, from, to);
    split(newest, codes_[0], codes_[1]);
    split(middle, codes_[2], codes_[3]);
    split(oldest, codes_[4], codes_[5]);
    scale_ = row.scale;
    traced_ = floats_in(trace) * row.depression;
  }

  HWY_INLINE Mask unknown() const {
    return hn::Or(below(codes_[5], from), below(codes_[5], splat_word(terms_.untraced)));
  }
  // Calls visit(lanes, their codes, their amplitudes), oldest first. The others have the code of the start.
  template <class Visit>
  HWY_INLINE void for_each(const Visit& visit) const {
    int count = 0;
    for (int place = 0; place < 5; ++place) count += hn::AllFalse(kFloat, below(codes_[place], from)) ? 0 : 1;
    while (count-- > 0) {
      const Mask lanes = hn::AndNot(below(codes_[count], to), below(codes_[count], from));
      const Words codes = either(lanes, codes_[count], from);
      visit(lanes, codes,
            hn::IfThenElseZero(
                lanes, scale_ * decayed(as_floats(from - codes) * splat(terms_.plus_decay), terms_.rough)));
    }
  }
  // The amplitude of a spike at the end.
  HWY_INLINE Floats depression() const {
    Floats sum = traced_;
    for (int place = 0; place < 5; ++place) {
      const Mask untraced = below(codes_[place], splat_word(terms_.untraced));
      if (hn::AllFalse(kFloat, untraced)) break;
      const Floats share = decayed(as_floats(codes_[place] - to) * splat(terms_.minus_decay), terms_.rough);
      sum += hn::IfThenElseZero(hn::And(untraced, below(to, codes_[place])), share * splat(terms_.a_minus));
    }
    return sum;
  }

  Words from;
  Words to;

 private:
  static HWY_INLINE void split(Words two, Words& low, Words& high) {
    low = two & splat_word(UINT16_MAX);
    high = hn::ShiftRight<16>(two);
  }

  const PairTerms& terms_;
  Words codes_[6];
  Floats scale_;
  Floats traced_;
};

// For shares from 0 to 1, within 1e-5.
HWY_INLINE Floats power(Floats share, float exponent, bool rough) {
  if (exponent == 0 || exponent == 1) return exponent == 0 ? splat(1) : share;
  const Words bits = hn::BitCast(kWord, share);
  const Ints octaves = hn::ShiftRight<23>(
      hn::BitCast(kInt, bits - splat_word(std::bit_cast<std::uint32_t>(std::numbers::sqrt2_v<float> / 2))));
  const Floats rest = floats_in(bits - hn::ShiftLeft<23>(hn::BitCast(kWord, octaves)));
  const Floats ratio = (rest - splat(1)) / (rest + splat(1));
  const Floats square = ratio * ratio;
  const Floats series = ((square * splat(1.0F / 5) + splat(1.0F / 3)) * square + splat(1)) * ratio;
  const Floats logarithm = hn::ConvertTo(kFloat, octaves) + series * splat(2 * std::numbers::log2e_v<float>);
  return hn::IfThenElseZero(share > splat(0), decayed(logarithm * splat(exponent), rough));
}

struct StdpKernel {
  StdpTerms terms;
  const BulkJob& job;

  HWY_INLINE Steps operator()(const RowLanes& row, const StepLanes& synapses) const {
    const Bounds bounds(job.synapses);
    const TimedPairs pairs(terms.pairs, row, synapses.records);
    const Floats full = bounds.full();
    const Floats per_unit = splat(1.0F / job.synapses.full);
    const Words weights = synapses.weights;
    const Floats room = bounds.room(weights);
    Floats step = splat(0);
    pairs.for_each([&](Mask /*lanes*/, Words /*codes*/, Floats amplitude) MYELIN_INLINE {
      step = hn::Min(
          step + amplitude * full * power((room - step) * per_unit, terms.mu_plus, terms.pairs.rough), room);
    });
    if (job.spiking)
      step -= hn::Min(pairs.depression() * power((bounds.height(weights) + step) * per_unit, terms.mu_minus,
                                                 terms.pairs.rough),
                      splat(1)) *
              full;
    return {step, pairs.unknown()};
  }
};

// As Modulation::follow(), but for weights that must be clipped on their way.
struct DopamineKernel {
  DopamineTerms terms;
  const BulkJob& job;

  HWY_INLINE Steps operator()(const RowLanes& row, StepLanes& synapses) const {
    const Bounds bounds(job.synapses);
    const TimedPairs pairs(terms.pairs, row, synapses.records);
    const Words channels = channels_of(synapses.targets + splat_word(job.slots.first), terms.channels);
    // From a code to its place in the table. Dopamine and targets' spikes are a lead apart.
    const Words offset = channels * splat_word(terms.ages) -
                         hn::ShiftRight<1>(pairs.to - splat_word(terms.arrival)) - splat_word(terms.now);
    const Words weights = synapses.weights;
    const Floats most = bounds.room(weights);
    const Floats least = splat(0) - bounds.height(weights);
    Floats step = splat(0);
    Floats eligibility = synapses.eligibilities;
    Mask unknown = pairs.unknown();
    Words reached = pairs.from;
    Columns since = load_records(terms.table, reached + offset);
    const auto go_to = [&](Words codes) MYELIN_INLINE {
      const Columns next = load_records(terms.table, codes + offset);
      const Floats reach = hn::Abs(eligibility) * (floats_in(since.second) - floats_in(next.second));
      const Mask turns = hn::RebindMask(kFloat, since.fourth != next.third);
      unknown = hn::Or(unknown, hn::And(turns, reach > hn::Min(most - step, step - least)));
      const Floats left = power_of_two(as_floats(reached - codes) * splat(terms.decay));
      step += eligibility * (floats_in(since.first) - left * floats_in(next.first));
      step = hn::Min(hn::Max(step, least), most);
      eligibility *= left;
      reached = codes;
      since = next;
    };
    pairs.for_each([&](Mask lanes, Words codes, Floats amplitude) MYELIN_INLINE {
      go_to(either(lanes, codes, reached));
      eligibility += amplitude;
    });
    go_to(pairs.to);
    if (job.spiking) eligibility -= pairs.depression();
    // Or whether a 0 keeps its sign would depend on the other lanes' pairs.
    synapses.eligibilities = eligibility + splat(0);
    return {step, unknown};
  }
};

struct TeacherKernel {
  TeacherTerms terms;
  std::uint32_t first_slot;

  HWY_INLINE Steps operator()(const RowLanes& row, const StepLanes& lanes) const {
    const Words channels = channels_of(lanes.targets + splat_word(first_slot), terms.channels);
    const Words later = hn::GatherIndex(kWord, terms.last_lessons, hn::BitCast(kInt, channels)) - row.limits;
    return {row.scale, hn::AndNot(below(splat_word(terms.longest), later), below(splat_word(0), later))};
  }
};

// Makes the weights of another part's targets 0, and counts the other events.
HWY_INLINE Words only_wanted(SentWeights& sent, Words targets, std::uint32_t size, Words weights) {
  const NeuronRange wanted = sent.wanted();
  const auto lanes =
      hn::And(hn::FirstN(kWord, size), targets - splat_word(wanted.first) < splat_word(wanted.size()));
  sent.events += hn::CountTrue(kWord, lanes);
  return hn::IfThenElseZero(lanes, weights);
}

// The stages of Blocks for one of those rules.
template <class Rule>
class InFloats {
 public:
  // A teacher leaves too many for a branch to pay.
  static constexpr bool kLeavesMany = std::is_same_v<Rule, TeacherKernel>;
  static constexpr bool kHasRecords = !std::is_same_v<Rule, ScalingKernel> && !kLeavesMany;
  static constexpr bool kIsCoded = requires { &Rule::step_of; };
  struct Held {
    Floats step;  // or, from a coded rule, the pairs' shares and the input's
    Floats depression;
    Words written;  // eligibilities
    Mask unknown;
  };

  HWY_INLINE InFloats(const Rule& rule, const BulkJob& job)
      : rule_(rule),
        least_(hn::Set(kInt, job.synapses.least)),
        full_(hn::Set(kInt, job.synapses.full)),
        records_(kHasRecords ? job.terms.records + (job.slots.first - job.synapses.slots.first) : nullptr),
        eligibilities_(reinterpret_cast<std::uint32_t*>(job.synapses.eligibilities.data())),
        stores_(job.stores) {}

  const void* records() const { return records_; }

  // The parts of a coded rule's step. A Held is too large for the compiler to keep in registers.
  HWY_INLINE Mask read_coded(const RowTerms& row, const Columns& records, Floats& shares,
                             Floats& depression) const {
    const RowLanes terms = lanes_of(row);
    const Steps pairs = rule_.shares_of(terms, records);
    shares = pairs.weights;
    depression = floats_in(records.first) * terms.depression;
    return pairs.unknown;
  }
  HWY_INLINE Floats step_of(Floats shares, Floats depression, Words weights) const {
    return rule_.step_of(shares, depression, weights);
  }
  static HWY_INLINE Floats dithered(Floats step, Words dither) {
    return step + as_floats(hn::ShiftRight<32 - kDitherBits>(dither)) * splat(1.0F / (1U << kDitherBits));
  }
  HWY_INLINE Words moved(Words weights, Floats dithered_step) const {
    const Ints sums = hn::BitCast(kInt, weights + truncated(hn::Floor(dithered_step)));
    return hn::BitCast(kWord, hn::Min(hn::Max(sums, least_), full_));
  }

  template <bool kUsual>
  HWY_INLINE void read(const RowTerms& row, const SynapseVector& vector, std::size_t /*later*/,
                       VectorSlot<Held>& slot) const {
    Held& held = slot.held;
    if constexpr (kIsCoded) {
      held.unknown = read_coded(row, load_records(records_, slot.offsets), held.step, held.depression);
    } else {
      Columns records{};
      if constexpr (kHasRecords) records = load_records(records_, slot.offsets);
      const Words before =
          kHasEligibilities ? load_first(eligibilities_ + vector.place, vector.size) : splat_word(0);
      StepLanes lanes{hn::Load(kWord, slot.targets), records, hn::Load(kWord, slot.weights),
                      floats_in(before)};
      const auto [step, unknown] = rule_(lanes_of(row), lanes);
      held.step = step;
      held.unknown = unknown;
      if (!kHasEligibilities || !stores_) return;
      const Mask known = hn::AndNot(unknown, hn::FirstN(kFloat, vector.size));
      const Words after = hn::BitCast(kWord, lanes.eligibilities);
      store_first(either(known, after, before), vector.size, eligibilities_ + vector.place);
      held.written = either(known, after, splat_word(0));
    }
  }
  HWY_INLINE void find_pairs(std::span<const SynapseVector> /*block*/, VectorSlot<Held>* /*slots*/) const {}
  template <bool kUsual>
  HWY_INLINE ChangedLanes change(const SynapseLanes& synapses, const Held& held, Words& checksum) const {
    if (kHasEligibilities && stores_) checksum += held.written * (hn::Not(synapses.dither) | splat_word(1));
    Floats step = held.step;
    if constexpr (kIsCoded) step = step_of(step, held.depression, synapses.weights);
    return {moved(synapses.weights, dithered(step, synapses.dither)), held.unknown};
  }

 private:
  static constexpr bool kHasEligibilities = std::is_same_v<Rule, DopamineKernel>;

  Rule rule_;
  Ints least_;
  Ints full_;
  const TargetRecord* records_;
  std::uint32_t* eligibilities_;
  bool stores_;
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
