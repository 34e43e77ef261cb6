#include "engine/plasticity/exact_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/plasticity/exact_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/plasticity/lanes-inl.h"
#include "engine/plasticity/rounds-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

#if HWY_TARGET <= HWY_AVX2

// As many as there are doubles in a vector.
inline constexpr hn::Half<decltype(kInt)> kFewInts;

void read_neighbours(const PlasticSynapses& synapses, std::uint32_t first_slot, std::uint32_t* slots,
                     std::uint32_t* targets, const SynapseValues& values) {
  const std::size_t size = values.slots.size();
  const std::uint16_t* stored = &synapses.targets[values.place];
  const auto* whole = reinterpret_cast<const std::int32_t*>(&synapses.wide_weights[values.place]);
  double* weights = values.weights.data();
  for (std::size_t at = 0; at < size; at += kWidth) {
    hn::StoreU(widened(stored + at), kWord, targets + at);
    hn::StoreU(widened(stored + at) + splat_word(first_slot), kWord, slots + at);
    const Ints some =
        hn::MaskedLoad(hn::FirstN(kInt, std::min<std::size_t>(size - at, kWidth)), kInt, whole + at);
    hn::StoreU(hn::PromoteTo(kDouble, hn::LowerHalf(some)), kDouble, weights + at);
    hn::StoreU(hn::PromoteTo(kDouble, hn::UpperHalf(kFewInts, some)), kDouble, weights + at + kDoubles);
  }
  if (!values.eligibilities.empty())
    std::memcpy(values.eligibilities.data(), &synapses.eligibilities[values.place * sizeof(double)],
                size * sizeof(double));
}

std::uint32_t write_neighbours(const SynapseValues& values, std::uint32_t seed, std::uint32_t* rounded,
                               std::uint32_t* weights, double* eligibilities) {
  const std::size_t size = values.slots.size();
  const std::uint32_t* slots = values.slots.data();
  const double* exact = values.weights.data();
  const auto* halves = reinterpret_cast<const std::uint32_t*>(values.eligibilities.data());
  const auto round = [](const double* from, auto fraction) MYELIN_INLINE {
    return hn::DemoteTo(
        kFewInts, doubles_at(from) + hn::PromoteTo(kDouble, fraction) * doubles(1.0 / (1U << kDitherBits)));
  };
  Words checksum = splat_word(0);
  for (std::size_t at = 0; at < size; at += kWidth) {
    const std::uint32_t count = std::min<std::size_t>(size - at, kWidth);
    const Words targets = hn::LoadU(kWord, slots + at);
    const Words dither = splat_word(seed) + targets * splat_word(kStir);
    const Ints fraction = hn::BitCast(kInt, hn::ShiftRight<32 - kDitherBits>(dither));
    const Words whole =
        hn::BitCast(kWord, hn::Combine(kInt, round(exact + at + kDoubles, hn::UpperHalf(kFewInts, fraction)),
                                       round(exact + at, hn::LowerHalf(fraction))));
    hn::StoreU(whole, kWord, rounded + at);
    if (weights != nullptr) store_first(whole, count, weights + at);
    Words written = whole * (dither | splat_word(1));
    if (eligibilities != nullptr) {
      const Words low = hn::LoadU(kWord, halves + 2 * at);
      const Words high = hn::LoadU(kWord, halves + 2 * at + kWidth);
      written += (hn::ConcatEven(kWord, high, low) ^ hn::ConcatOdd(kWord, high, low)) *
                 (hn::Not(dither) | splat_word(1));
    }
    checksum += hn::IfThenElseZero(hn::FirstN(kWord, count), written);
  }
  if (eligibilities != nullptr) std::ranges::copy(values.eligibilities, eligibilities);
  return sum_of(checksum);
}

HWY_INLINE Doubles power_of(Doubles share, double exponent) {
  if (exponent == 1) return share;
  return hn::IfThenZeroElse(share == doubles(0), exp_of(doubles(exponent) * log_of(share)));
}

