// Reads a bundle's synapses back, through the same tables and kernels that deliver its spikes.
#pragma once

#include "engine/synapse_kernels.h"

namespace myelin::engine {

// For one thread, in the engine's FloatMode.
class SynapseReader {
 public:
  explicit SynapseReader(const Bundle& bundle)
      : bundle_(bundle),
        sizes_(LocatedRows::words(bundle)),
        places_(bundle.is_stored() ? sizes_.size() : 0),
        queues_(bundle.waits) {}

  // Calls visit(target within the group, weight in the bundle's unit, ticks after the least delay).
  template <class Visit>
  void for_each_of(NeuronId source, const Visit& visit) {
    for (std::uint32_t subrow = 0; subrow < bundle_.subrows_per_source(); ++subrow) {
      const std::uint32_t strip = subrow % bundle_.strips;
      const std::uint32_t row = source * bundle_.rows_per_source + subrow / bundle_.strips;
      const LocatedRows located(bundle_, {&row, 1}, sizes_.data(), places_.data());
      if (strip == 0) located.gather({0, 1});
      if (bundle_.subrows.size(row, strip) == 0) continue;
      queue_subrows({bundle_, strip, {&row, 1}, located.subrows(strip)}, queues_.data(), 0);
      const NeuronId first = bundle_.slots_of_strip(strip).first - bundle_.targets.first;
      for (std::uint32_t wait = 0; wait < bundle_.waits; ++wait) {
        for (const auto [target, weight] : queues_[wait])
          visit(first + target, weight, subrow / bundle_.strips + wait);
        queues_[wait].clear();
      }
    }
  }

 private:
  const Bundle& bundle_;
  std::vector<std::uint64_t> sizes_;
  std::vector<std::uint64_t> places_;
  std::vector<std::vector<Event>> queues_;  // by wait
};

}  // namespace myelin::engine
