// Lists a projection's synapses through the same tables and kernels that deliver its spikes.
#include <cmath>

#include "engine/engine.h"
#include "engine/isa.h"
#include "engine/numerics.h"
#include "engine/synapse_kernels.h"

namespace myelin {
namespace {

using namespace engine;

constexpr std::size_t kVisitedAtOnce = 65'536;

// `queues` holds an empty one for each wait.
void append_synapses(const Bundle& bundle, NeuronId source, std::vector<Event>* queues,
                     std::vector<Synapse>& synapses) {
  const FloatMode mode;
  std::vector<std::uint64_t> sizes(LocatedRows::words(bundle));
  std::vector<std::uint64_t> places(bundle.is_stored() ? sizes.size() : 0);
  const float unit = std::ldexp(bundle.weights.inhibitory ? -1.0F : 1.0F, bundle.weights.exponent);
  for (std::uint32_t subrow = 0; subrow < bundle.subrows_per_source(); ++subrow) {
    const std::uint32_t strip = subrow % bundle.strips;
    const std::uint32_t row = source * bundle.rows_per_source + subrow / bundle.strips;
    const LocatedRows located(bundle, {&row, 1}, sizes.data(), places.data());
    if (strip == 0) located.gather({0, 1});
    if (bundle.subrows.size(row, strip) == 0) continue;
    queue_subrows({bundle, strip, {&row, 1}, located.subrows(strip)}, queues, 0);
    const NeuronId first = bundle.slots_of_strip(strip).first - bundle.targets.first;
    for (std::uint32_t wait = 0; wait < bundle.waits; ++wait) {
      const auto delay = static_cast<std::uint8_t>(bundle.min_delay + subrow / bundle.strips + wait);
      for (const auto [target, weight] : queues[wait]) {
        synapses.push_back(
            {source, first + target, weight == 0 ? 0 : static_cast<float>(weight) * unit, delay});
      }
      queues[wait].clear();
    }
  }
}

}  // namespace

void for_each_synapse(const Model& model, std::uint32_t projection,
                      const std::function<void(std::span<const Synapse>)>& visit) {
  apply_instruction_set_limit();
  const Projection& spec = model.projections.at(projection);
  const std::vector<Bundle> bundles = [&] {
    const FloatMode mode;
    Serial serial;
    return build_bundles(model, projection, SlotLayout(model.modules[spec.to.module]), serial);
  }();
  std::vector<std::vector<Event>> queues(kMaxDelay);
  std::vector<Synapse> synapses;
  const NeuronId sources = spec.from.size();
  for (NeuronId source = 0; source < sources; ++source) {
    for (const Bundle& bundle : bundles) append_synapses(bundle, source, queues.data(), synapses);
    if (synapses.size() < (source + 1 < sources ? kVisitedAtOnce : 1)) continue;
    visit(synapses);
    synapses.clear();
  }
}

}  // namespace myelin