std::size_t change_by_pairs(const Plasticity& spec, const PlasticSynapses& synapses, const Pairing& pairing,
                            const Stretch& stretch, const SynapseValues& values) {
  const Doubles least = doubles(synapses.least);
  const Doubles full = doubles(synapses.full);
  const Doubles per_unit = doubles(1.0 / (1U << kSummedWeightBits));
  const Doubles gain = doubles(spec.a_plus) * full;
  const Doubles loss = doubles(spec.a_minus) * full;
  const Doubles offset = doubles(spec.pre_offset) * full;
  const double mu_plus = spec.mu_plus;
  const double mu_minus = spec.mu_minus;
  const bool adds_gain = mu_plus == 0;
  const bool adds_loss = mu_minus == 0;
  TilePairs pairs(pairing);
  return take_tiles(values.slots, [&](std::size_t first, std::span<const std::uint32_t> slots) MYELIN_INLINE {
    if (!pairs.load(stretch, slots)) return false;
    double* weights = &values.weights[first];
    pairs.for_each(
        stretch, [&](std::size_t at, DoubleMask lanes, Longs /*times*/, Doubles trace) MYELIN_INLINE {
          const Doubles weight = doubles_at(weights + at);
          const Doubles step = adds_gain ? gain : gain * power_of((full - weight) * per_unit, mu_plus);
          hn::StoreU(hn::IfThenElse(lanes, clamped(weight + step * trace, least, full), weight), kDouble,
                     weights + at);
        });
    if (!stretch.ends_in_spike) return true;
    alignas(64) double traces[kTile];
    pairs.find_target_traces(stretch, traces);
    for (std::size_t at = 0; at < slots.size(); at += kDoubles) {
      const Doubles weight = doubles_at(weights + at);
      const Doubles step = adds_loss ? loss : loss * power_of((weight - least) * per_unit, mu_minus);
      hn::StoreU(clamped(weight - step * doubles_at(traces + at) + offset, least, full), kDouble,
                 weights + at);
    }
    return true;
  });
}

// Modulation::follow() for a tile of synapses, from the start of one stretch to its end.
class Following {
 public:
  HWY_INLINE Following(const Modulation& modulation, std::span<const std::uint32_t> slots, Tick from, Tick to,
                       double* weights, double* eligibilities)
      : past_(modulation.past()), weights_(weights), eligibilities_(eligibilities), to_(to) {
    for (std::size_t at = 0; at < slots.size(); at += kDoubles) hn::Store(longs(from), kLong, reached_ + at);
    if (modulation.has_one_channel()) {
      const std::size_t first = from & past_.last_place;
      const std::size_t last = to & past_.last_place;
      const double variation =
          past_.next_turns[first] < to ? past_.variations[last] - past_.variations[first] : 0;
      for (std::size_t at = 0; at < slots.size(); at += kDoubles)
        begin(at, longs(0), doubles(past_.integrals[first]), doubles(past_.integrals[last]),
              doubles(variation));
      return;
    }
    for (std::int64_t* ring = rings_;
         const std::uint32_t slot : std::span(slots.data(), round_up(slots.size(), kDoubles)))
      *ring++ = modulation.ring_of(slot);
    for (std::size_t at = 0; at < slots.size(); at += kDoubles) {
      const Longs first = places(at, longs(from));
      const Longs last = places(at, longs(to));
      const DoubleMask turns = exceeds(longs(to), hn::GatherIndex(kLong, past_.next_turns, first));
      begin(at, hn::Load(kLong, rings_ + at), entries(past_.integrals, first), entries(past_.integrals, last),
            hn::IfThenElseZero(turns, entries(past_.variations, last) - entries(past_.variations, first)));
    }
  }

  HWY_INLINE void go_to(std::size_t at, DoubleMask lanes, Longs ticks) {
    const Longs to = either(lanes, ticks, hn::Load(kLong, reached_ + at));
    follow(at, to, entries(past_.integrals, places(at, to)));
  }
  HWY_INLINE void finish(std::size_t at) { follow(at, longs(to_), doubles_at(last_integrals_ + at)); }

 private:
  HWY_INLINE void begin(std::size_t at, Longs rings, Doubles first, Doubles last, Doubles variation) {
    hn::Store(rings, kLong, rings_ + at);
    hn::Store(first, kDouble, integrals_ + at);
    hn::Store(last, kDouble, last_integrals_ + at);
    hn::Store(variation, kDouble, variations_ + at);
  }
  HWY_INLINE Longs places(std::size_t at, Longs ticks) const {
    return hn::Load(kLong, rings_ + at) + (ticks & longs(past_.last_place));
  }

