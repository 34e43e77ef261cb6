#include "engine/delivery/synapse_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/delivery/synapse_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/delivery/decoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// The locals that hold a loop's constants are not const, which would make g++ keep them in memory.

inline constexpr std::size_t kDecodedAhead = 64;  // of the adds

// Adds up to a batch of events. It makes no call, which would cost the loops their registers.
class Adder {
 public:
  using Carried = std::array<std::uint32_t, kBatch + kPiece>;

  Adder(const StripSums& to, Carried& carried) : sums_(to.sums), first_(carried.data()), last_(first_) {}

  HWY_INLINE void operator()(Event event) {
    bool passed = false;  // Compilers take three instructions for what this does in one.
    asm("addl %2, %0" : "+m"(sums_[event.target]), "=@ccs"(passed) : "r"(event.weight));
    if (HWY_LIKELY(!passed)) return;
    asm("" : "+r"(event.target));  // or the address would be kept for here, in one more instruction for all
    sums_[event.target] &= INT32_MAX;
    *last_++ = event.target;
  }

  HWY_INLINE void finish(const StripSums& to) const {
    if (HWY_UNLIKELY(last_ != first_)) note_carries({first_, last_}, to);
  }

 private:
  static HWY_NOINLINE void note_carries(std::span<const std::uint32_t> targets, const StripSums& to) {
    for (const std::uint32_t target : targets) to.carries.push_back(to.first_slot + target);
  }

  std::uint32_t* sums_;
  std::uint32_t* first_;
  std::uint32_t* last_;
};

// Decoding keeps the vector units busy and adding the others, so one loop does both, on different synapses.
template <bool kStored, Kind kKind>
HWY_NOINLINE void sum_batch(const Subrows& subrows, const Batch& batch, std::size_t size,
                            const StripSums& to) {
  Decoder<kStored, kKind> decoder(subrows, batch);
  Adder::Carried carried;
  Adder add(to, carried);
  std::array<DecodedGroup, std::bit_ceil(kDecodedAhead / kGroup + 1)> ring;
  const auto group_at = [&](std::size_t first) -> DecodedGroup& {
    return ring[first / kGroup % ring.size()];
  };
  for (std::size_t first = 0; first < kDecodedAhead; first += kGroup) decoder.decode(first, group_at(first));
  std::size_t first = 0;
  const auto add_group = [&]() MYELIN_INLINE {
    decoder.decode(first + kDecodedAhead, group_at(first + kDecodedAhead));
    decoder.for_each_event(first, group_at(first), add);
    first += kGroup;
  };
  const std::span<const char> upcoming = to.upcoming.take(size / kGroup * kCacheLine);
  for (std::size_t byte = 0; byte < upcoming.size(); byte += kCacheLine) {
    __builtin_prefetch(&upcoming[byte], 0, 2);
    add_group();
  }
  while (first + kGroup <= size) add_group();
  for (std::size_t lane = 0; first + lane < size; ++lane) add(decoder.event(first, group_at(first), lane));
  add.finish(to);
}

template <bool kStored, Kind kKind>
HWY_NOINLINE void queue_batch(const Subrows& subrows, const Batch& batch, std::size_t size,
                              std::vector<Event>* queues, std::uint32_t now, Sieve sieve) {
  Decoder<kStored, kKind> decoder(subrows, batch);
  // The targets of a converging bundle tell their waits.
  const std::uint32_t waits = subrows.bundle.converges ? 1 : subrows.bundle.waits;
  const DelayDraw& delays = subrows.bundle.delay_draw;
  const DelayDraw* uneven = waits == 1 || delays.is_uniform() ? nullptr : &delays;
  DecodedGroup group;
  for (std::size_t first = 0; first < size; first += kGroup) {
    decoder.decode(first, group);
    for (std::size_t lane = 0; lane < std::min(kGroup, size - first); ++lane) {
      const std::uint32_t later = now + decoder.wait(first + lane, waits, uneven);
      const std::uint32_t place = later - (later >= waits ? waits : 0);
      const Event event = decoder.event(first, group, lane);
      if (event.target - sieve.targets.first >= sieve.targets.size()) {
        ++sieve.dropped[place];
        continue;
      }
      std::vector<Event>& queue = queues[place];
      queue.push_back(event);
      __builtin_prefetch(reinterpret_cast<const char*>(&queue.back()) + 64);
    }
  }
}

