// A plastic projection's synapses: those that it would have if it were static, with a weight kept for each.
#pragma once

#include "engine/bundle.h"
#include "engine/plasticity/precision.h"
#include "engine/prefetch.h"

namespace myelin::engine {

// A projection's bundles, as they make up PlasticSynapses: all together, unless its weights do not change.
// Then each has its own, with a unit that keeps them exactly.
std::vector<std::span<const Bundle>> group_bundles(const Projection& projection,
                                                   std::span<const Bundle> bundles, std::uint32_t numerics);

// At most, of the `starts` of all its PlasticSynapses in a whole module. With sparse synapses they are most
// of its memory.
double table_bytes(const Projection& projection, const SlotLayout& layout);

// Those of one row in one strip.
struct Subrow {
  std::uint32_t row;
  std::uint32_t strip;
  std::uint32_t first;  // the place of its first synapse
  std::uint32_t size;
};

// Synapses lie row by row, so that a spike reads and writes one run of memory. A weight is a size, in whole
// numbers up to `full`.
struct PlasticSynapses {
  // `bundles` are a group of the projection's static ones, which must reach some own slots.
  PlasticSynapses(const Projection& projection, std::span<const Bundle> bundles, const SlotLayout& layout,
                  std::uint32_t numerics, double threads, Parallel& parallel);

  Bundle shape;  // never queued, and without a table or synapses
  NeuronRange own_slots;
  // Of its strips, the first and the last of which may be partly another part's.
  NeuronRange slots;
  // Each of its own strips joins several of the shape's. Synapses keep their order, so no result depends on
  // it.
  std::uint32_t joined;
  std::uint32_t strips;
  Precision precision;
  std::uint32_t full;
  std::uint32_t least = 0;
  double unit;
  Buffer<std::uint32_t> starts;  // of each subrow, and the end

  // By place.
  Buffer<std::uint16_t> targets;         // counting from the strip's first
  Buffer<std::uint8_t> far_targets;      // their third bytes, if strips are so wide
  Buffer<std::uint16_t> narrow_weights;  // only under numerics 1
  Buffer<std::uint32_t> wide_weights;    // instead
  Buffer<std::uint8_t> eligibilities;    // under dopamine

  std::uint32_t size() const { return starts[starts.size() - 1]; }
  bool are_narrow() const { return full == UINT16_MAX; }
  bool has_far_targets() const { return far_targets.data() != nullptr; }
  NeuronRange slots_of_strip(std::uint32_t strip) const {
    const std::uint32_t first = (shape.first_strip + strip * joined) * shape.strip_width;
    return overlap(slots, {first, first + joined * shape.strip_width});
  }
  std::uint32_t target(std::uint32_t place) const {
    return targets[place] | (has_far_targets() ? std::uint32_t{far_targets[place]} << 16U : 0);
  }
  Subrow subrow(std::uint32_t row, std::uint32_t strip) const {
    const std::uint32_t* start = &starts[std::size_t{row} * strips + strip];
    return {row, strip, start[0], start[1] - start[0]};
  }
  bool has_none_in(std::uint32_t row) const {
    return starts[std::size_t{row} * strips] == starts[(row + std::size_t{1}) * strips];
  }
  std::uint32_t weight(std::uint32_t place) const {
    return are_narrow() ? narrow_weights[place] : wide_weights[place];
  }
  void set_weight(std::uint32_t place, std::uint32_t weight) {
    are_narrow() ? void(narrow_weights[place] = weight) : void(wide_weights[place] = weight);
  }
  void set_nearest(std::uint32_t place, double weight) {
    set_weight(place, std::clamp<double>(weight + 0.5, least, full));
  }
  // A prefetch that misses the TLB holds up all behind it, so the first lines of many subrows come together.
  [[gnu::always_inline]] void fetch_starts(std::span<const std::uint32_t> places) const {
    for (const std::size_t place : places) {
      __builtin_prefetch(targets.data() + place);
      are_narrow() ? __builtin_prefetch(narrow_weights.data() + place)
                   : __builtin_prefetch(wide_weights.data() + place);
      if (eligibilities.data() != nullptr)
        __builtin_prefetch(eligibilities.data() + place * precision.width());
    }
  }
  // Asks for the memory of some places, and does not wait for it.
  [[gnu::always_inline]] void fetch(std::uint32_t first, std::uint32_t end) const {
    const auto ask = [](const void* line) __attribute__((always_inline)) { __builtin_prefetch(line); };
    for_each_line(targets.data() + first, end - first, ask);
    if (!are_narrow()) for_each_line(wide_weights.data() + first, end - first, ask);
    if (eligibilities.data() != nullptr)
      for_each_line(&eligibilities[first * precision.width()], (end - first) * precision.width(), ask);
  }
  // Overwrites `listed` with the slots of the subrow's targets.
  void list_targets(const Subrow& subrow, std::vector<std::uint32_t>& listed) const;
};

// A weight is rounded down after a random fraction is added, so that on average no change is lost. That
// fraction is the high bits of dither_of(), which depends on nothing but the row, the tick and the target.
inline constexpr int kDitherBits = 23;
inline std::uint32_t dither_seed(std::uint32_t row, Tick tick) {
  std::uint64_t bits = (static_cast<std::uint64_t>(tick) * 0x9e3779b97f4a7c15 + row) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 32U) * 0x94d049bb133111eb;
  return (bits ^ bits >> 29U) * 0xbf58476d1ce4e5b9 >> 32U;
}
inline std::uint32_t dither_of(std::uint32_t seed, std::uint32_t slot) { return seed + slot * kStir; }

// What a write adds to the digest: a sum, so that writes count the same in any order.
inline std::uint32_t checksum_of(std::uint32_t written, std::uint32_t dither) {
  return written * (dither | 1U);
}

}  // namespace myelin::engine