  HWY_INLINE void follow(std::size_t at, Longs to, Doubles last_integral) {
    const Doubles least = doubles(past_.least);
    const Doubles full = doubles(past_.full);
    Doubles weight = doubles_at(weights_ + at);
    Doubles eligibility = doubles_at(eligibilities_ + at);
    Doubles integral = doubles_at(integrals_ + at);
    Longs from = hn::Load(kLong, reached_ + at);
    const auto under_way = [&]() MYELIN_INLINE {
      return hn::AndNot(eligibility == doubles(0), exceeds(to, from));
    };
    const auto is_clear = [&](Doubles variation) MYELIN_INLINE {
      return hn::Abs(eligibility) * variation <= hn::Min(weight - least, full - weight);
    };
    const auto advance = [&](DoubleMask lanes, Longs until, Doubles next) MYELIN_INLINE {
      const Doubles left = decayed_by(past_.decay, lanes, until - from);
      weight = hn::IfThenElse(lanes, clamped(weight + eligibility * (integral - left * next), least, full),
                              weight);
      eligibility = hn::IfThenElse(lanes, eligibility * left, eligibility);
      integral = next;
      from = until;
    };
    // Mostly not even the whole stretch's dopamine could take a weight to a bound and back.
    if (hn::AllFalse(kDouble, hn::AndNot(is_clear(doubles_at(variations_ + at)), under_way()))) {
      advance(under_way(), to, last_integral);
    } else {
      const Doubles last_variation = entries(past_.variations, places(at, to));
      for (DoubleMask lanes = under_way(); !hn::AllFalse(kDouble, lanes); lanes = under_way()) {
        const Longs turn = hn::GatherIndex(kLong, past_.next_turns, places(at, from));
        const DoubleMask clear = is_clear(last_variation - entries(past_.variations, places(at, from)));
        const Longs until = either(hn::AndNot(clear, exceeds(to, turn)), turn, to);
        advance(lanes, until, entries(past_.integrals, places(at, until)));
      }
    }
    hn::StoreU(weight, kDouble, weights_ + at);
    hn::StoreU(eligibility, kDouble, eligibilities_ + at);
    hn::Store(last_integral, kDouble, integrals_ + at);
    hn::Store(to, kLong, reached_ + at);
  }

  // By synapse.
  alignas(64) std::int64_t rings_[kTile];
  alignas(64) Tick reached_[kTile];
  alignas(64) double integrals_[kTile];       // of that tick,
  alignas(64) double last_integrals_[kTile];  // and of the stretch's end
  alignas(64) double variations_[kTile];      // over the stretch, or 0 if it has no turn
  const Modulation::Past past_;
  double* weights_;
  double* eligibilities_;
  Tick to_;
};

std::size_t change_by_dopamine(const Plasticity& spec, const Modulation& modulation, const Pairing& pairing,
                               const Stretch& stretch, const Stretch& paired, const SynapseValues& values) {
  const Tick lead = pairing.lead(stretch.delay);
  const Doubles a_plus = doubles(spec.a_plus);
  const Doubles a_minus = doubles(spec.a_minus);
  TilePairs pairs(pairing);
  const Longs time_of_0 = longs(pairs.time_of(stretch, lead));
  return take_tiles(values.slots, [&](std::size_t first, std::span<const std::uint32_t> slots) MYELIN_INLINE {
    if (!pairs.load(paired, slots)) return false;
    double* eligibilities = &values.eligibilities[first];
    Following following(modulation, slots, stretch.from - lead, stretch.to - lead, &values.weights[first],
                        eligibilities);
    pairs.for_each(paired, [&](std::size_t at, DoubleMask lanes, Longs times, Doubles trace) MYELIN_INLINE {
      following.go_to(at, lanes, times - time_of_0);
      const Doubles before = doubles_at(eligibilities + at);
      hn::StoreU(hn::IfThenElse(lanes, before + a_plus * trace, before), kDouble, eligibilities + at);
    });
    for (std::size_t at = 0; at < slots.size(); at += kDoubles) following.finish(at);
    if (!stretch.ends_in_spike) return true;
    alignas(64) double traces[kTile];
    pairs.find_target_traces(stretch, traces);
    for (std::size_t at = 0; at < slots.size(); at += kDoubles)
      hn::StoreU(doubles_at(eligibilities + at) - a_minus * doubles_at(traces + at), kDouble,
                 eligibilities + at);
    return true;
  });
}

