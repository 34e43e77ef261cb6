#include "engine/module_engine.h"

#include <atomic>

#include "base/errors.h"
#include "engine/cell_kernels.h"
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

bool ascend_within(const std::vector<NeuronId>& neurons, const std::vector<NeuronRange>& ranges) {
  auto range = ranges.begin();
  NeuronId least = 0;
  for (const NeuronId neuron : neurons) {
    while (range != ranges.end() && neuron >= range->last) ++range;
    if (range == ranges.end() || neuron < std::max(least, range->first)) return false;
    least = neuron + 1;
  }
  return true;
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
      stimuli_(model, wiring.modules[module], model.part(module).module, layout_),
      readout_(model, wiring.modules[module], layout_, groups_),
      delivery_(model.module_of(module), layout_) {
  MYELIN_CHECK(tick_ >= 0);
  connect(model, wiring, module, options.lists, parallel);
  divide(options.threads);
}

void ModuleEngine::connect(const Model& model, const Wiring& wiring, ModuleId module,
                           const SynapseLists* lists, Parallel& parallel) {
  for (const LinkId link : wiring.modules[module].incoming) links_.push_back(&wiring.links[link]);
  histories_.resize(links_.size() + 1);
  for (const std::uint32_t projection : wiring.modules[module].projections) {
    std::vector<Delivery::Origin> origins;
    for (const Share& sources : shares_of(model, model.projections[projection].from)) {
      const std::size_t link = std::ranges::find(links_, sources.part, &Link::source) - links_.begin();
      if (sources.part == module) origins.push_back({&histories_.back(), 1});
      if (link < links_.size()) origins.push_back({&histories_[link], links_[link]->reach});
    }
    for (Bundle& bundle : build_bundles(model, projection, layout_, parallel, lists))
      delivery_.add(bundles_.emplace_back(std::move(bundle)), origins);
  }
  delivery_.plan_channels();
}

void ModuleEngine::divide(unsigned threads) {
  bands_.resize(layout_.bands());
  const NeuronRange own = layout_.own_bands();
  for (Band& band : std::span(bands_).subspan(own.first, own.size()))
    band.fired = Buffer<NeuronId>(layout_.band_width());
  for (const CellGroup& group : groups_) {
    for (std::uint32_t slot = group.slots.first; slot < group.slots.last;) {
      const std::uint32_t band = slot / layout_.band_width();
      const NeuronRange slots = overlap(group.slots, layout_.slots_of_bands(band, band + 1));
      bands_[band].segments.push_back({&group, slots, stimuli_.select(slots)});
      slot = slots.last;
    }
  }
  // No more tasks than it takes to make the longest as short as it can be.
  const std::uint32_t longest = (own.size() - 1) / std::max(threads, 1U) + 1;
  for (std::uint32_t first = own.first; first < own.last; first += longest) {
    const NeuronRange bands = {first, std::min(first + longest, own.last)};
    tasks_.push_back({delivery_.workspace(bands), Buffer<float>(layout_.band_width())});
  }
}

void ModuleEngine::take_in(const Intake& intake) {
  MYELIN_CHECK(intake.links.size() == links_.size());
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const LinkSpikes& spikes = intake.links[index];
    MYELIN_CHECK(spikes.sent == tick_ - links_[index]->reach);
    MYELIN_WELL_FORMED(spikes.sent >= first_tick_ || spikes.neurons.empty());
    MYELIN_CHECK(ascend_within(spikes.neurons, links_[index]->senders));
    histories_[index].put(spikes.sent, spikes.neurons);
  }
  stimuli_.hold(intake.samples);
}

void ModuleEngine::advance(std::uint32_t index, Task& task) {
  Band& band = bands_[index];
  band.events = delivery_.deliver(index, task.delivery, state_);
  NeuronId* fired = band.fired.data();
  for (const auto& [group, slots, stimuli] : band.segments) {
    const Tick taken_in = tick_ - lag_of(group->cell);
    if (taken_in >= first_tick_) stimuli_.add_noise(stimuli, taken_in, slots, state_);
    const Column currents =
        stimuli_.currents(stimuli, tick_, slots, group->terms[Term::kOffset], task.currents.data());
    fired = advance_cells(*group, slots, currents, state_, fired);
  }
  band.fired_count = fired - band.fired.data();
}

// A core can be half as fast as the next, or start late. So a task that is done takes over others' bands.
void ModuleEngine::run(std::size_t task) {
  const FloatMode mode;
  const std::size_t helped = delivery_.bands_stand_alone() ? tasks_.size() : 1;
  for (std::size_t step = 0; step < helped; ++step) {
    Task& owner = tasks_[(task + step) % tasks_.size()];
    const std::atomic_ref next(owner.next_band);
    while (next.load(std::memory_order_relaxed) < owner.delivery.bands.last) {
      const std::uint32_t band = next.fetch_add(1, std::memory_order_relaxed);
      if (band < owner.delivery.bands.last) advance(band, tasks_[task]);
    }
  }
}

void ModuleEngine::for_each_task(Parallel& parallel, const std::function<void(std::size_t)>& body) const {
  tasks_.size() == 1 ? body(0) : parallel.for_each(tasks_.size(), body);
}

void ModuleEngine::gather_spikes(std::vector<NeuronId>& fired) {
  const std::span<const NeuronId> of_sources = sources_.fire(tick_);
  std::vector<NeuronId>& of_cells = of_sources.empty() ? fired : cell_spikes_;
  of_cells.clear();
  for (const Band& band : bands_) {
    of_cells.insert(of_cells.end(), band.fired.data(), band.fired.data() + band.fired_count);
  }
  if (of_sources.empty()) return;
  fired.resize(of_cells.size() + of_sources.size());
  std::ranges::merge(of_cells, of_sources, fired.begin());
}

void ModuleEngine::step(const Intake& intake, TickOutput& output, Parallel& parallel) {
  const FloatMode mode;
  take_in(intake);
  delivery_.begin_tick(tick_);
  delivery_.locate_together(tasks_.size(), parallel);
  for (Task& task : tasks_) task.next_band = task.delivery.bands.first;
  for_each_task(parallel, [this](std::size_t task) { run(task); });
  gather_spikes(output.fired);
  output.synaptic_events = 0;
  for (const Band& band : bands_) output.synaptic_events += band.events;
  histories_.back().put(tick_, output.fired);
  readout_.read(state_, output);
  ++tick_;
}

}  // namespace engine
}  // namespace myelin
