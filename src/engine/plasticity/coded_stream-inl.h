// The usual case of multiplicative STDP in one loop, with the bits of the loops in bulk_kernels.cpp. Each
// turn takes another vector through each stage, so nothing in it waits for a result of the same turn, and
// the caches fetch records and sums while the vector units work.
#if defined(MYELIN_ENGINE_CODED_STREAM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_CODED_STREAM_INL_H
#undef MYELIN_ENGINE_CODED_STREAM_INL_H
#else
#define MYELIN_ENGINE_CODED_STREAM_INL_H
#endif

#include "engine/plasticity/steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// A request for a line can be dropped, or the thread of the next strip can take the line back. With narrow
// vectors, asking again costs more than that.
inline constexpr bool kAsksTwice = kWidth == kLanes;
// In vectors.
inline constexpr std::size_t kFirstAskedAhead = kAsksTwice ? 1024 / kWidth : kAhead;
inline constexpr std::size_t kAskedAgainAhead = 320 / kWidth;
inline constexpr std::size_t kRecordsAhead = 3;

// Weights are wide and stored, targets near, and subrows empty or at least a vector long. `vectors` are
// followed by kFirstAskedAhead more, of which the first kRecordsAhead have valid targets too. Returns the
// checksum.
template <bool kSends, class Kernel>
HWY_NOINLINE std::uint32_t stream_vectors(const Kernel& given, const BulkJob& job,
                                          std::span<const SynapseVector> vectors) {
  // A turn reads the records at its place's offsets, and then puts those of a later vector there. It fetches
  // the records of the place two turns back, and adds the weights that that turn left.
  struct Place {
    alignas(sizeof(Words)) std::uint32_t offsets[kWidth];
    std::uint32_t weights[kWidth];
  };
  constexpr std::size_t kPlaces = 8;
  static constexpr auto kOnesThenZeros = [] {
    std::array<std::uint32_t, std::size_t{2} * kWidth> lanes{};
    std::fill_n(lanes.begin(), kWidth, UINT32_MAX);
    return lanes;
  }();
  const Kernel kernel = given;  // which no store can change, so it stays in registers
  const std::uint16_t* const near = job.synapses.targets.data();
  std::uint32_t* const wide = job.synapses.wide_weights.data();
  const RowTerms* const visits = job.visits.data();
  const Words of_first_slot = splat_word(dither_of(0, job.slots.first));
  const bool wants_all = !kSends || job.sent->wants_all();
  const SentWeights::Adder adder = kSends ? job.sent->adder() : SentWeights::Adder{};

  std::array<Place, kPlaces> ring;
  const auto place_at = [&](std::size_t byte) MYELIN_INLINE -> Place& {
    return *reinterpret_cast<Place*>(reinterpret_cast<char*>(ring.data()) + byte % sizeof ring);
  };
  const auto list_offsets = [&](const SynapseVector& of, Place& to) MYELIN_INLINE {
    hn::Store(offsets_of_records(widened(near + of.place)), kWord, to.offsets);
  };
  const auto ask_for_synapse = [&](std::size_t place) MYELIN_INLINE {
    prefetch_to_read(near + place);
    prefetch_to_write(wide + place);
  };

  // The stages, and what each leaves for the next.
  Columns records;
  const auto load = [&](const Place& place)
                        MYELIN_INLINE { records = load_records(kernel.records(), place.offsets); };
  Floats shares;
  Floats depression;
  std::uint32_t later_unknown = 0;
  const auto find_shares = [&](const SynapseVector& of) MYELIN_INLINE {
    later_unknown = bits_of(kFloat, kernel.read_coded(visits[of.visit], records, shares, depression));
  };
  Words before;
  Words dither;
  Floats step;
  std::uint32_t unknown = 0;
  const auto find_step = [&](const SynapseVector& of, Words weights) MYELIN_INLINE {
    before = weights;
    dither = splat_word(visits[of.visit].seed) + of_first_slot + widened(near + of.place) * splat_word(kStir);
    step = kernel.dithered(kernel.step_of(shares, depression, before), dither);
    unknown = later_unknown;
  };
  // Returns the weights that are sent.
  const auto write = [&](const SynapseVector& of) MYELIN_INLINE {
    Words after = kernel.moved(before, step);
    Words sending = after & hn::LoadU(kWord, kOnesThenZeros.data() + kWidth - of.size);
    if (HWY_UNLIKELY(unknown != 0)) {
      const Mask lanes =
          hn::RebindMask(kFloat, hn::TestBit(splat_word(unknown), splat_word(1) << hn::Iota(kWord, 0)));
      job.leftovers.end_at(
          append_lanes(hn::And(lanes, hn::FirstN(kFloat, of.size)), of.place, job.leftovers.end()));
      after = either(lanes, before, after);
      sending = either(lanes, splat_word(0), sending);
    }
    hn::StoreU(after, kWord, wide + of.place);
    return sending;
  };

  const SynapseVector* vector = vectors.data();
  for (std::size_t index = 0; index < kRecordsAhead; ++index) list_offsets(vector[index], ring[index]);
  load(ring[0]);
  find_shares(vector[0]);
  find_step(vector[0], widened(wide + vector->place));
  load(ring[1]);
  find_shares(vector[1]);
  load(ring[2]);
  for (std::size_t index = 0; index < kPlaces; ++index) {
    list_offsets(vector[index + kRecordsAhead], ring[index]);
    hn::Store(splat_word(0), kWord, ring[index].weights);
  }

  std::size_t turn = 0;  // in bytes of the ring
  const std::uint16_t* last_targets = near + vector->place;
  const std::uint16_t* older_targets = last_targets;
  Words checksum = splat_word(0);
  for (; vector != vectors.data() + vectors.size(); ++vector, turn += sizeof(Place)) {
    Place& place = place_at(turn);
    const Place& older = place_at(turn - 2 * sizeof(Place));
    const auto use_caches = [&](std::size_t first) MYELIN_INLINE {
#pragma GCC unroll 8
      for (std::size_t lane = first; lane < first + kWidth / 2; ++lane)
        __builtin_prefetch(static_cast<const char*>(kernel.records()) + older.offsets[lane]);
      if constexpr (kSends) adder.add<kWidth / 2>(older_targets + first, older.weights + first);
    };
    ask_for_synapse(vector[kFirstAskedAhead].place + std::size_t{kWidth - 1});
    if constexpr (kAsksTwice) {
      ask_for_synapse(vector[kAskedAgainAhead].place);
      ask_for_synapse(vector[kAskedAgainAhead].place + std::size_t{kWidth - 1});
    }

    // A short vector's last lanes are the next one's first, so that is read before this is written.
    const Words next = widened(wide + vector[1].place);
    Words sending = write(*vector);
    use_caches(0);
    checksum += sending * (dither | splat_word(1));
    if (HWY_UNLIKELY(!wants_all))
      sending = only_wanted(*job.sent, widened(near + vector->place), vector->size, sending);
    if constexpr (kSends) hn::Store(sending, kWord, place.weights);
    find_step(vector[1], next);
    use_caches(kWidth / 2);

    find_shares(vector[2]);
    load(place);
    list_offsets(vector[kPlaces + kRecordsAhead], place);
    older_targets = std::exchange(last_targets, near + vector->place);
  }
  if constexpr (kSends) {
    adder.add<kWidth>(older_targets, place_at(turn - 2 * sizeof(Place)).weights);
    adder.add<kWidth>(last_targets, place_at(turn - sizeof(Place)).weights);
  }
  return sum_of(checksum);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
