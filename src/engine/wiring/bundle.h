// A projection's synapses, arranged for delivery.
//
// The targets are cut into *strips*, each a whole number of bands, or for a few cells with very many inputs
// down to a sixteenth of one. A *row* is a source with one delay, and a *subrow* is a row's synapses in one
// strip. A table gives the size of every subrow, so any subrow can be produced alone: by the thread that owns
// its targets, in the step when it is due, while their sums are in cache.
//
// Few synapses with many delays would leave most subrows empty. Such a bundle is *queued*: it has one row for
// each source, produced after the least delay, and each synapse then waits in a queue for the rest of its
// own. A queued bundle *converges* if many sources reach few targets. Its synapses then wait in sums, as
// sliding_sums.h says.
//
// At steps under a tick, most redrawn bundles are *banded*: their strips are single bands, and their table
// has a source's delays in one strip side by side. See band_input.h.
#pragma once

#include <functional>

#include "base/parallel.h"
#include "engine/buffer.h"
#include "engine/cells/slot_layout.h"
#include "engine/wiring/delay_draw.h"
#include "engine/wiring/shuffle.h"
#include "engine/wiring/subrow_table.h"
#include "engine/wiring/weights.h"

namespace myelin::engine {

inline constexpr std::uint32_t kCompactWeightBits = 19;

// Divides by multiplying.
class Divider {
 public:
  explicit Divider(std::uint32_t divisor) : inverse_(UINT64_MAX / divisor) {}
  std::uint32_t operator()(std::uint32_t value) const {
    return __uint128_t{value + std::uint64_t{1}} * inverse_ >> 64U;
  }

 private:
  std::uint64_t inverse_;
};

// Synapses whose rule does not let them be redrawn, by row and strip.
struct StoredSynapses {
  // Of each run of sources, which are as many as the table's entries can span. Empty if synapses are redrawn.
  std::vector<std::uint64_t> first;
  std::uint32_t run_bits = 0;
  Divider run_of_row{1};
  Buffer<std::uint16_t> target;  // counting from the strip's first
  // Only what is listed. What is drawn is always redrawn.
  Buffer<std::uint16_t> weight_low;
  Buffer<std::uint8_t> weight_high;
  Buffer<std::uint8_t> wait;  // in the queue
  // No `wait`: it lies above the weight, which is 3 bits of octave and 16 of fraction, in pairs of units.
  bool compact = false;
  // See narrowing.h. A subrow that has synapses then begins with how many precede its own ones.
  bool narrowed = false;
};

// The factor by which interventions have scaled a bundle's weights.
struct Gain {
  double before = 1;
  double after = 1;
  Step since = 0;
  double at(Step taken_in) const { return taken_in < since ? before : after; }
};

// A listed synapse has one byte for its wait in a queue.
inline constexpr std::uint32_t kListedDelays = 256;

class Taps;

// All of a projection's synapses, or for a convolution those of one sign, or for a list those of one band of
// weights and at most kListedDelays delays.
struct Bundle {
  ModuleId source_module = 0;
  NeuronRange sources;  // if they are scattered, as a selection of their history has them
  NeuronRange targets;  // slots, with those between scattered ones
  std::uint32_t min_delay = 1;
  // One of these two is 1, and the other is the number of delays.
  std::uint32_t rows_per_source = 1;
  std::uint32_t waits = 1;
  bool converges = false;
  std::uint32_t strip_bands = 1;  // a power of two
  std::uint32_t strip_width = 0;
  // If it is banded, the strip_bands that it would have otherwise. Plastic synapses are kept in such strips.
  std::uint32_t unbanded_strip_bands = 0;
  // The strips that are kept: a part has only those with some of its own slots.
  std::uint32_t first_strip = 0;  // of the module's, which start at slot 0
  std::uint32_t strips = 1;
  std::uint32_t usual_subrow = 0;  // few are larger
  double degree = 0;               // a source's synapses, on average
  std::optional<Gain> gain;
  Weights weights;
  Key key;
  DelayDraw delay_draw;
  SubrowTable subrows;
  StoredSynapses stored;
  Shuffle shuffle;
  Receptors receptors;
  std::shared_ptr<const Taps> taps;  // of a convolution, which has no table

  bool is_stored() const { return !stored.first.empty(); }
  bool is_banded() const { return unbanded_strip_bands != 0; }
  bool is_shuffled() const { return shuffle.probability > 0; }
  // Whether a synapse's target comes from the same word as its weight.
  bool is_redrawn() const { return !is_stored() && !is_shuffled(); }
  bool is_queued() const { return waits > 1; }
  bool has_equal_rows() const { return delay_draw.is_uniform() || rows_per_source == 1; }
  std::uint32_t delays() const { return rows_per_source * waits; }
  std::uint32_t rows() const { return sources.size() * rows_per_source; }
  std::uint32_t subrows_per_source() const { return rows_per_source * strips; }
  // Draws go by all of the targets' strips, kept or not.
  std::uint32_t strips_before() const { return first_strip - targets.first / strip_width; }
  std::uint32_t all_strips() const {
    return (targets.last - 1) / strip_width - targets.first / strip_width + 1;
  }
  // Counting within the group.
  NeuronRange kept_targets() const {
    return {slots_of_strip(0).first - targets.first, slots_of_strip(strips - 1).last - targets.first};
  }
  // The mean size of the fullest row of a source with so many synapses.
  double fullest_row(double synapses) const {
    return has_equal_rows() ? synapses / rows_per_source : synapses * delay_draw.largest_share();
  }
  // The share of the targets in the fullest strip, or more.
  double strip_share() const { return std::min(1.0, 1.0 * strip_width / targets.size()); }
  NeuronRange slots_of_strip(std::uint32_t strip) const {
    return overlap(targets, {(first_strip + strip) * strip_width, (first_strip + strip + 1) * strip_width});
  }
};

class StripFinder {
 public:
  explicit StripFinder(const Bundle& bundle)
      : offset_(bundle.targets.first % bundle.strip_width), divided_(bundle.strip_width) {}
  // `target` counts within the group, and the strip among all.
  std::uint32_t operator()(std::uint32_t target) const { return divided_(offset_ + target); }

 private:
  std::uint32_t offset_;
  Divider divided_;
};

// Few subrows of that mean size are larger.
std::uint32_t usual_size(double subrow);

// Building fewer is not worth a thread.
inline constexpr double kSynapsesInPart = 1 << 20;

// Calls body(part) for parts of [0, count) that are worth a thread each, in the engine's FloatMode.
void for_each_part(std::uint32_t count, double work, Parallel& parallel,
                   const std::function<void(NeuronRange)>& body);

// The shapes of those that a projection would have in a whole module. A list must not be kept apart.
std::vector<Bundle> outline_bundles(const Projection& projection, const SlotLayout& layout);
// A bundle that misses the layout's own slots has all of its strips, and no synapses.
std::vector<Bundle> build_bundles(const Model& model, std::uint32_t projection, const SlotLayout& layout,
                                  Parallel& parallel, const SynapseLists* apart = nullptr,
                                  std::uint32_t numerics = kNumericsVersion);
// The bundles of each of several projections.
std::vector<std::vector<Bundle>> build_bundles(const Model& model, std::span<const std::uint32_t> projections,
                                               const SlotLayout& layout, Parallel& parallel,
                                               const SynapseLists* apart, std::uint32_t numerics);

}  // namespace myelin::engine
