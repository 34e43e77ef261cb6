#include "engine/wiring/synapse_lister.h"

#include <cmath>

#include "engine/isa.h"
#include "engine/numerics.h"
#include "engine/wiring/taps.h"

namespace myelin {
namespace engine {

std::span<const Synapse> SynapseLister::of(std::span<const Bundle> bundles, NeuronId source) {
  const FloatMode mode;
  synapses_.clear();
  for (const Bundle& bundle : bundles) append(bundle, source);
  return synapses_;
}

void SynapseLister::append(const Bundle& bundle, NeuronId source) {
  if (bundle.taps) return append_convolved(bundle, source, synapses_);
  if (queues_.size() < bundle.waits) queues_.resize(bundle.waits);
  std::vector<std::uint64_t> sizes(LocatedRows::words(bundle));
  std::vector<std::uint64_t> places(bundle.is_stored() ? sizes.size() : 0);
  const float unit = std::ldexp(bundle.weights.inhibitory ? -1.0F : 1.0F, bundle.weights.exponent);
  for (std::uint32_t subrow = 0; subrow < bundle.subrows_per_source(); ++subrow) {
    const std::uint32_t strip = subrow % bundle.strips;
    const std::uint32_t row = source * bundle.rows_per_source + subrow / bundle.strips;
    const LocatedRows located(bundle, {&row, 1}, sizes.data(), places.data());
    if (bundle.is_banded()) {
      sizes[0] = bundle.subrows.size(source, strip * bundle.rows_per_source + subrow / bundle.strips);
    } else if (strip == 0) {
      located.gather({0, 1});
    }
    const LocatedSubrows found = located.subrows(bundle.is_banded() ? 0 : strip);
    if (found.reader.size(*found.sizes) == 0) continue;
    queue_subrows({bundle, strip, {&row, 1}, found}, queues_.data(), 0);
    const NeuronId first = bundle.slots_of_strip(strip).first - bundle.targets.first;
    const std::uint32_t width = bundle.slots_of_strip(strip).size();
    for (std::uint32_t wait = 0; wait < bundle.waits; ++wait) {
      for (const auto [place, weight] : queues_[wait]) {
        const std::uint32_t later = bundle.converges ? place / width : wait;
        const std::uint32_t target = bundle.converges ? place % width : place;
        const auto delay = static_cast<std::uint16_t>(bundle.min_delay + subrow / bundle.strips + later);
        synapses_.push_back(
            {source, first + target, weight == 0 ? 0 : static_cast<float>(weight) * unit, delay});
      }
      queues_[wait].clear();
    }
  }
}

void count_within(const Members& targets, std::span<Synapse> synapses) {
  for (Synapse& synapse : synapses) synapse.target = targets.index_at(synapse.target);
}

void visit_in_batches(NeuronRange sources, const std::function<void(std::span<const Synapse>)>& visit,
                      const std::function<void(NeuronId, std::vector<Synapse>&)>& append) {
  constexpr std::size_t kVisitedAtOnce = 65'536;
  std::vector<Synapse> synapses;
  for (NeuronId source = sources.first; source < sources.last; ++source) {
    append(source, synapses);
    if (synapses.size() < (source + 1 < sources.last ? kVisitedAtOnce : 1)) continue;
    visit(synapses);
    synapses.clear();
  }
}

}  // namespace engine

void for_each_synapse(const Model& model, std::uint32_t projection,
                      const std::function<void(std::span<const Synapse>)>& visit, std::uint32_t numerics) {
  using namespace engine;
  apply_instruction_set_limit();
  const Projection& spec = model.projections.at(projection);
  const std::vector<Bundle> bundles = [&] {
    const FloatMode mode;
    Serial serial;
    return build_bundles(model, projection, SlotLayout(model.modules[spec.to.module]), serial, nullptr,
                         numerics);
  }();
  SynapseLister lister;
  const Members targets(spec.to);
  visit_in_batches({0, spec.from.size()}, visit, [&](NeuronId source, std::vector<Synapse>& synapses) {
    const std::span<const Synapse> more = lister.of(bundles, source);
    const auto first = synapses.insert(synapses.end(), more.begin(), more.end());
    if (spec.to.scattered) count_within(targets, {first, synapses.end()});
    if (more.empty() || !bundles.front().is_shuffled()) return;
    std::ranges::sort(first, synapses.end(), {},
                      [](const Synapse& each) { return std::uint64_t{each.delay} << 32U | each.target; });
  });
}

}  // namespace myelin
