#include "engine/wiring/taps.h"

#include <cmath>

#include "model/shapes.h"

namespace myelin::engine {

Taps::Taps(const Convolution& convolution, Shape sources, Shape targets, const Weights& unit)
    : from(sources),
      to(targets),
      rows(convolution.rows),
      columns(convolution.columns),
      phases(std::min(columns.stride, columns.size)),
      length((columns.size - 1) / columns.stride + 1),
      width(round_up(length, kRunLanes)),
      sizes(convolution.kernel.size() / columns.size * phases),
      by_columns_(from.columns),
      by_rows_(from.rows),
      by_row_stride_(rows.stride),
      by_column_stride_(columns.stride) {
  weights.resize(sizes.size() * width);
  for (std::size_t index = 0; index < convolution.kernel.size(); ++index) {
    const double size = unit.inhibitory ? -convolution.kernel[index] : convolution.kernel[index];
    if (size <= 0) continue;
    const std::uint32_t entry = index % columns.size;
    const std::size_t run = index / columns.size * phases + entry % columns.stride;
    // A later entry of the kernel belongs to an earlier target.
    weights[run * width + length - 1 - entry / columns.stride] =
        static_cast<std::uint32_t>(std::max(std::round(std::ldexp(size, -unit.exponent)), 1.0));
    ++sizes[run];
  }
}

std::vector<Bundle> convolution_bundles(const Model& model, const Projection& projection,
                                        const SlotLayout& layout) {
  const Convolution& convolution = projection.convolution.value();
  const NeuronRange targets = layout.slots_of(projection.to);
  const NeuronRange own = layout.own_among(targets);
  const NeuronRange kept = is_empty(own) ? targets : own;
  const std::uint32_t band = layout.band_width();
  const auto all =
      static_cast<double>(convolution.kernel.size() - std::ranges::count(convolution.kernel, 0.0F));
  const auto [least, greatest] = std::ranges::minmax(convolution.kernel);
  std::vector<Bundle> bundles;
  for (const float largest : {std::min(least, 0.0F), std::max(greatest, 0.0F)}) {
    if (largest == 0) continue;
    const auto has_sign = [&](float weight) { return largest < 0 ? weight < 0 : weight > 0; };
    const double share = static_cast<double>(std::ranges::count_if(convolution.kernel, has_sign)) / all;
    // In the unit that a list's largest weights have. Smaller ones get none of their own, which would take
    // another pass over the cells.
    const WeightBands bands({.packed = {std::bit_cast<std::uint64_t>(ListedSynapse{0, 0, largest})}});
    Bundle& bundle =
        bundles.emplace_back(Bundle{.source_module = projection.from.module,
                                    .sources = extent(projection.from),
                                    .targets = targets,
                                    .min_delay = projection.min_delay,
                                    .strip_width = band,
                                    .first_strip = kept.first / band,
                                    .strips = (kept.last - 1) / band - kept.first / band + 1,
                                    .degree = share * projection.synapses() / projection.from.size(),
                                    .weights = bands.bands().front(),
                                    .receptors = projection.receptors});
    bundle.taps = std::make_shared<Taps>(convolution, shape_of(model.modules, projection.from),
                                         shape_of(model.modules, projection.to), bundle.weights);
  }
  return bundles;
}

void append_convolved(const Bundle& bundle, NeuronId source, std::vector<Synapse>& synapses) {
  const Taps& taps = *bundle.taps;
  const Taps::Down down = taps.down_from(source);
  const Taps::Across across = taps.across_from(source - down.first_source);
  if (across.phase >= taps.phases) return;
  const float unit = std::ldexp(bundle.weights.inhibitory ? -1.0F : 1.0F, bundle.weights.exponent);
  const std::int32_t end = std::min(down.row + 1, static_cast<std::int32_t>(taps.to.rows));
  for (std::uint32_t map = 0; map < taps.to.maps; ++map) {
    for (std::int32_t row = std::max(down.row + 1 - down.runs, 0); row < end; ++row) {
      const std::uint32_t first = (map * taps.to.rows + row) * taps.to.columns;
      taps.for_each_in_run(taps.run_of(down, map, row), across, {0, taps.to.columns},
                           [&](std::uint32_t column, std::uint32_t weight) {
                             synapses.push_back({source, first + column, static_cast<float>(weight) * unit,
                                                 static_cast<std::uint16_t>(bundle.min_delay)});
                           });
    }
  }
}

}  // namespace myelin::engine
