#include "engine/module_engine.h"

#include <bit>

#include "base/errors.h"
#include "engine/carried_state.h"
#include "engine/isa.h"
#include "engine/numerics.h"
#include "engine/own/own_cells.h"

namespace myelin {

std::unique_ptr<Engine> Engine::build(const Model& model, const Wiring& wiring, ModuleId module,
                                      const EngineOptions& options, Parallel& parallel) {
  engine::apply_instruction_set_limit();
  const engine::FloatMode mode;
  if (model.carried) return engine::build_dormant(model, wiring, module, options, parallel);
  return std::make_unique<engine::ModuleEngine>(model, wiring, module, options, parallel);
}

namespace engine {
namespace {

// With two or three for each thread, a slow one leaves work for the others. More cost a few percent each
// time they double.
unsigned slices_for(const EngineOptions& options) {
  const auto wanted = static_cast<unsigned>(options.threads * std::min(3 * options.share, 2.0));
  return options.threads <= 1 ? 1 : std::bit_ceil(std::max(2U, wanted));
}

// Threads that meet after every round wait for the longest slice. Banded bundles cost no more in short ones.
std::vector<NeuronRange> cut_into_slices(const Model& model, const ModuleWiring& wiring,
                                         const SlotLayout& layout, const EngineOptions& options) {
  const auto is_banded = [&](std::uint32_t index) {
    return model.projections[index].is_redrawn() && !model.projections[index].plasticity;
  };
  const bool by_band =
      layout.module().steps > 1 && options.threads > 1 && std::ranges::all_of(wiring.projections, is_banded);
  return layout.cut(by_band ? layout.bands() : slices_for(options));
}

std::vector<CellGroup> build_groups(const Model& model, ModuleId module, const SlotLayout& layout,
                                    CellState& state, std::uint32_t numerics) {
  std::vector<CellGroup> groups(model.modules[module].populations.size());
  for (std::uint32_t index = 0; index < groups.size(); ++index) {
    const NeuronRange slots = layout.own_among(layout.slots_of_population(index));
    if (!is_empty(slots)) groups[index] = build_cells(model, module, index, layout, state, numerics);
  }
  return groups;
}

}  // namespace

ModuleEngine::ModuleEngine(const Model& model, const Wiring& wiring, ModuleId module,
                           const EngineOptions& options, Parallel& parallel)
    : model_(model),
      wiring_(wiring.modules[module]),
      tick_(options.first_tick),
      opened_(options.first_tick),
      first_tick_(options.first_tick),
      numerics_(options.numerics),
      threads_(std::max(options.threads, 1U)),
      steps_(model.module_of(module).steps),
      layout_(model.module_of(module), model.part(module).neurons),
      slots_of_slices_(cut_into_slices(model, wiring.modules[module], layout_, options)),
      state_(model.module_of(module), layout_, is_settable(model, model.part(module).module), numerics_),
      groups_(build_groups(model, model.part(module).module, layout_, state_, numerics_)),
      sources_(model, model.part(module)),
      no_intake_{.samples = std::vector<std::vector<float>>(wiring.modules[module].sensors.size())},
      source_sensors_(model, wiring.modules[module], model.part(module), sources_),
      projection_changes_(model, layout_, learning_, options),
      interventions_(model, wiring.modules[module], model.part(module),
                     {groups_, state_, sources_, projection_changes_}, numerics_),
      stimuli_(model, wiring.modules[module], model.part(module).module, layout_, numerics_),
      fresh_input_(FreshInput::of(model, model.part(module), stimuli_)),
      readout_(model, wiring.modules[module], layout_, groups_, fresh_input_.get()),
      delivery_(connect(model, wiring, module, options, parallel), layout_, slots_of_slices_,
                std::max(slices_for(options) / 2, 1U)),
      band_digests_(layout_.bands()) {
  MYELIN_CHECK(tick_ >= 0 && tick_ <= limits::kTick / steps_ && knows_numerics(numerics_));
  lay_slices(wiring, module, slices_for(options));
  for (const CellGroup& group : groups_) {
    if (group.own) group.own->fails_unless_finite = options.fails_unless_finite;
  }
  if (model.takes_resets()) keep_beginning();
}

InputChannels ModuleEngine::connect(const Model& model, const Wiring& wiring, ModuleId module,
                                    const EngineOptions& options, Parallel& parallel) {
  InputChannels channels(model.module_of(module), layout_, threads_);
  for (const LinkId link : wiring.modules[module].incoming) links_.push_back(&wiring.links[link]);
  if (steps_ > 1) {
    for (const NeuronRange slots : slots_of_slices_) slice_inputs_.emplace_back(layout_.owning(slots));
  }
  histories_.resize(links_.size() + 1);
  const std::vector<std::uint32_t>& projections = wiring.modules[module].projections;
  auto built = build_bundles(model, projections, layout_, parallel, options.lists, numerics_);
  const auto origins_of = [this, &model, module](const Group& group) {
    std::vector<InputChannels::Origin> origins;
    for (const Share& sources : shares_of(model, group)) {
      const std::size_t link = std::ranges::find(links_, sources.part, &Link::source) - links_.begin();
      if (sources.part == module) origins.push_back({&histories_.back(), 1});
      // A link brings a whole tick at once, whose last step is the nearest.
      if (link < links_.size())
        origins.push_back({&histories_[link], (links_[link]->reach - 1) * steps_ + 1});
    }
    for (InputChannels::Origin& origin : origins) {
      if (group.scattered) origin.history = &origin.history->among(group);
    }
    return origins;
  };
  for (std::size_t index = 0; const std::uint32_t projection : projections) {
    if (model.projections[projection].plasticity) {
      learning_.add({model,
                     wiring.modules[module],
                     layout_,
                     first_tick_ * steps_,
                     numerics_,
                     {&histories_.back(), 1},
                     origins_of,
                     options.threads * std::min(2 * options.share, 1.0),
                     options.fails_unless_finite},
                    projection, std::exchange(built[index++], {}), learnt_, parallel);
      continue;
    }
    const std::vector<InputChannels::Origin> origins = origins_of(model.projections[projection].from);
    for (Bundle& bundle : built[index++]) {
      const Bundle& added = bundles_.emplace_back(std::move(bundle));
      if (steps_ == 1) channels.add(added, origins);
      for (SliceInput& input : slice_inputs_) input.add(added, origins);
      const NeuronRange targets = layout_.own_among(added.targets);
      const auto is_own = [&](InputChannels::Origin origin) {
        return &origin.history->whole() == &histories_.back();
      };
      if (!is_empty(targets) && std::ranges::any_of(origins, is_own))
        longest_round_ = std::min(longest_round_, added.min_delay + (channels.has_lag(targets, 0) ? 0 : 1));
      projection_changes_.add(projection, bundles_.back(), origins);
      if (fresh_input_) fresh_input_->add(bundles_.back(), origins);
    }
  }
  channels.plan_channels();
  for (SliceInput& input : slice_inputs_) input.plan_channels();
  if (fresh_input_ || !learning_.empty()) longest_round_ = 1;
  hears_own_last_tick_ = channels.hears_last_step(histories_.back());
  if (fresh_input_) fresh_input_->plan_channels();
  return channels;
}

void ModuleEngine::lay_slices(const Wiring& wiring, ModuleId module, unsigned wanted) {
  const auto crosses_a_link = [&](NeuronRange neurons) {
    return std::ranges::any_of(wiring.modules[module].outgoing, [&](LinkId link) {
      return std::ranges::any_of(wiring.links[link].senders,
                                 [&](NeuronRange senders) { return !is_empty(overlap(senders, neurons)); });
    });
  };
  auto group = groups_.begin();
  for (const NeuronRange own : slots_of_slices_) {
    Slice& slice = slices_.emplace_back(own);
    if (steps_ > 1) slice.input = &slice_inputs_[slices_.size() - 1];
    for (std::uint32_t slot = own.first; slot < own.last; slot = slice.segments.back().slots.last) {
      while (group->slots.last <= slot) ++group;
      const NeuronRange slots = overlap(group->slots, layout_.rest_of_band(slot));
      slice.segments.push_back({&*group, slots, stimuli_.select(slots)});
      const NeuronId first = group->first_neuron + (slot - group->slots.first);
      slice.sends |= crosses_a_link({first, first + slots.size()});
    }
  }
  // A source costs a fraction of a cell.
  const std::span<const Sources::Piece> pieces = sources_.pieces();
  const std::size_t count = std::min<std::size_t>(wanted, (pieces.size() + 7) / 8);
  for (std::size_t index = 0; index < count; ++index) {
    Slice& slice = slices_.emplace_back();
    slice.sources = pieces.first(pieces.size() * (index + 1) / count).subspan(pieces.size() * index / count);
    slice.sends = std::ranges::any_of(slice.sources, crosses_a_link, &Sources::Piece::neurons);
  }
}

}  // namespace engine
}  // namespace myelin
