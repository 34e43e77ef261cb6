// Lists a projection's synapses.
#include <cmath>

#include "engine/engine.h"
#include "engine/isa.h"
#include "engine/numerics.h"
#include "engine/synapse_reader.h"

namespace myelin {
namespace {

using namespace engine;

constexpr std::size_t kVisitedAtOnce = 65'536;

void append_synapses(const Bundle& bundle, NeuronId source, SynapseReader& reader,
                     std::vector<Synapse>& synapses) {
  const FloatMode mode;
  const float unit = std::ldexp(bundle.weights.inhibitory ? -1.0F : 1.0F, bundle.weights.exponent);
  reader.for_each_of(source, [&](NeuronId target, std::uint32_t weight, std::uint32_t later) {
    synapses.push_back({source, target, weight == 0 ? 0 : static_cast<float>(weight) * unit,
                        static_cast<std::uint8_t>(bundle.min_delay + later)});
  });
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
  std::vector<SynapseReader> readers(bundles.begin(), bundles.end());
  std::vector<Synapse> synapses;
  const NeuronId sources = spec.from.size();
  for (NeuronId source = 0; source < sources; ++source) {
    for (std::size_t index = 0; index < bundles.size(); ++index)
      append_synapses(bundles[index], source, readers[index], synapses);
    if (synapses.size() < (source + 1 < sources ? kVisitedAtOnce : 1)) continue;
    visit(synapses);
    synapses.clear();
  }
}

}  // namespace myelin
