#include "engine/plasticity/synapses.h"

#include <cmath>
#include <utility>

#include "base/errors.h"
#include "engine/wiring/synapse_lister.h"

namespace myelin::engine {
namespace {

bool can_be_redrawn(const Bundle& bundle) { return bundle.is_redrawn() && !bundle.is_queued(); }

Bundle shape_of(std::span<const Bundle> bundles, const SlotLayout& layout, NeuronRange own_slots) {
  const Bundle& widest = *std::ranges::max_element(bundles, {}, &Bundle::strip_width);
  const auto [soonest, latest] = std::ranges::minmax_element(bundles, {}, &Bundle::min_delay);
  const std::uint32_t bands = std::max(widest.strip_bands, widest.unbanded_strip_bands);
  const std::uint32_t width = layout.band_width() * bands;
  Bundle shape{.sources = widest.sources,
               .targets = widest.targets,
               .min_delay = soonest->min_delay,
               .rows_per_source = latest->min_delay + latest->delays() - soonest->min_delay,
               .strip_bands = bands,
               .strip_width = width,
               .first_strip = own_slots.first / width,
               .weights = widest.weights,
               .key = widest.key};
  shape.strips = (own_slots.last - 1) / shape.strip_width - shape.first_strip + 1;
  for (const Bundle& bundle : bundles) shape.degree += bundle.degree;
  return shape;
}

// Wide strips have long subrows, which use memory and vectors well, but their targets' records must stay in
// cache. Subrows that fill no vector cost more than those misses. Each thread should have a strip of its own,
// since threads that share one each need sums for all of it. An own rule has more for each target, and saves
// it by strip, so threads have no say there.
std::uint32_t strips_to_join(const Projection& projection, const Bundle& shape, double threads) {
  constexpr std::uint32_t kWidestNear = UINT16_MAX + 1;
  constexpr double kShortSubrow = 8;
  if (projection.plasticity.value().own) return std::max(kWidestBand / shape.strip_width, 1U);
  const bool is_sparse =
      shape.degree / shape.rows_per_source * kWidestNear < kShortSubrow * shape.targets.size();
  const std::uint32_t widest = is_sparse ? 4 * kWidestNear : kWidestNear;
  const auto for_each_thread = static_cast<std::uint32_t>(shape.strips / std::max(threads, 1.0));
  const std::uint32_t most = std::max(std::min(widest / shape.strip_width, for_each_thread), 1U);
  // As many strips, of which the last is not much narrower.
  return (shape.strips - 1) / ((shape.strips - 1) / most + 1) + 1;
}

// Numerics 1 gave these 16 bits, whose errors can add up to more than a thousandth of w_max.
bool had_narrow_weights(const Projection& projection) {
  constexpr double kManySynapses = 1 << 22;
  constexpr double kLeastStep = 0.005;
  if (projection.synapses() < kManySynapses) return false;
  const Plasticity& plasticity = projection.plasticity.value();
  return !plasticity.changes_weights() ||
         (plasticity.rule == Plasticity::Rule::kStdp && plasticity.mu_plus == 1 && plasticity.mu_minus == 1 &&
          std::min(plasticity.a_plus, plasticity.a_minus) >= kLeastStep);
}

double largest_weight(const Plasticity& plasticity, std::span<const Bundle> bundles) {
  if (plasticity.changes_weights() && !plasticity.own) return std::abs(plasticity.w_max);
  double largest = limits::kLeastWeightBound;
  for (const Bundle& bundle : bundles)
    largest = std::max(largest, std::ldexp(bundle.weights.largest, bundle.weights.exponent));
  return largest;
}

bool keeps_static_weights(const Projection& projection, std::uint32_t numerics) {
  return !projection.learns() && numerics > 1;
}

// A power of two that divides the static unit, as small as fits: what is sent of a weight is rounded to it.
double finest_unit(const Weights& weights) {
  const int spare_bits = kSummedWeightBits - static_cast<int>(std::bit_width(weights.largest));
  return std::max<double>(std::ldexp(1.0, weights.exponent - spare_bits), std::numeric_limits<float>::min());
}

// Calls visit(subrow, strip, slot, weight) for each synapse onto `slots`, on several threads.
template <class Visit>
void list_synapses(std::span<const Bundle> bundles, const Bundle& shape, NeuronRange slots,
                   Parallel& parallel, const Visit& visit) {
  for_each_part(shape.sources.size(), shape.degree * shape.sources.size(), parallel, [&](NeuronRange part) {
    SynapseLister lister;
    const Divider strip_of(shape.strip_width);
    for (NeuronId source = part.first; source < part.last; ++source) {
      for (const Synapse& synapse : lister.of(bundles, source)) {
        const std::uint32_t slot = shape.targets.first + synapse.target;
        if (slot < slots.first || slot >= slots.last) continue;
        const std::size_t row = std::size_t{source} * shape.rows_per_source + synapse.delay - shape.min_delay;
        const std::uint32_t strip = strip_of(slot) - shape.first_strip;
        visit(row * shape.strips + strip, strip, slot, synapse.weight);
      }
    }
  });
}

}  // namespace

std::vector<std::span<const Bundle>> group_bundles(const Projection& projection,
                                                   std::span<const Bundle> bundles, std::uint32_t numerics) {
  const std::size_t size = keeps_static_weights(projection, numerics) ? 1 : bundles.size();
  std::vector<std::span<const Bundle>> groups;
  for (std::size_t first = 0; first < bundles.size(); first += size)
    groups.push_back(bundles.subspan(first, size));
  return groups;
}

double table_bytes(const Projection& projection, const SlotLayout& layout) {
  const std::vector<Bundle> bundles = outline_bundles(projection, layout);
  double bytes = 0;
  for (const std::span<const Bundle> group : group_bundles(projection, bundles, kNumericsVersion)) {
    const Bundle shape = shape_of(group, layout, group.front().targets);
    bytes += 1.0 * shape.rows() * shape.strips * sizeof(std::uint32_t);
  }
  return bytes;
}

PlasticSynapses::PlasticSynapses(const Projection& projection, std::span<const Bundle> bundles,
                                 const SlotLayout& layout, std::uint32_t numerics, double threads,
                                 Parallel& parallel)
    : shape(shape_of(bundles, layout, layout.own_among(bundles.front().targets))),
      own_slots(layout.own_among(shape.targets)),
      slots(hull(shape.slots_of_strip(0), shape.slots_of_strip(shape.strips - 1))),
      joined(strips_to_join(projection, shape, threads)),
      strips((shape.strips - 1) / joined + 1),
      precision(numerics),
      starts(std::size_t{shape.rows()} * strips + 1) {
  const Plasticity& plasticity = projection.plasticity.value();
  const bool has_eligibilities = plasticity.rule == Plasticity::Rule::kDopamine;
  full = numerics == 1 && had_narrow_weights(projection) ? UINT16_MAX : 1U << kSummedWeightBits;
  shape.receptors = projection.receptors;
  // A list's zeros alone make a band that is not inhibitory.
  shape.weights.inhibitory =
      plasticity.w_max < 0 ||
      std::ranges::any_of(bundles, [](const Bundle& bundle) { return bundle.weights.inhibitory; });
  unit = keeps_static_weights(projection, numerics) ? finest_unit(shape.weights)
                                                    : largest_weight(plasticity, bundles) / full;
  least = std::min<double>(std::ceil(std::abs(plasticity.w_min) / unit), full);

  // They are laid out by the shape's strips, so that their order does not depend on how many are joined. Each
  // subrow's entry is at first that of the one before, and has moved on by its size once it is filled.
  const std::size_t subrows = std::size_t{shape.rows()} * shape.strips;
  std::vector<std::uint32_t> unjoined(joined > 1 ? subrows : 0);
  std::uint32_t* const next = joined > 1 ? unjoined.data() : starts.data() + 1;
  const Bundle& first = bundles.front();
  const bool keeps_whole_strips = can_be_redrawn(first) && !plasticity.own;
  const NeuronRange kept = keeps_whole_strips ? slots : own_slots;
  // A banded bundle's table has another order, and may have narrower strips.
  if (keeps_whole_strips && !first.is_banded()) {
    for (std::size_t subrow = 0; subrow < subrows; ++subrow)
      next[subrow] = first.subrows.size(subrow / shape.strips, subrow % shape.strips);
  } else {
    list_synapses(bundles, shape, kept, parallel,
                  [&](std::size_t subrow, std::uint32_t /*strip*/, std::uint32_t /*slot*/, float /*weight*/) {
                    ++next[subrow];
                  });
  }
  std::uint64_t count = 0;
  for (std::uint32_t& entry : std::span(next, subrows)) count += std::exchange(entry, count);
  if (count > UINT32_MAX) throw InputError("a plastic projection has at most 2^32 - 1 synapses in one part");

  targets = Buffer<std::uint16_t>(count);
  if (joined * shape.strip_width > UINT16_MAX + 1) far_targets = Buffer<std::uint8_t>(count);
  if (are_narrow()) narrow_weights = Buffer<std::uint16_t>(count);
  if (plasticity.own) signed_weights = Buffer<double>(count);
  if (!are_narrow() && !plasticity.own) wide_weights = Buffer<std::uint32_t>(count);
  if (has_eligibilities) eligibilities = Buffer<std::uint8_t>(count * precision.width());
  list_synapses(bundles, shape, kept, parallel,
                [&](std::size_t subrow, std::uint32_t strip, std::uint32_t slot, float weight) {
                  const std::uint32_t place = next[subrow]++;
                  const std::uint32_t target = slot - slots_of_strip(strip / joined).first;
                  targets[place] = target;
                  if (has_far_targets()) far_targets[place] = target >> 16U;
                  // Or the first ticks would wait for all these pages.
                  if (has_eligibilities) precision.set(eligibilities, place, 0);
                  plasticity.own ? void(signed_weights[place] = weight)
                                 : set_nearest(place, std::abs(weight) / unit);
                });
  for (std::size_t row = 0; joined > 1 && row < shape.rows(); ++row) {
    for (std::uint32_t strip = 1; strip <= strips; ++strip)
      starts[row * strips + strip] = next[row * shape.strips + std::min(strip * joined, shape.strips) - 1];
  }
}

void PlasticSynapses::list_targets(const Subrow& subrow, std::vector<std::uint32_t>& listed) const {
  const std::uint32_t first_slot = slots_of_strip(subrow.strip).first;
  listed.resize(subrow.size);
  for (std::uint32_t place = subrow.first; std::uint32_t& slot : listed) slot = first_slot + target(place++);
}

void PlasticSynapses::append_ends(NeuronId source, std::vector<Synapse>& listed) const {
  for (std::uint32_t later = 0; later < shape.rows_per_source; ++later) {
    for (std::uint32_t strip = 0; strip < strips; ++strip) {
      const Subrow some = subrow(source * shape.rows_per_source + later, strip);
      const NeuronId first_target = slots_of_strip(strip).first - shape.targets.first;
      for (std::uint32_t place = some.first; place < some.first + some.size; ++place)
        listed.push_back(
            {source, first_target + target(place), 0, static_cast<std::uint16_t>(shape.min_delay + later)});
    }
  }
}

void PlasticSynapses::for_each_with_twins(
    const std::function<void(std::uint32_t, std::uint32_t, NeuronId, std::uint32_t)>& visit) const {
  std::vector<std::uint32_t> listed;
  std::vector<std::uint32_t> preceding(slots.size());
  for (std::size_t next = 0; next + 1 < starts.size(); ++next) {
    const Subrow some = subrow(next / strips, next % strips);
    list_targets(some, listed);
    for (std::uint32_t place = some.first; const std::uint32_t slot : listed)
      visit(place++, some.row, slot - shape.targets.first, preceding[slot - slots.first]++);
    for (const std::uint32_t slot : listed) preceding[slot - slots.first] = 0;
  }
}

}  // namespace myelin::engine
