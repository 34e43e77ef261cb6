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

// Weights are wide and stored, targets near, and subrows empty or at least a vector long. `vectors` are
// followed by kAhead more, of which the first has valid targets too. Returns the checksum.
template <bool kSends, class Kernel>
HWY_NOINLINE std::uint32_t stream_vectors(const Kernel& given, const BulkJob& job,
                                          std::span<const SynapseVector> vectors) {
  // A turn reads the records at its place's offsets, and then puts those of a later vector there. It fetches
  // the records of the place two turns back, and adds the weights that that turn left.
  struct Place {
    alignas(sizeof(Words)) std::uint32_t offsets[kWidth];
    std::uint32_t weights[kWidth];
  };
  constexpr std::size_t kPlaces = 64 / kWidth;
  const Kernel kernel = given;  // which no store can change, so it stays in registers
  const std::uint16_t* const near = job.synapses.targets.data();
  std::uint32_t* const wide = job.synapses.wide_weights.data();
  const RowTerms* const visits = job.visits.data();
  const Words of_first_slot = splat_word(dither_of(0, job.slots.first));
  const bool wants_all = !kSends || job.sent->wants_all();
  const SentWeights::Adder adder = kSends ? job.sent->adder() : SentWeights::Adder{};

  std::array<Place, kPlaces> ring;
  const SynapseVector* vector = vectors.data();
  const auto list_offsets = [&](const SynapseVector& of, Place& to) MYELIN_INLINE {
    hn::Store(offsets_of_records(widened(near + of.place)), kWord, to.offsets);
  };
  list_offsets(*vector, ring.front());
  typename Kernel::Held held = kernel.read_coded(visits[vector->visit], ring.front().offsets);
  Words before = widened(wide + vector->place);
  for (std::size_t index = 0; index < kPlaces; ++index) {
    list_offsets(vector[index + 1], ring[index]);
    hn::Store(splat_word(0), kWord, ring[index].weights);
  }

  Place* place = ring.data();
  const Place* last = &ring[kPlaces - 1];
  const Place* older = &ring[kPlaces - 2];
  const std::uint16_t* last_targets = near + vector->place;
  const std::uint16_t* older_targets = last_targets;
  const auto use_caches = [&](std::size_t first) MYELIN_INLINE {
#pragma GCC unroll 8
    for (std::size_t lane = first; lane < first + kWidth / 2; ++lane)
      __builtin_prefetch(static_cast<const char*>(kernel.records()) + older->offsets[lane]);
    if constexpr (kSends) adder.add<kWidth / 2>(older_targets + first, older->weights + first);
  };
  Words checksum = splat_word(0);
  for (; vector != vectors.data() + vectors.size(); ++vector) {
    const std::size_t later = vector[kAhead].place + std::size_t{kWidth - 1};
    __builtin_prefetch(near + later);
    prefetch_to_write(wide + later);
    use_caches(0);

    // A short vector's last lanes are the next one's first, so that is read before this is written.
    const Words next = widened(wide + vector[1].place);
    const std::uint16_t* const own_targets = near + vector->place;
    const Words targets = widened(own_targets);
    const Words dither = splat_word(visits[vector->visit].seed) + of_first_slot + targets * splat_word(kStir);
    auto [after, unknown] = kernel.template change<true>({*vector, before, dither}, held, checksum);
    Mask known = hn::FirstN(kFloat, vector->size);
    if (HWY_UNLIKELY(!hn::AllFalse(kFloat, unknown))) {
      job.leftovers.end_at(append_lanes(hn::And(unknown, known), vector->place, job.leftovers.end()));
      known = hn::AndNot(unknown, known);
      after = either(unknown, before, after);
    }
    hn::StoreU(after, kWord, wide + vector->place);
    Words sending = hn::IfThenElseZero(hn::RebindMask(kWord, known), after);
    checksum += sending * (dither | splat_word(1));
    if (HWY_UNLIKELY(!wants_all)) sending = only_wanted(*job.sent, targets, vector->size, sending);
    if constexpr (kSends) hn::Store(sending, kWord, place->weights);
    before = next;
    use_caches(kWidth / 2);

    held = kernel.read_coded(visits[vector[1].visit], place->offsets);
    list_offsets(vector[kPlaces + 1], *place);
    older_targets = std::exchange(last_targets, own_targets);
    older = std::exchange(last, place);
    place = place == &ring.back() ? ring.data() : place + 1;
  }
  if constexpr (kSends) {
    adder.add<kWidth>(older_targets, older->weights);
    adder.add<kWidth>(last_targets, last->weights);
  }
  return sum_of(checksum);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
