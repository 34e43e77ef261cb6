#include "engine/inputs/projection_changes.h"

#include "base/codec.h"
#include "engine/wiring/synapse_lister.h"

namespace myelin::engine {
namespace {

// Of a synapse whose weight has been set: in the engine, and in the checkpoints that are being made or kept.
constexpr double kListedBytes = 20;
constexpr double kFirstWeightBytes = 4;
constexpr double kCheckpointedBytes = 50;

double own_synapses(const Projection& projection, const SlotLayout& layout) {
  return projection.synapses() * clipped(projection.to, layout.own_neurons()).size() / projection.to.size();
}

std::vector<float> weights_in(std::span<const Synapse> synapses) {
  std::vector<float> weights(synapses.size());
  std::ranges::transform(synapses, weights.begin(), &Synapse::weight);
  return weights;
}

// For weights that are kept in whole units, and that no rule changes.
void follow_range(Amendment& amendment, const ProjectionChange& change) {
  std::optional<double>& largest = amendment.largest_set;
  amendment.gain = scaled(amendment.gain, change.scale.value_or(1));
  if (largest) largest = scaled(*largest, change.scale.value_or(1));
  for (const double weight : change.weights) largest = std::max(largest.value_or(0), std::abs(weight));
}

}  // namespace

struct ProjectionChanges::Saved {
  Amendment amendment;
  std::optional<std::vector<float>> weights;  // of a static projection
  std::vector<std::uint32_t> plastic_weights;
  MYELIN_FIELDS(amendment, weights, plastic_weights)
};

void ProjectionChanges::add(std::uint32_t projection, Bundle& bundle,
                            std::span<const InputChannels::Origin> origins) {
  Static& entry = statics_[projection];
  entry.bundles.push_back(&bundle);
  entry.origins.assign(origins.begin(), origins.end());
}

void ProjectionChanges::claim_room_for_weights(std::uint32_t projection) {
  if (!claim_memory_ || claims_.contains(projection)) return;
  const Projection& spec = model_.projections[projection];
  const double each = (spec.plasticity ? kFirstWeightBytes : kListedBytes) + kCheckpointedBytes;
  claims_.emplace(projection, claim_memory_(static_cast<std::int64_t>(each * own_synapses(spec, layout_))));
}

const ProjectionChange& ProjectionChanges::spanned(const ProjectionChange& change, Step step) {
  if (std::exchange(spanned_step_, step) != step) spanned_.clear();
  return spanned_.emplace_back(with_spanned_targets(change, model_));
}

void ProjectionChanges::apply(const ProjectionChange& given, Step step) {
  const ProjectionChange& change =
      model_.projections[given.projection].to.scattered ? spanned(given, step) : given;
  const Projection& projection = model_.projections[change.projection];
  const auto before = changed_.find(change.projection);
  const bool learnt = projection.learns() && (before == changed_.end() || !before->second.amendment.frozen);
  // Even rounding must stay as it is, or a control experiment would differ from the run without it.
  const bool is_idle =
      change.learning.value_or(learnt) == learnt && change.scale.value_or(1) == 1 && change.weights.empty();
  if (is_idle || projection.synapses() == 0) return;
  if (!projection.learns() && !change.weights.empty()) claim_room_for_weights(change.projection);
  Changed& changed = changed_[change.projection];
  Amendment& amendment = changed.amendment;
  if (std::exchange(amendment.tick, step) != step && changed.weights.listed)
    changed.earlier = weights_in(*changed.weights.listed);
  if (projection.learns()) {
    if (change.learning) amendment.frozen = !*change.learning;
  } else if (projection.plasticity) {
    follow_range(amendment, change);
  } else {
    changed.weights.apply(change, [&] { return list(change.projection); });
    amendment.gain = changed.weights.gain;
  }
  if (projection.plasticity) return learning_.amend(change, amendment);
  for (Bundle* bundle : statics_.at(change.projection).bundles)
    bundle->gain = {bundle->gain ? bundle->gain->at(step - 1) : 1, amendment.gain, step};
}

std::vector<Synapse> ProjectionChanges::list(std::uint32_t projection) {
  const std::vector<Bundle*>& bundles = statics_.at(projection).bundles;
  const NeuronRange targets = bundles.front()->targets;
  const NeuronRange own = layout_.own_among(targets);
  std::vector<Synapse> synapses;
  if (is_empty(own)) return synapses;
  // Growing would hold them twice for a moment. Room that stays empty is never touched.
  synapses.reserve(static_cast<std::size_t>(1.25 * own_synapses(model_.projections[projection], layout_)));
  listed_.insert(projection);
  std::vector<std::uint32_t>& starts = changed_.at(projection).starts;
  starts.assign(1, 0);
  SynapseLister lister;
  for (NeuronId source = 0; source < bundles.front()->sources.size(); ++source) {
    for (const Bundle* bundle : bundles) {
      std::ranges::copy_if(
          lister.of({bundle, 1}, source), std::back_inserter(synapses),
          [&](const Synapse& each) { return targets.first + each.target - own.first < own.size(); });
    }
    std::ranges::stable_sort(std::span(synapses).subspan(starts.back()), {},
                             [](const Synapse& each) { return std::pair(each.delay, each.target); });
    starts.push_back(synapses.size());
  }
  return synapses;
}

void ProjectionChanges::deliver(Step taken_in, NeuronRange slots, CellState& state) const {
  for (const std::uint32_t projection : listed_) {
    for (const bool inhibitory : {false, true}) {
      state.for_each_inlet(model_.projections[projection].receptors, inhibitory, slots,
                           [&](NeuronRange some, std::span<const Inlet> inlets) {
                             deliver(projection, taken_in, some, inhibitory, inlets);
                           });
    }
  }
}

void ProjectionChanges::for_each_event(std::uint32_t projection, Step taken_in, NeuronRange slots,
                                       bool inhibitory, const auto& add) const {
  const Projection& spec = model_.projections[projection];
  const auto& [bundles, origins] = statics_.at(projection);
  const Changed& changed = changed_.at(projection);
  const NeuronRange sources = bundles.front()->sources;
  const std::uint32_t first_slot = bundles.front()->targets.first;
  slots = overlap(slots, bundles.front()->targets);
  const bool is_earlier = taken_in < changed.amendment.tick;
  // Before they were listed, the bundles had them.
  if (is_empty(slots) || (is_earlier && changed.earlier.empty())) return;
  const Synapse* const synapses = changed.weights.listed.value().data();
  const auto add_row = [&](NeuronId source, std::uint16_t delay) {
    const Synapse* const end = synapses + changed.starts[source + 1];
    const Synapse* next = std::ranges::lower_bound(
        synapses + changed.starts[source], end, std::pair(delay, slots.first - first_slot), {},
        [](const Synapse& each) { return std::pair(each.delay, each.target); });
    for (; next != end && next->delay == delay && first_slot + next->target < slots.last; ++next) {
      const float weight = is_earlier ? changed.earlier[next - synapses] : next->weight;
      if ((weight < 0) == inhibitory) add(first_slot + next->target, std::abs(weight));
    }
  };
  for (std::uint16_t delay = spec.min_delay; delay <= spec.max_delay; ++delay) {
    for (const InputChannels::Origin& origin : origins) {
      const std::vector<NeuronId>& fired = origin.history->at(taken_in - delay);
      auto spike = std::ranges::lower_bound(fired, sources.first);
      for (; spike != fired.end() && *spike < sources.last; ++spike) add_row(*spike - sources.first, delay);
    }
  }
}

void ProjectionChanges::deliver(std::uint32_t projection, Step taken_in, NeuronRange slots, bool inhibitory,
                                std::span<const Inlet> inlets) const {
  const auto add = [&](std::uint32_t slot, float size) {
    for (const auto [inputs, factor] : inlets) inputs[slot] += size * factor;
  };
  if (numerics_ < 4) return for_each_event(projection, taken_in, slots, inhibitory, add);
  // In single precision, a volley of equal weights would repeat one rounding error.
  thread_local std::vector<double> room;  // zero between uses
  room.resize(std::max<std::size_t>(room.size(), slots.size()));
  double* const sums = room.data();
  NeuronRange touched{slots.last, slots.first};
  for_each_event(projection, taken_in, slots, inhibitory, [&](std::uint32_t slot, float size) {
    sums[slot - slots.first] += size;
    touched = {std::min(touched.first, slot), std::max(touched.last, slot + 1)};
  });
  for (std::uint32_t slot = touched.first; slot < touched.last; ++slot) {
    if (const double sum = std::exchange(sums[slot - slots.first], 0); sum != 0)
      add(slot, static_cast<float>(sum));
  }
}

Bytes ProjectionChanges::save() const {
  std::map<std::uint32_t, Saved> saved;
  for (const auto& [projection, changed] : changed_) {
    saved[projection].amendment = changed.amendment;
    if (changed.amendment.largest_set) saved[projection].plastic_weights = learning_.set_weights(projection);
    if (changed.weights.listed) saved[projection].weights = weights_in(*changed.weights.listed);
  }
  return saved.empty() ? Bytes() : encode(saved);
}

Bytes ProjectionChanges::save_for(std::span<const std::optional<std::uint32_t>> origins) const {
  if (changed_.empty()) return {};
  auto saved = decode<std::map<std::uint32_t, Saved>>(save());
  std::map<std::uint32_t, Saved> renumbered;
  for (std::uint32_t index = 0; const std::optional<std::uint32_t> origin : origins) {
    if (origin && saved.contains(*origin)) renumbered[index] = std::move(saved[*origin]);
    ++index;
  }
  return renumbered.empty() ? Bytes() : encode(renumbered);
}

void ProjectionChanges::load(ByteView saved, Step step) {
  const auto restore = [&](std::uint32_t projection, const Saved& state) {
    const Amendment& amendment = state.amendment;
    if (!statics_.contains(projection))
      return learning_.restore(projection, amendment, state.plastic_weights);
    for (Bundle* bundle : statics_.at(projection).bundles)
      bundle->gain = amendment.tick ? std::optional(Gain{amendment.gain, amendment.gain}) : std::nullopt;
  };
  for (const auto& [projection, unused] : std::exchange(changed_, {})) restore(projection, {});
  listed_.clear();
  if (saved.empty()) return;
  for (const auto& [projection, state] : decode<std::map<std::uint32_t, Saved>>(saved)) {
    const Amendment& amendment = state.amendment;
    MYELIN_WELL_FORMED(projection < model_.projections.size() && amendment.tick >= 0 &&
                       amendment.tick < step);
    MYELIN_WELL_FORMED(limits::kAmplitude.hold(amendment.gain) &&
                       (!amendment.frozen || model_.projections[projection].learns()));
    if (state.weights || amendment.largest_set) claim_room_for_weights(projection);
    Changed& changed = changed_[projection] = {amendment, {amendment.gain}};
    restore(projection, state);
    if (!state.weights) continue;
    MYELIN_WELL_FORMED(statics_.contains(projection));
    std::vector<Synapse>& synapses = changed.weights.listed.emplace(list(projection));
    MYELIN_WELL_FORMED(synapses.size() == state.weights->size());
    for (std::size_t index = 0; const float weight : *state.weights) synapses[index++].weight = weight;
  }
}

}  // namespace myelin::engine
