// Rules under which a stretch's pairs only add up, in double precision. Each of a target's spikes then names
// an entry in a table, and their order does not matter.
#if defined(MYELIN_ENGINE_PAIR_SUMS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_PAIR_SUMS_INL_H
#undef MYELIN_ENGINE_PAIR_SUMS_INL_H
#else
#define MYELIN_ENGINE_PAIR_SUMS_INL_H
#endif

#include "engine/doubles-inl.h"
#include "engine/plasticity/lanes-inl.h"
#include "engine/plasticity/pairing.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

struct PairLanes {
  Doubles first;
  Doubles second;
};

// For each lane, the sum of the 16 bytes at `count` offsets, which lie kWidth apart.
HWY_INLINE PairLanes sum_entries(const void* table, const std::uint32_t* offsets, std::size_t count = 1) {
#if HWY_TARGET <= HWY_SSE4
  const auto every_other = [&](std::size_t first) MYELIN_INLINE {
    Doubles sum = hn::BitCast(kDouble, load_quads<2>(table, offsets + first));
#pragma GCC unroll 4
    for (std::size_t done = 1; done < count; ++done)
      sum += hn::BitCast(kDouble, load_quads<2>(table, offsets + first + done * kWidth));
    return sum;
  };
  const Doubles even = every_other(0);
  const Doubles odd = every_other(1);
  return {hn::InterleaveLower(kDouble, even, odd), hn::InterleaveUpper(kDouble, even, odd)};
#else
  std::array<std::array<double, kDoubles>, 2> sums;
  for (std::size_t index = 0; index < count * kDoubles * 2; ++index) {
    const std::size_t done = index / (2 * kDoubles);
    const std::size_t lane = index / 2 % kDoubles;
    double value = 0;
    std::memcpy(&value,
                static_cast<const char*>(table) + offsets[done * kWidth + lane] + index % 2 * sizeof value,
                sizeof value);
    sums[index % 2][lane] = done == 0 ? value : sums[index % 2][lane] + value;
  }
  return {doubles_at(sums[0].data()), doubles_at(sums[1].data())};
#endif
}

// The stages of Blocks that those rules share.
class PairSums {
 public:
  static constexpr bool kLeavesMany = false;
  static constexpr bool kHasRecords = true;
  // Of a target's spikes that lie beside its trace, all but the oldest, which shows that there are no more.
  static constexpr std::size_t kPlainSpikes = 3;
  struct alignas(64) Held {
    double traces[kWidth];  // of the targets, at the stretch's end. Negative where a list is too short
    double sums[2][kWidth];
    double eligibilities[kWidth];
    std::uint32_t entries[kPlainSpikes * kWidth];  // as offsets
    std::uint32_t tables[kWidth];                  // where the entries of each lane's channel begin
    Mask odd;                                      // lanes whose lists must be gone through
  };

  HWY_INLINE PairSums(const SummedTerms& terms, const BulkJob& job)
      : least_(doubles(job.synapses.least)),
        full_(doubles(job.synapses.full)),
        rows_(terms.rows + (job.visits.data() - job.terms.rows.data())),
        table_(terms.table),
        pairing_(*terms.pairing),
        first_target_(job.slots.first - pairing_.first_slot()),
        lists_(pairing_.lists()->layer(0) + first_target_) {}

  const void* records() const { return lists_; }

  HWY_NOINLINE void find_pairs(std::span<const SynapseVector> block, VectorSlot<Held>* slots) const {
    // They are listed first, since no branch could foresee them.
    std::array<std::uint32_t, kBlock * kWidth + kLanes> odd;
    std::uint32_t* end = odd.data();
    for (std::size_t index = 0; index < block.size(); ++index)
      end = append_lanes(slots[index].held.odd, index * kWidth, end);
    const std::span<const std::uint32_t> odd_lanes(odd.data(), end);
    const bool are_many = 8 * odd_lanes.size() > block.size() * kWidth;
    const SpikeLists& lists = *pairing_.lists();
    for (const std::uint32_t lane : odd_lanes.first(lists.layers() > 1 ? odd_lanes.size() : 0))
      __builtin_prefetch(lists.layer(1) + first_target_ + slots[lane / kWidth].targets[lane % kWidth]);
    for (const DoublePair* table = table_;
         VectorSlot<Held> & slot : std::span(slots, are_many ? 0 : block.size())) {
#pragma GCC unroll 2
      for (std::size_t at = 0; at < kWidth; at += kDoubles) {
        const auto [first, second] = sum_entries(table, slot.held.entries + at, kPlainSpikes);
        hn::Store(first, kDouble, slot.held.sums[0] + at);
        hn::Store(second, kDouble, slot.held.sums[1] + at);
      }
    }
    bool are_summed = are_many;
    for (std::size_t index = 0; are_many && index < block.size(); ++index)
      are_summed &= sum_lists(rows_[block[index].visit], slots[index]);
    for (const std::uint32_t lane : odd_lanes) {
      const SummedRow& row = rows_[block[lane / kWidth].visit];
      if (row.plain_until != row.to) complete_trace(row, slots[lane / kWidth], lane % kWidth);
      if (!are_summed) sum_list(row, slots[lane / kWidth], lane % kWidth);
    }
  }