std::size_t add_lessons(const Lessons& lessons, const Stretch& stretch,
                        std::span<const std::uint32_t> teachers, double* sums) {
  const SpikeLists& lists = lessons.teachers;
  const Longs oldest = longs(std::ssize(lessons.kernel) - 1);
  Rounds rounds;
  return take_tiles(teachers, [&](std::size_t first, std::span<const std::uint32_t> some) MYELIN_INLINE {
    if (!rounds.load(lists, some, 0, lists.time_of(stretch.from))) return false;
    rounds.for_each(lists.time_of(stretch.from), lists.time_of(stretch.to),
                    [&](std::size_t at, DoubleMask lanes, Longs times) MYELIN_INLINE {
                      Doubles sum = doubles_at(sums + first + at);
                      for (const Tick input : lessons.inputs) {
                        const Longs ages = times - longs(lists.time_of(input));
                        const DoubleMask within =
                            hn::AndNot(exceeds(ages, oldest), hn::And(lanes, exceeds(ages, longs(0))));
                        sum += entries(lessons.kernel.data(),
                                       either(within, ages, longs(0)));  // where the kernel is 0
                      }
                      hn::StoreU(sum, kDouble, sums + first + at);
                    });
    return true;
  });
}

HWY_INLINE Doubles left_after(Doubles time, Doubles tau) {
  const DoubleMask at_once = tau == doubles(0);
  return hn::AllTrue(kDouble, at_once) ? doubles(0)
                                       : hn::IfThenZeroElse(at_once, exp_of(hn::Neg(time) / tau));
}

void release_drawn(DrawnKinetics& kinetics, double time, const SynapseValues& values, bool stores) {
  const Doubles age = doubles(time);
  const Doubles tau_psc = doubles(kinetics.tau_psc);
  const Doubles still_active = left_after(age, tau_psc);
  take_tiles(values.slots, [&](std::size_t first, std::span<const std::uint32_t> slots) MYELIN_INLINE {
    const std::size_t place = values.place + first;
    // A copy, since the next synapses may be another thread's.
    double resources[3 * (kTile + kDoubles)];
    std::memcpy(resources, &kinetics.resources[place], slots.size() * sizeof(Resources));
    std::fill_n(resources + 3 * slots.size(), 3 * kDoubles, 0);
    for (std::size_t at = 0; at < slots.size(); at += kDoubles) {
      const auto drawn = [&](const Buffer<float>& column) MYELIN_INLINE {
        return hn::PromoteTo(kDouble, hn::LoadU(hn::Half<decltype(kFloat)>(), &column[place + at]));
      };
      Doubles active;
      Doubles inactive;
      Doubles use;
      hn::LoadInterleaved3(kDouble, resources + 3 * at, active, inactive, use);
      const Doubles tau_rec = drawn(kinetics.tau_rec);
      const Doubles still_inactive = left_after(age, tau_rec);
      const Doubles inactivated =
          kinetics.tau_psc == 0
              ? still_inactive
              : age / tau_psc * hn::IfThenElse(tau_psc < tau_rec, still_inactive, still_active) *
                    exp_slope_of(hn::Neg(age) * hn::Abs(doubles(1) / tau_psc - doubles(1) / tau_rec));
      inactive = inactive * still_inactive + active * inactivated;
      active *= still_active;
      use *= left_after(age, drawn(kinetics.tau_facil));
      use += drawn(kinetics.u) * (doubles(1) - use);
      const Doubles released = use * hn::Max(doubles(1) - active - inactive, doubles(0));
      hn::StoreInterleaved3(active + released, inactive, use, kDouble, resources + 3 * at);
      double* weights = &values.weights[first + at];
      hn::StoreU(doubles_at(weights) * released, kDouble, weights);
    }
    if (stores)
      std::memcpy(static_cast<void*>(&kinetics.resources[place]), resources,
                  slots.size() * sizeof(Resources));
    return true;
  });
}

const ExactKernels* all_exact_kernels() {
  static constexpr ExactKernels kKernels{read_neighbours,    write_neighbours, change_by_pairs,
                                         change_by_dopamine, add_lessons,      release_drawn};
  return &kKernels;
}

#else

const ExactKernels* all_exact_kernels() { return nullptr; }

#endif

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(all_exact_kernels);

const ExactKernels* exact_kernels() { return HWY_DYNAMIC_DISPATCH(all_exact_kernels)(); }

}  // namespace myelin::engine
#endif
