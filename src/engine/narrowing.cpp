#include "engine/narrowing.h"

#include "engine/store_synapses.h"
#include "engine/synapse_reader.h"

namespace myelin::engine {

bool can_be_narrowed(const Projection& projection, const Bundle& bundle, const SlotLayout& layout) {
  return !projection.is_redrawn() && projection.to.ranges.size() == 1 && !bundle.is_queued() &&
         bundle.targets.size() <= layout.band_width() && bundle.weights.largest < 1U << kListedBits;
}

Bundle narrowed(const Bundle& bundle, NeuronRange own, Parallel& parallel) {
  Bundle narrow{.source_module = bundle.source_module,
                .sources = bundle.sources,
                .targets = own,
                .whole_targets = bundle.targets,
                .min_delay = bundle.min_delay,
                .rows_per_source = bundle.rows_per_source,
                .strip_bands = bundle.strip_bands,
                .strip_width = bundle.strip_width,
                .degree = bundle.degree * own.size() / bundle.targets.size(),
                .weights = bundle.weights};
  narrow.lay_strips();
  if (narrow.weights.are_drawn()) narrow.weights.kind = Weights::Kind::kListed;
  const auto for_each_own = [&, first = own.first - bundle.targets.first](std::uint32_t source,
                                                                          const auto& visit) {
    SynapseReader(bundle).for_each_of(source,
                                      [&](std::uint32_t target, std::uint32_t weight, std::uint32_t row) {
                                        if (target - first < own.size()) visit(target - first, weight, row);
                                      });
  };
  const auto degree_of = [&](std::uint32_t source) {
    std::uint32_t degree = 0;
    for_each_own(source, [&](auto...) { ++degree; });
    return Degree{degree, degree};
  };
  store_by_source(narrow, bundle.degree * bundle.sources.size(), parallel, degree_of,
                  [&](std::uint32_t source, NewSynapses& synapses) {
                    std::size_t index = 0;
                    for_each_own(source, [&](std::uint32_t target, std::uint32_t weight, std::uint32_t row) {
                      if (!synapses.listed.empty()) synapses.listed[index] = weight;
                      synapses.target[index] = target;
                      synapses.row[index++] = row;
                    });
                  });
  return narrow;
}

}  // namespace myelin::engine
