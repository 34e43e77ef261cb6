// A projection whose weights no rule changes, once some have been set. No one unit could hold all that calls
// may give them, so from numerics 4 on they are the very floats that exports list.
#include "engine/inputs/changed_weights.h"
#include "engine/plasticity/plastic_projection.h"
#include "engine/plasticity/weight_bands.h"
#include "engine/plasticity/working_copy.h"

namespace myelin::engine {
std::uint32_t PlasticProjection::amend_floats(NeuronId source, std::vector<Synapse>& listed) {
  // A pair's synapses are counted through all of the projection's bundles.
  listed.clear();
  NeuronRange own;
  for (const PlasticSynapses* group : groups_) {
    const auto before = static_cast<std::uint32_t>(listed.size());
    group->append_ends(source, listed);
    if (group == &synapses_) own = {before, static_cast<std::uint32_t>(listed.size())};
  }
  const std::uint32_t first_row = source * synapses_.shape.rows_per_source;
  const std::span weights(&synapses_.wide_weights[synapses_.subrow(first_row, 0).first], own.size());
  const auto bits_of = [](float weight, double factor) {
    return std::bit_cast<std::uint32_t>(static_cast<float>(scaled(weight, factor)));
  };
  const double unit = synapses_.shape.weights.inhibitory ? -synapses_.unit : synapses_.unit;
  for (Amendment before = amendment_; const auto& [change, after] : changes_) {
    if (has_floats(after) && !has_floats(before)) {
      for (std::uint32_t& weight : weights) weight = bits_of(static_cast<float>(weight * unit), before.gain);
    } else if (has_floats(after) && change->scale) {
      const double factor = change->scale.value_or(1);
      for (std::uint32_t& weight : weights) weight = bits_of(std::bit_cast<float>(weight), factor);
    }
    for_each_set_weight(*change, listed, [&](std::size_t index, float weight) {
      if (index - own.first < own.size()) weights[index - own.first] = bits_of(weight, 1);
    });
    before = after;
  }
  std::uint32_t checksum = 0;
  for (std::uint32_t index = 0; const std::uint32_t weight : weights)
    checksum += checksum_of(weight, dither_of(first_row, index++));
  return checksum;
}

Tally PlasticProjection::visit_floats(std::uint32_t strip, NeuronRange rows, const SumsOfBand& sums_of,
                                      WorkingCopy& copy) {
  std::array<std::optional<StripSums>, kWeightBands> bands;
  const NeuronRange own = synapses_.own_slots;
  const std::uint32_t* firsts = plan_->places_in(strip);
  const std::uint32_t* ends = plan_->places_in(strip + 1);
  Tally tally;
  for (std::uint32_t visit = rows.first; visit < rows.last; ++visit) {
    if (visit + 2 < rows.last) synapses_.fetch(firsts[visit + 2], ends[visit + 2], false);
    if (firsts[visit] == ends[visit]) continue;
    const auto& [row, stretch] = plan_->rows[visit];
    const SynapseValues& shares =
        copy.read(synapses_, {row, strip, firsts[visit], ends[visit] - firsts[visit]});
    std::ranges::fill(shares.weights, 1);
    rule_->release(stretch, shares, stores_);
    const bool sends = sends_ && visit < plan_->spiking;
    const std::uint32_t seed = plan_->terms.rows[visit].seed;
    for (std::uint32_t index = 0; const std::uint32_t slot : shares.slots) {
      const auto weight = std::bit_cast<float>(synapses_.wide_weights[shares.place + index]);
      const std::uint32_t band = weight_band_of(weight);
      const std::uint32_t dither = dither_of(seed, slot);
      const std::uint32_t sent =
          dithered(shares.weights[index++] * (std::abs(weight) / unit_of_band(band)), dither);
      tally.checksum += checksum_of(sent, dither);
      if (!sends || slot - own.first >= own.size()) continue;
      std::optional<StripSums>& opened = bands[band];
      const StripSums& to = opened ? *opened : opened.emplace(sums_of(band));
      if (std::uint32_t& sum = to.sums[slot - to.first_slot]; (sum += sent) > INT32_MAX) {
        sum &= INT32_MAX;
        to.carries.push_back(slot);
      }
      tally.events += 1 + stretch.repeats;
    }
  }
  return {counts_ ? tally.events : 0, stores_ ? tally.checksum : 0};
}

}  // namespace myelin::engine
