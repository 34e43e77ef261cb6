#include "engine/module_engine.h"

#include "base/errors.h"
#include "engine/isa.h"
#include "engine/numerics.h"

namespace myelin {

std::unique_ptr<Engine> Engine::build(const Model& model, const Wiring& wiring, ModuleId module,
                                      const EngineOptions& options, Parallel& parallel) {
  engine::apply_instruction_set_limit();
  const engine::FloatMode mode;
  return std::make_unique<engine::ModuleEngine>(model, wiring, module, options, parallel);
}

namespace engine {
namespace {

std::vector<CellGroup> build_groups(const Model& model, ModuleId module, const SlotLayout& layout,
                                    CellState& state) {
  std::vector<CellGroup> groups(model.modules[module].populations.size());
  for (std::uint32_t index = 0; index < groups.size(); ++index) {
    const NeuronRange slots = layout.own_among(layout.slots_of_population(index));
    if (!is_empty(slots)) groups[index] = build_cells(model, module, index, layout, state);
  }
  return groups;
}

}  // namespace

ModuleEngine::ModuleEngine(const Model& model, const Wiring& wiring, ModuleId module,
                           const EngineOptions& options, Parallel& parallel)
    : tick_(options.first_tick),
      first_tick_(options.first_tick),
      layout_(model.module_of(module), model.part(module).neurons),
      state_(model.module_of(module), layout_),
      groups_(build_groups(model, model.part(module).module, layout_, state_)),
      sources_(model, model.part(module)),
      samples_(wiring.modules[module].sensors.size()),
      source_sensors_(model, wiring.modules[module], model.part(module), sources_),
      interventions_(model, wiring.modules[module], model.part(module), {groups_, state_, sources_}),
      stimuli_(model, wiring.modules[module], model.part(module).module, layout_),
      fresh_input_(FreshInput::of(model, model.part(module), stimuli_)),
      readout_(model, wiring.modules[module], layout_, groups_, fresh_input_.get()),
      delivery_(connect(model, wiring, module, options, parallel), layout_),
      bands_(layout_.bands()),
      source_claims_(sources_.pieces().size()),
      seats_(std::max(options.threads, 1U)) {
  MYELIN_CHECK(tick_ >= 0);
  divide(options.threads);
}

InputChannels ModuleEngine::connect(const Model& model, const Wiring& wiring, ModuleId module,
                                    const EngineOptions& options, Parallel& parallel) {
  InputChannels channels(model.module_of(module), layout_, std::max(options.threads, 1U));
  for (const LinkId link : wiring.modules[module].incoming) links_.push_back(&wiring.links[link]);
  histories_.resize(links_.size() + 1);
  const std::vector<std::uint32_t>& projections = wiring.modules[module].projections;
  auto built = build_bundles(model, projections, layout_, parallel, options.lists);
  for (std::size_t index = 0; const std::uint32_t projection : projections) {
    std::vector<InputChannels::Origin> origins;
    for (const Share& sources : shares_of(model, model.projections[projection].from)) {
      const std::size_t link = std::ranges::find(links_, sources.part, &Link::source) - links_.begin();
      if (sources.part == module) origins.push_back({&histories_.back(), 1});
      if (link < links_.size()) origins.push_back({&histories_[link], links_[link]->reach});
    }
    for (Bundle& bundle : built[index++]) {
      channels.add(bundles_.emplace_back(std::move(bundle)), origins);
      if (fresh_input_) fresh_input_->add(bundles_.back(), origins);
    }
  }
  channels.plan_channels();
  if (fresh_input_) fresh_input_->plan_channels();
  return channels;
}

void ModuleEngine::divide(unsigned threads) {
  for (std::uint32_t band = 0; band < bands_.size(); ++band) {
    bands_[band].slots = layout_.own_among(layout_.slots_of_bands(band, band + 1));
  }
  for (const CellGroup& group : groups_) {
    for (std::uint32_t slot = group.slots.first; slot < group.slots.last;) {
      const std::uint32_t band = slot / layout_.band_width();
      const NeuronRange slots = overlap(group.slots, layout_.slots_of_bands(band, band + 1));
      bands_[band].segments.push_back({&group, slots, stimuli_.select(slots)});
      bands_[band].takes_substeps |= group.terms[Term::kReversalE].values != nullptr;
      slot = slots.last;
    }
  }
  const std::uint32_t width = layout_.band_width();
  const std::uint32_t most_fired = std::max(width, source_claims_.empty() ? 0 : Sources::kLargestPiece);
  while (workers_.size() < std::max(threads, 1U)) {
    workers_.push_back({{SumSpace(width)}, Buffer<float>(width), Buffer<NeuronId>(most_fired)});
  }
}

unsigned ModuleEngine::width_of(const Parallel& parallel) const {
  return std::clamp<std::size_t>(parallel.width(), 1, workers_.size());
}

}  // namespace engine
}  // namespace myelin
