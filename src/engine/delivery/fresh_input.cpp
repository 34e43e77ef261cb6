#include "engine/delivery/fresh_input.h"

namespace myelin::engine {
namespace {

ModuleSpec with_delta_cells(const ModuleSpec& module) {
  ModuleSpec changed;
  changed.steps = module.steps;  // which the bands depend on
  for (const Population& population : module.populations) {
    const Cell at_once = population.own ? Cell::kOwnAtOnce : Cell::kIfCurrDelta;
    changed.populations.push_back({.neurons = population.neurons,
                                   .cell = is_source(population.cell) ? population.cell : at_once,
                                   .params = population.params,
                                   .own = population.own});
  }
  return changed;
}

}  // namespace

std::unique_ptr<FreshInput> FreshInput::of(const Model& model, const Part& part, const Stimuli& stimuli) {
  std::vector<NeuronRange> probed;
  for (const NeuronRange range : probed_at_once(model, part.module)) {
    if (!is_empty(overlap(range, part.neurons))) probed.push_back(overlap(range, part.neurons));
  }
  return probed.empty() ? nullptr : std::make_unique<FreshInput>(model.modules[part.module], probed, stimuli);
}

FreshInput::FreshInput(const ModuleSpec& module, const std::vector<NeuronRange>& probed,
                       const Stimuli& stimuli)
    : at_once_(with_delta_cells(module)),
      layout_(at_once_, hull(probed.front(), probed.back())),
      stimuli_(stimuli),
      selection_(stimuli.select(layout_.own_slots())),
      input_(layout_),
      sums_(at_once_, layout_) {
  for (const NeuronRange range : probed) probed_slots_.push_back(layout_.slots_of({.ranges = {range}}));
}

void FreshInput::add(const Bundle& bundle, std::span<const InputChannels::Origin> origins) {
  const auto is_reached = [&](NeuronRange slots) { return !is_empty(overlap(slots, bundle.targets)); };
  // Without origins it only shapes the channels, which must not depend on the part.
  input_.add(bundle, std::ranges::any_of(probed_slots_, is_reached) ? origins : origins.first(0));
}

void FreshInput::sum(Step step) {
  workspace_.space.begin();
  Upcoming nothing(nullptr, 0, 0, 0);
  for (std::uint32_t band = layout_.own_bands().first; band < layout_.own_bands().last; ++band) {
    const NeuronRange slots = layout_.own_among(layout_.slots_of_bands(band, band + 1));
    if (is_empty(slots)) continue;
    for (const bool inhibitory : {false, true})
      std::fill_n(sums_.input(inhibitory) + slots.first, slots.size(), 0);
    for (std::size_t receptor = 0; receptor < sums_.receptors(); ++receptor)
      std::fill_n(sums_.arrivals(receptor) + slots.first, slots.size(), 0);
    input_.admit(slots, step, 1);
    input_.deliver(slots, step, workspace_, nothing, sums_);
  }
  stimuli_.add_noise(selection_, step, layout_.own_slots(), sums_);
}

}  // namespace myelin::engine
