// A plastic projection's synapses: those that it would have if it were static, with a weight kept for each.
#pragma once

#include "engine/engine.h"
#include "engine/plasticity/precision.h"
#include "engine/prefetch.h"
#include "engine/wiring/bundle.h"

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

// Neighbouring subrows share cache lines, and other threads write them.
[[gnu::always_inline]] inline void ask_for(const void* line, bool to_write) {
  to_write ? prefetch_to_write(line) : __builtin_prefetch(line);
}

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
  Buffer<std::uint32_t> wide_weights;    // instead; the bits of floats in set_weights.cpp
  Buffer<std::uint8_t> eligibilities;    // under dopamine
  Buffer<double> signed_weights;         // in place of the others under an own rule, until that takes them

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
  // These ask for a subrow's memory, and do not wait for it. A prefetch that misses the TLB holds up all
  // behind it, so the first lines of many subrows should come together.
  [[gnu::always_inline]] void fetch_start(std::uint32_t first, std::uint32_t end, bool to_write) const {
    // No branch could foresee the empty ones, so they ask for a line that this thread has.
    const auto own = std::bit_cast<std::uintptr_t>(__builtin_frame_address(0));
    const std::uintptr_t if_filled = -std::uintptr_t{first != end};
    const auto ask = [&](const auto& column, std::size_t index, bool writing) __attribute__((always_inline)) {
      const auto line = std::bit_cast<std::uintptr_t>(&column[index]);
      ask_for(std::bit_cast<const void*>(own + ((line - own) & if_filled)), writing);
    };
    ask(targets, first, false);
    if (has_far_targets()) ask(far_targets, first, false);
    are_narrow() ? ask(narrow_weights, first, to_write) : ask(wide_weights, first, to_write);
    if (eligibilities.data() != nullptr) ask(eligibilities, first * precision.width(), to_write);
  }
  [[gnu::always_inline]] void fetch(std::uint32_t first, std::uint32_t end, bool to_write) const {
    const auto ask = [&](const auto& column, std::size_t each, bool writing) __attribute__((always_inline)) {
      if (column.data() == nullptr) return;
      for_each_line(&column[first * each], (end - first) * each,
                    [&](const void* line) __attribute__((always_inline)) { ask_for(line, writing); });
    };
    ask(targets, 1, false);
    ask(wide_weights, 1, to_write);
    ask(eligibilities, precision.width(), to_write);
  }
  // Overwrites `listed` with the slots of the subrow's targets.
  void list_targets(const Subrow& subrow, std::vector<std::uint32_t>& listed) const;
  // A source's synapses in the order of their places, and without weights.
  void append_ends(NeuronId source, std::vector<Synapse>& listed) const;
  // Calls visit(place, row, target, preceding) for each, with how many of its row before it have its target.
  void for_each_with_twins(
      const std::function<void(std::uint32_t, std::uint32_t, NeuronId, std::uint32_t)>& visit) const;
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
inline std::uint32_t dithered(double weight, std::uint32_t dither) {
  return static_cast<std::uint32_t>(weight + 1.0 * (dither >> (32 - kDitherBits)) / (1U << kDitherBits));
}

// What a write adds to the digest: a sum, so that writes count the same in any order.
inline std::uint32_t checksum_of(std::uint32_t written, std::uint32_t dither) {
  return written * (dither | 1U);
}

}  // namespace myelin::engine
