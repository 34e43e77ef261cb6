#pragma once

#include "engine/plasticity/visits.h"

namespace myelin::engine {

// The visits of one tick, laid out for the passes that make them. It needs nothing of the targets' spikes, so
// it can be made a tick before they learn, beside other work.
struct VisitPlan {
  void make(Tick of, const Visits& visits, const PlasticSynapses& synapses);
  // Of the rows' subrows. Those of the next strip, or of one past the last, are where they end.
  const std::uint32_t* places_in(std::uint32_t strip) const { return &places[strip * rows.size()]; }

  std::optional<Tick> tick;
  std::vector<DueRow> rows;  // those with spikes first, and of them those that no kernel can take
  std::uint32_t irregular = 0;
  std::uint32_t spiking = 0;
  BulkTerms terms;
  std::vector<std::uint32_t> places;
};

}  // namespace myelin::engine