// Keeps a batch's synapses onto some targets, which must not be all of the strip's, and returns their number.
template <bool kStored>
HWY_NOINLINE std::size_t sift(Batch& batch, std::size_t size, NeuronRange targets, std::uint32_t width) {
  // A redrawn target rises with its word.
  const auto first_key = [&](std::uint64_t target) -> std::uint32_t {
    return kStored ? target : ((target << 32U) + width - 1) / width;
  };
  const Words least = hn::Set(kWord, first_key(targets.first));
  const Words count = hn::Set(kWord, first_key(targets.last) - first_key(targets.first));
  const hn::Rebind<std::uint16_t, decltype(kWord)> narrow;
  std::size_t kept = 0;
  for_each_vector(
      {0, static_cast<std::uint32_t>(size)}, [&](std::uint32_t at, const auto& lanes) MYELIN_INLINE {
        const Words words = hn::Load(kWord, batch.words + at);
        const Words keys = kStored ? hn::PromoteTo(kWord, hn::Load(narrow, batch.targets + at)) : words;
        const Mask wanted = lanes.within(hn::RebindMask(kFloat, keys - least < count));
        const auto order = hn::IndicesFromVec(kWord, marked_lanes(wanted));
        hn::StoreU(hn::TableLookupLanes(words, order), kWord, batch.words + kept);
        if constexpr (kStored) {
          hn::StoreU(hn::DemoteTo(narrow, hn::BitCast(kInt, hn::TableLookupLanes(keys, order))), narrow,
                     batch.targets + kept);
        }
        kept += hn::CountTrue(kFloat, wanted);
      });
  return kept;
}

// In the order of Kind.
template <bool kStored>
constexpr std::array kSumBatch = {sum_batch<kStored, Kind::kConstant>,  sum_batch<kStored, Kind::kUniform>,
                                  sum_batch<kStored, Kind::kBell>,      sum_batch<kStored, Kind::kNormal>,
                                  sum_batch<kStored, Kind::kLognormal>, sum_batch<true, Kind::kListed>,
                                  sum_batch<kStored, Kind::kPower>,     sum_batch<false, Kind::kCoarse>};
template <bool kStored>
constexpr std::array kQueueBatch = {
    queue_batch<kStored, Kind::kConstant>,  queue_batch<kStored, Kind::kUniform>,
    queue_batch<kStored, Kind::kBell>,      queue_batch<kStored, Kind::kNormal>,
    queue_batch<kStored, Kind::kLognormal>, queue_batch<true, Kind::kListed>,
    queue_batch<kStored, Kind::kPower>,     queue_batch<false, Kind::kCoarse>};

std::uint64_t sum(const Subrows& subrows, const StripSums& to) {
  const bool stored = !subrows.bundle.is_redrawn();  // in the batch
  const auto kernel =
      (stored ? kSumBatch<true> : kSumBatch<false>)[static_cast<std::size_t>(subrows.bundle.weights.kind)];
  const std::uint32_t width = subrows.bundle.slots_of_strip(subrows.strip).size();
  const NeuronRange wanted = {to.wanted.first - to.first_slot, to.wanted.last - to.first_slot};
  return for_each_batch(subrows, [&](Batch& batch, std::size_t size) {
    if (wanted.size() < width) size = (stored ? sift<true> : sift<false>)(batch, size, wanted, width);
    kernel(subrows, batch, size, to);
  });
}

// For bucket_kernels.cpp, which fills its own batches with redrawn words.
void sum_words(const Subrows& subrows, const Batch& batch, std::size_t size, const StripSums& to) {
  kSumBatch<false>[static_cast<std::size_t>(subrows.bundle.weights.kind)](subrows, batch, size, to);
}

void queue(const Subrows& subrows, std::vector<Event>* queues, std::uint32_t now, Sieve sieve) {
  const bool stored = !subrows.bundle.is_redrawn();  // in the batch
  const auto kernel = (stored ? kQueueBatch<true>
                              : kQueueBatch<false>)[static_cast<std::size_t>(subrows.bundle.weights.kind)];
  for_each_batch(subrows, [&](const Batch& batch, std::size_t size) {
    kernel(subrows, batch, size, queues, now, sieve);
  });
}

void sum_queued(std::span<const Event> events, const StripSums& to) {
  Adder::Carried carried;
  for (std::size_t first = 0; first < events.size(); first += kBatch) {
    Adder add(to, carried);
#pragma GCC unroll 4
    for (const Event& event : events.subspan(first, std::min<std::size_t>(kBatch, events.size() - first)))
      add(event);
    add.finish(to);
  }
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(sum);
HWY_EXPORT(queue);
HWY_EXPORT(sum_queued);

std::uint64_t sum_subrows(const Subrows& subrows, const StripSums& to) {
  return HWY_DYNAMIC_DISPATCH(sum)(subrows, to);
}

void queue_subrows(const Subrows& subrows, std::vector<Event>* queues, std::uint32_t now, Sieve sieve) {
  HWY_DYNAMIC_DISPATCH(queue)(subrows, queues, now, sieve);
}

void sum_events(std::span<const Event> events, const StripSums& to) {
  HWY_DYNAMIC_DISPATCH(sum_queued)(events, to);
}

}  // namespace myelin::engine
#endif