 protected:
  HWY_INLINE void read_lists(const SynapseVector& vector, const std::uint32_t* offsets, Words tables,
                             Held& held) const {
    const SummedRow& row = rows_[vector.visit];
    const Words from = splat_word(row.from);
    const Words plain_until = splat_word(row.plain_until);
    const Words to_entries = tables + splat_word(row.to_entry);
    const Doubles factor = doubles(row.trace_factor);
    Halves times;
#pragma GCC unroll 2
    for (std::size_t half = 0; half < times.size(); ++half) {
      const auto [traces, spikes] = sum_entries(lists_, offsets + half * kDoubles);
      hn::Store(traces * factor, kDouble, held.traces + half * kDoubles);
      times[half] = spikes;
    }
    const auto [newer, older] = words_of(times);
    const Words newest = newer & splat_word(UINT16_MAX);
    const Mask odd = hn::Or(below(plain_until, newest), below(from, hn::ShiftRight<16>(older)));
    // The table need not reach to an odd lane's spikes.
    const Words after = either(odd, splat_word(UINT16_MAX), from);
    const auto name_entries = [&](std::size_t place, Words spikes) MYELIN_INLINE {
      hn::Store(hn::IfThenElseZero(hn::RebindMask(kWord, below(after, spikes)),
                                   offsets_of_records(spikes + to_entries)),
                kWord, held.entries + place * kWidth);
    };
    name_entries(0, newest);
    name_entries(1, hn::ShiftRight<16>(newer));
    name_entries(2, older & splat_word(UINT16_MAX));
    hn::Store(tables, kWord, held.tables);
    held.odd = odd;
  }

  // Negative weights stand for lanes that are unknown.
  static HWY_INLINE ChangedLanes rounded(Halves weights, Words dither) {
    const Halves fractions = promoted(hn::ShiftRight<32 - kDitherBits>(dither));
#pragma GCC unroll 2
    for (std::size_t half = 0; half < weights.size(); ++half)
      weights[half] += fractions[half] * doubles(1.0 / (1U << kDitherBits));
    const Words whole = demoted(weights);
    return {whole, below(whole, splat_word(0))};
  }

  static constexpr double kUnknown = -2;
  Doubles least_;
  Doubles full_;
  const SummedRow* rows_;

 private:
  HWY_INLINE void complete_trace(const SummedRow& row, VectorSlot<Held>& slot, std::size_t lane) const {
    double trace = slot.held.traces[lane];
    const bool is_whole = pairing_.lists()->for_each_after(first_target_ + slot.targets[lane],
                                                           row.plain_until, [&](std::int64_t time) {
                                                             if (time < row.to)
                                                               trace += pairing_.minus()(row.to - time);
                                                           });
    slot.held.traces[lane] = is_whole ? trace : kUnknown;
  }

  HWY_INLINE void sum_list(const SummedRow& row, VectorSlot<Held>& slot, std::size_t lane) const {
    DoublePair sum;
    const bool is_whole = pairing_.lists()->for_each_after(
        first_target_ + slot.targets[lane], row.from, [&](std::int64_t time) {
          if (time > row.to) return;
          const DoublePair& entry = table_[time + slot.held.tables[lane] + row.to_entry];
          sum = {sum.first + entry.first, sum.second + entry.second};
        });
    slot.held.sums[0][lane] = sum.first;
    slot.held.sums[1][lane] = sum.second;
    if (!is_whole) slot.held.traces[lane] = kUnknown;
  }

