#include "splitting/load_profile.h"

#include <set>

#include "engine/own/own_cells.h"
#include "engine/wiring/narrowing.h"
#include "model/wiring.h"

namespace myelin {
namespace {

using engine::SlotLayout;

// Work is counted in synaptic events. journal/modules-in-parts.md has the measurements.
constexpr double kSubrowWork = 10;
constexpr double kNarrowedSubrowWork = 17;  // more, in each part that has a run of it
constexpr double kSpikeWork = 32;  // to take it in and find its row, in each part that its projection reaches
constexpr double kShuffledWork = 1.2;  // for each event
constexpr double kLearningWork = 4;    // for each event, if its weight changes
constexpr double kSimpleCellWork = 1;
constexpr double kConductanceCellWork = 4;
constexpr double kAdaptiveCellWork = 8;
constexpr double kOperationWork = 0.1;  // for each node in the graph of an own cell's step

constexpr Tick kLongLoop = 8;  // its delays, there and back

constexpr NeuronId kEvenEdges = 64;
constexpr int kBisections = 40;

double work_of(const Population& population) {
  if (population.own) return kOperationWork * engine::step_of_population(population, 1).graph.nodes().size();
  const Cell cell = population.cell;
  if (cell == Cell::kEifCondExp) return kAdaptiveCellWork;
  return cell == Cell::kIfCondExp || cell == Cell::kIfCondAlpha ? kConductanceCellWork : kSimpleCellWork;
}

NeuronId neuron_at(const ModuleSpec& module, const SlotLayout& layout, std::uint32_t slot) {
  const std::size_t population = layout.population_at(slot);
  return module.populations[population].neurons.first + (slot - layout.slots_of_population(population).first);
}

// Strips end at the edges of bands and of groups, so cuts there are free. Others suit a module of few bands.
std::set<NeuronId> possible_cuts(const Model& model, ModuleId module, const SlotLayout& layout) {
  const ModuleSpec& spec = model.modules[module];
  std::set<NeuronId> cuts{spec.size()};
  for (const auto [first, last] : spec.populations | std::views::transform(&Population::neurons)) {
    for (NeuronId edge = 0; edge < kEvenEdges; ++edge)
      cuts.insert(first + (last - first) * edge / kEvenEdges);
  }
  for (std::uint32_t slot = 0; slot < layout.slots(); slot += layout.band_width() / engine::kLanes) {
    // Only a small population has strips within a band.
    const bool is_small =
        layout.slots_of_population(layout.population_at(slot)).size() <= 2 * engine::kWidestBand;
    if (is_small || slot % layout.band_width() == 0) cuts.insert(neuron_at(spec, layout, slot));
  }
  const std::vector<NeuronRange> uncut = inseparable_neurons(model, module);
  for (const NeuronRange whole : uncut) cuts.insert({whole.first, whole.last});
  for (const NeuronRange whole : uncut)
    cuts.erase(cuts.upper_bound(whole.first), cuts.lower_bound(whole.last));
  return cuts;
}

}  // namespace

LoadProfile::LoadProfile(const Model& model, ModuleId module, std::span<const float> events) {
  const ModuleSpec& spec = model.modules[module];
  const SlotLayout layout(spec, {});  // with no neurons of its own, so that no synapse is drawn
  for (const NeuronId neuron : possible_cuts(model, module, layout)) edges_.push_back({neuron});
  Serial serial;
  for (std::uint32_t index = 0; index < model.projections.size(); ++index) {
    const Projection& projection = model.projections[index];
    if (projection.to.module != module) continue;
    if (projection.from.module == module) add_crossings(projection, projection.min_delay / spec.steps);
    const double events_a_tick = events[index] / 1000.0 * (projection.learns() ? kLearningWork : 1);
    const std::vector<engine::Bundle> bundles = engine::build_bundles(model, index, layout, serial);
    for (const engine::Bundle& bundle : bundles) {
      const double rows = events_a_tick / projection.synapses() * bundle.rows();
      for (std::uint32_t strip = 0; strip < bundle.strips; ++strip) {
        const NeuronRange slots = bundle.slots_of_strip(strip);
        const NeuronRange targets{neuron_at(spec, layout, slots.first),
                                  neuron_at(spec, layout, slots.last - 1) + 1};
        const double sums = events_a_tick * slots.size() / bundle.targets.size() / bundles.size() *
                            (bundle.is_shuffled() ? kShuffledWork : 1);
        const double divisible = !projection.learns() && engine::can_be_narrowed(projection, bundle, layout)
                                     ? std::max(0.0, sums - rows * kNarrowedSubrowWork)
                                     : 0;
        // Most subrows of a very sparse projection are empty, and cost next to nothing.
        add_strip(targets, std::min(rows, sums) * kSubrowWork + sums - divisible);
        add_divisible(targets, divisible);
      }
    }
  }
  for (const Population& population : spec.populations) {
    const double work = population.neurons.size() * work_of(population) * spec.steps;
    is_source(population.cell) ? add_strip(population.neurons, work)
                               : add_divisible(population.neurons, work);
  }
  stored_ = edges_;
  for (std::size_t index = 0; index < model.projections.size(); ++index) {
    const Projection& projection = model.projections[index];
    if (projection.to.module != module || events[index] == 0) continue;
    const double spikes = events[index] / 1000.0 / projection.synapses() * projection.from.size();
    add_strip(engine::extent(projection.to), spikes * kSpikeWork);
  }
  add_up(stored_);
  add_up(edges_);
}

void LoadProfile::add_up(std::vector<Edge>& edges) {
  for (std::size_t edge = 1; edge < edges.size(); ++edge) {
    edges[edge].begun += edges[edge - 1].begun;
    edges[edge].ended += edges[edge - 1].ended;
  }
}

std::size_t LoadProfile::edge_from(NeuronId neuron) const {
  return std::ranges::lower_bound(edges_, neuron, {}, &Edge::neuron) - edges_.begin();
}

void LoadProfile::add_strip(NeuronRange targets, double work) {
  edges_[edge_from(targets.first + 1)].begun += work;
  edges_[edge_from(targets.last)].ended += work;
}

void LoadProfile::add_divisible(NeuronRange neurons, double work) {
  for (NeuronId first = neurons.first; first < neurons.last;) {
    const NeuronId last = std::min(edges_[edge_from(first + 1)].neuron, neurons.last);
    add_strip({first, last}, work * (last - first) / neurons.size());
    first = last;
  }
}

void LoadProfile::add_crossings(const Projection& inner, Tick delay) {
  const NeuronRange from = engine::extent(inner.from);
  const NeuronRange to = engine::extent(inner.to);
  for (auto& [neuron, begun, ended, onward, back] : edges_) {
    if (from.first < neuron && neuron < to.last) onward = std::min(onward, delay);
    if (to.first < neuron && neuron < from.last) back = std::min(back, delay);
  }
}

LoadProfile LoadProfile::without_loops() const {
  LoadProfile open = *this;
  for (std::vector<Edge>* edges : {&open.edges_, &open.stored_})
    std::erase_if(*edges, [](const Edge& edge) { return edge.onward + edge.back < kLongLoop; });
  return open;
}

double LoadProfile::share_of(const std::vector<Edge>& edges, NeuronRange part) const {
  return (edges[edge_from(part.last)].begun - edges[edge_from(part.first)].ended) / edges.back().begun;
}

// Each part but the last is as long as `most` allows, and leaves an edge for each of the others.
std::vector<NeuronRange> LoadProfile::cut_within(double most, std::size_t parts) const {
  std::vector<NeuronRange> cut;
  auto first = edges_.begin();
  for (std::ptrdiff_t left = parts - 1; left > 0; --left) {
    const auto fits = [&](const Edge& last) { return share({first->neuron, last.neuron}) <= most; };
    const auto last = std::partition_point(first + 2, edges_.end() - left, fits) - 1;
    cut.push_back({first->neuron, last->neuron});
    first = last;
  }
  cut.push_back({first->neuron, edges_.back().neuron});
  return cut;
}

std::vector<NeuronRange> LoadProfile::cut(std::size_t parts) const {
  parts = std::min(parts, edges_.size() - 1);
  double too_little = 0;
  double enough = 1;
  for (int round = 0; round < kBisections; ++round) {
    const double most = (too_little + enough) / 2;
    const auto fits = [&](NeuronRange part) { return share(part) <= most; };
    (std::ranges::all_of(cut_within(most, parts), fits) ? enough : too_little) = most;
  }
  return cut_within(enough, parts);
}

}  // namespace myelin
