// Brings a vector of synapses what they need from their rows, targets and channels.
#if defined(MYELIN_ENGINE_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MYELIN_ENGINE_LANES_INL_H
#undef MYELIN_ENGINE_LANES_INL_H
#else
#define MYELIN_ENGINE_LANES_INL_H
#endif

#include "engine/plasticity/kernel_terms.h"
#include "engine/synapse_draw-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

HWY_INLINE Words splat_word(std::uint32_t value) { return hn::Set(kWord, value); }
HWY_INLINE Floats floats_in(Words bits) { return hn::BitCast(kFloat, bits); }

// Taken as signed.
HWY_INLINE Mask below(Words a, Words b) {
  return hn::RebindMask(kFloat, hn::BitCast(kInt, a) < hn::BitCast(kInt, b));
}
HWY_INLINE Words either(Mask mask, Words yes, Words no) {
  return hn::IfThenElse(hn::RebindMask(kWord, mask), yes, no);
}

template <class Narrow>
HWY_INLINE Words widened(const Narrow* from) {
  if constexpr (sizeof(Narrow) == 4) {
    return hn::LoadU(kWord, from);
  } else {
    return hn::PromoteTo(kWord, hn::LoadU(hn::Rebind<Narrow, decltype(kWord)>(), from));
  }
}

// Gives each lane the term of its run. A vector has no more runs than lanes.
class TermsOfLanes {
 public:
  HWY_INLINE explicit TermsOfLanes(const std::uint8_t* owners)
      : first_(*owners), lanes_(hn::IndicesFromVec(kWord, widened(owners) - splat_word(first_))) {}
  HWY_INLINE Words words(const std::uint32_t* terms) const {
    return hn::TableLookupLanes(hn::LoadU(kWord, terms + first_), lanes_);
  }
  HWY_INLINE Floats floats(const std::uint32_t* terms) const { return floats_in(words(terms)); }

 private:
  std::uint32_t first_;
  decltype(hn::IndicesFromVec(kWord, Words())) lanes_;
};

// The four words of each lane's record.
struct Columns {
  Words first;
  Words second;
  Words third;
  Words fourth;
};

#if HWY_TARGET <= HWY_SSE4

// The records of every fourth lane.
template <class Tag, class Record>
HWY_INLINE hn::Vec<Tag> load_quads(Tag tag, const Record* records, const std::uint32_t* indices) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    return hn::Load(tag, reinterpret_cast<const std::uint32_t*>(records + *indices));
  } else {
    const hn::Half<Tag> half;
    return hn::Combine(tag, load_quads(half, records, indices + hn::MaxLanes(half)),
                       load_quads(half, records, indices));
  }
}

// In a fraction of the time of four gathers.
template <class Record>
HWY_INLINE Columns load_records(const Record* records, const std::uint32_t* indices) {
  const hn::Repartition<std::uint64_t, decltype(kWord)> wide;
  const Words a = load_quads(kWord, records, indices);
  const Words b = load_quads(kWord, records, indices + 1);
  const Words c = load_quads(kWord, records, indices + 2);
  const Words d = load_quads(kWord, records, indices + 3);
  const auto low_ab = hn::BitCast(wide, hn::InterleaveLower(kWord, a, b));
  const auto low_cd = hn::BitCast(wide, hn::InterleaveLower(kWord, c, d));
  const auto high_ab = hn::BitCast(wide, hn::InterleaveUpper(kWord, a, b));
  const auto high_cd = hn::BitCast(wide, hn::InterleaveUpper(kWord, c, d));
  return {hn::BitCast(kWord, hn::InterleaveLower(wide, low_ab, low_cd)),
          hn::BitCast(kWord, hn::InterleaveUpper(wide, low_ab, low_cd)),
          hn::BitCast(kWord, hn::InterleaveLower(wide, high_ab, high_cd)),
          hn::BitCast(kWord, hn::InterleaveUpper(wide, high_ab, high_cd))};
}

#else

template <class Record>
Columns load_records(const Record* records, const std::uint32_t* indices) {
  const auto word = [&](std::size_t column) {
    return each_lane(hn::LoadU(kWord, indices), [&](std::uint32_t index) {
      return std::bit_cast<std::array<std::uint32_t, 4> >(records[index])[column];
    });
  };
  return {word(0), word(1), word(2), word(3)};
}

#endif

template <class Record>
HWY_INLINE Columns load_records(const Record* records, Words indices) {
  alignas(64) std::array<std::uint32_t, kWidth> listed;
  hn::Store(indices, kWord, listed.data());
  asm("" : "+m"(listed));  // or each would be extracted from the register
  return load_records(records, listed.data());
}

// In single precision the quotient is at most 1 off.
HWY_INLINE Words channels_of(Words slots, const Channels& channels) {
  const Words within = slots - splat_word(channels.first_slot);
  const Words width = splat_word(channels.width);
  const Words guess = truncated(as_floats(within) * splat(1.0F / channels.width));
  const Words rest = within - guess * width;
  return either(below(rest, splat_word(0)), guess - splat_word(1),
                either(below(rest, width), guess, guess + splat_word(1)));
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