  // The same bits for all lanes at once, for targets that fire fast. Says whether all lists were long enough.
  HWY_NOINLINE bool sum_lists(const SummedRow& row, VectorSlot<Held>& slot) const {
    const SpikeLists& lists = *pairing_.lists();
    const Words from = splat_word(row.from);
    const Words to = splat_word(row.to);
    const Words to_entries = hn::Load(kWord, slot.held.tables) + splat_word(row.to_entry);
    alignas(64) std::uint32_t entries[8 * SpikeLists::kMostLayers * kWidth];
    std::uint32_t* end = entries;
    // Says whether older spikes may pair too.
    const auto name_entries = [&](Words two) MYELIN_INLINE {
      const Words older = hn::ShiftRight<16>(two);
#pragma GCC unroll 2
      for (const Words times : {two & splat_word(UINT16_MAX), older}) {
        const auto pairs = hn::RebindMask(kWord, hn::AndNot(below(to, times), below(from, times)));
        hn::Store(hn::IfThenElseZero(pairs, offsets_of_records(times + to_entries)), kWord, end);
        end += kWidth;
      }
      return !hn::AllFalse(kFloat, below(from, older));
    };
    bool goes_on = true;
    for (std::size_t layer = 0; goes_on && layer < lists.layers(); ++layer) {
      const auto [first, second, third, fourth] =
          load_records(lists.layer(layer) + first_target_, slot.offsets);
      if (layer > 0) {
        name_entries(first);
        goes_on = name_entries(second);
      }
      if (!goes_on) break;
      name_entries(third);
      goes_on = name_entries(fourth);
    }
    for (std::size_t at = 0; at < kWidth; at += kDoubles) {
      const auto [first, second] = sum_entries(table_, entries + at, (end - entries) / kWidth);
      hn::Store(first, kDouble, slot.held.sums[0] + at);
      hn::Store(second, kDouble, slot.held.sums[1] + at);
    }
    return !goes_on || lists.layers() < SpikeLists::kMostLayers;
  }

  const DoublePair* table_;
  const Pairing& pairing_;
  std::uint32_t first_target_;
  const SpikeLists::Block* lists_;
};

class SummedStdpKernel : public PairSums {
 public:
  HWY_INLINE SummedStdpKernel(const SummedStdpTerms& terms, const BulkJob& job)
      : PairSums(terms.sums, job), offset_(doubles(job.spiking ? terms.offset : 0)) {}

  template <bool kUsual>
  HWY_INLINE void read(const RowTerms& /*row*/, const SynapseVector& vector, std::size_t /*later*/,
                       VectorSlot<Held>& slot) const {
    read_lists(vector, slot.offsets, splat_word(0), slot.held);
  }

  // All pairs have one sign, so one clip does for all.
  template <bool kUsual>
  HWY_INLINE ChangedLanes change(const SynapseLanes& synapses, const Held& held, Words& /*checksum*/) const {
    const SummedRow& row = rows_[synapses.vector.visit];
    Halves weights = promoted(synapses.weights);
#pragma GCC unroll 2
    for (std::size_t half = 0; half < weights.size(); ++half) {
      const Doubles trace = doubles_at(held.traces + half * kDoubles);
      const Doubles gain = doubles(row.scale) * doubles_at(held.sums[0] + half * kDoubles);
      const Doubles paired = clamped(weights[half] + gain, least_, full_);
      weights[half] = hn::IfThenElse(trace < doubles(0), trace,
                                     clamped(paired - doubles(row.a_minus) * trace + offset_, least_, full_));
    }
    return rounded(weights, synapses.dither);
  }

 private:
  Doubles offset_;
};

// A weight follows its eligibility linearly, so each pair adds its own integral. That holds unless the weight
// meets a bound and then turns back, and where it might, the synapse is left to Modulation::follow().
class SummedDopamineKernel : public PairSums {
 public:
  HWY_INLINE SummedDopamineKernel(const SummedDopamineTerms& terms, const BulkJob& job)
      : PairSums(terms.sums, job),
        terms_(terms),
        own_rows_(terms.rows + (rows_ - terms.sums.rows)),
        eligibilities_(reinterpret_cast<double*>(job.synapses.eligibilities.data())),
        first_slot_(job.slots.first),
        stores_(job.stores) {}

