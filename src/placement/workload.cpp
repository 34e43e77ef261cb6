#include "placement/workload.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace myelin {
namespace {

// Nanoseconds of one Zen 3 core with AVX2, fitted to `benchmarks/one_machine.py models`.
constexpr double kTickNs = 5000;
constexpr double kPopulationNs = 200;  // kTickNs covers the usual few
constexpr double kLinkTickNs = 200;
constexpr double kEventNs = 0.55;
constexpr double kStoredEventNs = 1.3;
constexpr double kSubrowNs = 5;
constexpr double kPoissonDrawNs = 0.7;
constexpr std::array<double, 7> kUpdateNs = {0.35, 0.35, 3.6, 18, 0.8, 0.5, 0.1};  // by Cell

constexpr double kNeuronBytes = 30;
constexpr double kDrawnParameterBytes = 12;  // for each neuron
constexpr double kPopulationBytes = 8000;
constexpr double kProjectionBytes = 2000;
constexpr double kListRowBytes = 8;  // while its module is built
constexpr double kSpikeListBytes = 24;

bool is_stored(Rule rule) { return rule != Rule::kFixedOutdegree && rule != Rule::kFixedTotal; }

// The engine looks up a source's synapses by delay and by strip of targets, and widens the strips of a
// sparse projection. Each such subrow costs time and a table entry, even if it is empty. Where most would
// be, it queues the synapses instead, and all delays share a subrow.
double subrows_per_source(const Projection& projection) {
  constexpr double kNarrowestStrip = 12'000;
  constexpr double kWidestStrip = 50'000;
  constexpr double kLeastSubrow = 15;
  constexpr double kLeastUnqueuedSubrow = 1.5;
  constexpr double kMostQueuedDegree = 256;
  const double delays = projection.max_delay - projection.min_delay + 1;
  const double degree = projection.synapses() / projection.from.size();
  const double targets = projection.to.size();
  const double widest = is_stored(projection.rule) ? 65'536 : 262'144;  // before it gives up
  const bool queued =
      degree <= kMostQueuedDegree && degree / delays * std::min(1.0, widest / targets) < kLeastUnqueuedSubrow;
  const double rows = queued ? 1 : delays;
  return rows * std::ceil(std::clamp(degree / rows / kLeastSubrow, targets / kWidestStrip,
                                     targets / kNarrowestStrip));
}

// At the peak, which is while it is built.
double projection_bytes(const Projection& projection) {
  const double sources = projection.from.size();
  const double subrows = sources * subrows_per_source(projection);
  if (!is_stored(projection.rule)) return 2 * subrows + 4 * sources;
  return 2 * subrows + 8 * sources +
         (projection.rule == Rule::kList ? 5 + kListRowBytes : 2) * projection.synapses();
}

double held(const Group& group, const Part& part) { return clipped(group, part.neurons).size(); }

double rate_hz(const Population& population) {
  if (population.cell == Cell::kPoissonSource) return population.params.at("rate").mean();
  return kAssumedRateHz;
}

double delivery_ns(const Model& model, const Projection& projection) {
  double spikes_per_second = 0;
  for (const NeuronRange& range : projection.from.ranges) {
    spikes_per_second +=
        range.size() * rate_hz(population_of(model.modules[projection.from.module], range.first));
  }
  const double event_ns = is_stored(projection.rule) ? kStoredEventNs : kEventNs;
  const double spike_ns =
      projection.synapses() / projection.from.size() * event_ns + subrows_per_source(projection) * kSubrowNs;
  return spikes_per_second / 1000 * spike_ns;
}

}  // namespace

double estimated_cores(const Model& model, const Wiring& wiring, ModuleId module) {
  const ModuleWiring& wired = wiring.modules[module];
  const Part part = model.part(module);
  const auto populations = static_cast<double>(model.module_of(module).populations.size());
  double ns = std::max(kTickNs, kPopulationNs * populations) +
              kLinkTickNs * static_cast<double>(wired.incoming.size() + wired.outgoing.size());
  for (const Population& population : model.module_of(module).populations) {
    ns += held({part.module, {population.neurons}}, part) *
          kUpdateNs.at(static_cast<std::size_t>(population.cell));
  }
  for (const Stimulus& stimulus : model.stimuli) {
    if (stimulus.to.module == part.module && stimulus.kind == Stimulus::Kind::kPoisson)
      ns += held(stimulus.to, part) * kPoissonDrawNs;
  }
  for (const std::uint32_t index : wired.projections) {
    const Projection& projection = model.projections[index];
    ns += delivery_ns(model, projection) * held(projection.to, part) / projection.to.size();
  }
  return ns / kTickLength;
}

double estimated_bytes(const Model& model, const Wiring& wiring, ModuleId module) {
  double bytes = 0;
  for (const Population& population : model.module_of(module).populations) {
    const auto drawn = std::ranges::count_if(population.params, [](const auto& param) {
      return param.second.kind != Distribution::Kind::kConstant;
    });
    bytes += kPopulationBytes +
             population.neurons.size() * (kNeuronBytes + static_cast<double>(drawn) * kDrawnParameterBytes);
  }
  for (const std::uint32_t index : wiring.modules[module].projections)
    bytes += kProjectionBytes + projection_bytes(model.projections[index]);
  return bytes;
}

double model_bytes(const Model& model) {
  auto bytes = static_cast<double>(model.projections.size() * sizeof(Projection));
  for (const ModuleSpec& module : model.modules) {
    for (const Population& population : module.populations) {
      for (const std::vector<Tick>& ticks : population.spike_ticks)
        bytes += kSpikeListBytes + static_cast<double>(ticks.size() * sizeof(Tick));
    }
  }
  return bytes;
}

}  // namespace myelin
