#include "engine/plasticity/visit_plan.h"

namespace myelin::engine {

void VisitPlan::make(Tick of, const Visits& visits, const PlasticSynapses& synapses) {
  tick = of;
  rows.clear();
  visits.list(of, true, rows);
  spiking = rows.size();
  const auto is_irregular = [](const DueRow& due) {
    return due.stretch.repeats > 0 || due.stretch.overtaken_by > 0;
  };
  const auto regular = std::ranges::partition(rows, is_irregular);
  irregular = spiking - regular.size();
  // A kernel can then foresee which rows have no pairs to look for.
  std::ranges::partition(regular, [](const DueRow& due) { return due.stretch.from < due.stretch.to; });
  visits.list(of, false, rows);
  terms.rows.clear();
  for (const auto& [row, stretch] : rows) terms.rows.push_back({row, dither_seed(row, stretch.to)});

  // All strips at once, since a row's entries would leave the cache from one strip to the next.
  constexpr std::size_t kAtOnce = 128;
  const std::size_t strips = synapses.strips;
  places.resize((strips + 1) * rows.size());
  for (std::size_t first = 0; first < rows.size(); first += kAtOnce) {
    const std::span<const RowTerms> some =
        std::span(terms.rows).subspan(first, std::min(kAtOnce, rows.size() - first));
    Burst burst;
    for (const RowTerms& each : some) burst.add(&synapses.starts[each.row * strips], strips + 1);
    burst.fetch();
    for (std::size_t strip = 0; strip <= strips; ++strip) {
      std::ranges::transform(some, &places[strip * rows.size() + first],
                             [strips, starts = &synapses.starts[strip]](const RowTerms& each) {
                               return starts[each.row * strips];
                             });
    }
  }
}

}  // namespace myelin::engine