  template <bool kUsual>
  HWY_INLINE void read(const RowTerms& /*row*/, const SynapseVector& vector, std::size_t later,
                       VectorSlot<Held>& slot) const {
    for (std::size_t back = 0; back < kWidth; back += kCacheLine / sizeof(double))
      ask_for(eligibilities_ + later - back, kUsual || stores_);
    if (!kUsual) std::ranges::fill(slot.held.eligibilities, 0);
    copy<kUsual>(eligibilities_ + vector.place, vector.size, slot.held.eligibilities);
    Words tables = splat_word(0);
    if (terms_.channels) {
      const Words slots = hn::Load(kWord, slot.targets) + splat_word(first_slot_);
      tables = channels_of(slots, *terms_.channels) * splat_word(terms_.entries);
    }
    read_lists(vector, slot.offsets, tables, slot.held);
  }

  template <bool kUsual>
  HWY_INLINE ChangedLanes change(const SynapseLanes& synapses, Held& held, Words& checksum) const {
    const auto [place, visit, size] = synapses.vector;
    const SummedRow& row = rows_[visit];
    const DopamineRow& own = own_rows_[visit];
    Halves weights = promoted(synapses.weights);
    Halves written;
#pragma GCC unroll 2
    for (std::size_t half = 0; half < weights.size(); ++half) {
      const std::size_t at = half * kDoubles;
      const auto [first_integral, variation] = moments(own.first_moment, held.tables + at);
      const Doubles last_integral = moments(own.last_moment, held.tables + at).first;
      const Doubles trace = doubles_at(held.traces + at);
      const Doubles first = doubles_at(held.eligibilities + at);
      const Doubles of_pairs = doubles(own.scale) * doubles_at(held.sums[1] + at);
      const Doubles last = first * doubles(own.left) + of_pairs;
      const Doubles step =
          first * first_integral + doubles(row.scale) * doubles_at(held.sums[0] + at) - last * last_integral;
      const Doubles reach = (hn::Abs(first) + hn::Abs(of_pairs) * doubles(own.per_left)) * hn::Abs(variation);
      const DoubleMask is_clear = reach <= hn::Min(weights[half] - least_, full_ - weights[half]);
      const DoubleMask goes_one_way = hn::And(variation <= doubles(0), first * last >= doubles(0));
      const DoubleMask filled = hn::Iota(kDouble, at) < doubles(size);
      const DoubleMask known = hn::And(hn::Or(is_clear, goes_one_way), hn::And(filled, trace >= doubles(0)));
      weights[half] = hn::IfThenElse(known, clamped(weights[half] + step, least_, full_), doubles(kUnknown));
      const Doubles after = last - doubles(row.a_minus) * trace;
      hn::Store(hn::IfThenElse(known, after, first), kDouble, held.eligibilities + at);
      written[half] = hn::IfThenElseZero(known, after);
    }
    if (kUsual || stores_) {
      copy<kUsual>(held.eligibilities, size, eligibilities_ + place);
      const auto [low, high] = words_of(written);
      checksum += (low ^ high) * (hn::Not(synapses.dither) | splat_word(1));
    }
    return rounded(weights, synapses.dither);
  }

 private:
  template <bool kWhole>
  static HWY_INLINE void copy(const double* from, std::size_t count, double* to) {
    if constexpr (kWhole) {
#pragma GCC unroll 2
      for (std::size_t at = 0; at < kWidth; at += kDoubles)
        hn::StoreU(doubles_at(from + at), kDouble, to + at);
    } else {
      std::copy_n(from, count, to);
    }
  }

  HWY_INLINE PairLanes moments(std::uint32_t moment, const std::uint32_t* tables) const {
    const DoublePair* first = terms_.moments + moment;
    if (!terms_.channels) return {doubles(first->first), doubles(first->second)};
    std::array<std::uint32_t, kDoubles> offsets;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kDoubles; ++lane) offsets[lane] = tables[lane] * sizeof(DoublePair);
    return sum_entries(first, offsets.data());
  }

  SummedDopamineTerms terms_;
  const DopamineRow* own_rows_;
  double* eligibilities_;
  std::uint32_t first_slot_;
  bool stores_;
};

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
