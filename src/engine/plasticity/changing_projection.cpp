#include "engine/plasticity/changing_projection.h"

namespace myelin::engine {
namespace {

Plasticity in_steps(Plasticity plasticity, std::uint32_t steps) {
  using P = Plasticity;
  for (const auto time : {&P::tau_plus, &P::tau_minus, &P::tau_c, &P::tau_n, &P::onset, &P::peak, &P::tau_rec,
                          &P::tau_facil, &P::tau_psc})
    plasticity.*time *= steps;
  return plasticity;
}

}  // namespace

ChangingProjection::ChangingProjection(const TargetPart& part, std::uint32_t index, PlasticSynapses synapses)
    : index_(index),
      spec_(in_steps(part.model.projections[index].plasticity.value(), part.layout.module().steps)),
      synapses_(std::move(synapses)) {
  const Group own = part.own_targets(part.model.projections[index]);
  needs_preview_ = feels_input_at_once(part.model, own);
  // Of the whole projection, so that its events are counted in the same tick however it is split. A run
  // of numerics 1 must go on counting as it began.
  const Group& counted = part.numerics == 1 ? own : part.model.projections[index].to;
  has_late_targets_ = std::ranges::any_of(counted.ranges, [&](NeuronRange range) {
    return responds_next_tick(population_of(part.model.modules[own.module], range.first).cell);
  });
}

double ChangingProjection::subrow_size(std::uint32_t strip) const {
  const Bundle& shape = synapses_.shape;
  return shape.degree / shape.rows_per_source * synapses_.slots_of_strip(strip).size() / shape.targets.size();
}

}  // namespace myelin::engine
