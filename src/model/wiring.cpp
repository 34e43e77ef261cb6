#include "model/wiring.h"

#include <algorithm>

#include "model/cells.h"
#include "model/probe_values.h"

namespace myelin {
namespace {

// The tick path goes through a link's ranges for each frame.
Group senders_of(const Group& group) { return group.is_finely_scattered() ? group.spanned() : group; }

// `divide` gives a group's shares. A connectome has hundreds of thousands of links, which every node works
// out.
std::vector<Link> links_of(const Model& model, const auto& divide) {
  std::vector<Link> links;
  links.reserve(model.projections.size());
  const auto join = [&](std::vector<Share> sources, ModuleId target, Tick lookahead, Tick reach) {
    for (auto& [source, senders] : sources) {
      if (source == target) continue;
      const std::uint32_t steps = model.steps_of(senders);
      links.push_back({source, target, lookahead, reach, std::move(senders.ranges), 0, steps});
    }
  };
  model.projections.for_each([&](const Projection& projection) {
    const Modulator* modulator = projection.modulating_spikes();
    const std::uint32_t n = model.steps_of(projection.to);
    for (const auto& [target, targets] : divide(projection.to.spanned())) {
      join(divide(senders_of(projection.from)), target, projection.min_delay / n,
           reach_of(model, projection, targets));
      if (modulator != nullptr)
        join(divide(senders_of(modulator->from)), target, modulator->delay / n, modulator->delay / n);
    }
  });
  const auto ends = [](const Link& link) { return std::pair(link.source, link.target); };
  std::ranges::sort(links, {}, ends);
  auto last = links.begin();
  for (auto next = links.begin(); next != links.end(); ++last) {
    std::swap(*last, *next);
    for (++next; next != links.end() && ends(*next) == ends(*last); ++next) {
      last->lookahead = std::min(last->lookahead, next->lookahead);
      last->reach = std::min(last->reach, next->reach);
      last->senders.insert(last->senders.end(), next->senders.begin(), next->senders.end());
    }
    if (last->senders.size() > 1) last->senders = united(std::move(last->senders));
  }
  links.erase(last, links.end());
  links.shrink_to_fit();
  for (Link& link : links) {
    const auto back = std::ranges::equal_range(links, std::pair(link.target, link.source), {}, ends);
    link.reach_back = back.empty() ? 0 : back.front().reach;
  }
  return links;
}

std::vector<std::set<ModuleId>> targets_of_sensors(const Model& model) {
  std::vector<std::set<ModuleId>> targets(model.sensors.size());
  const auto add = [&](std::uint32_t sensor, const Group& group) {
    for (const Share& share : shares_of(model, group)) targets[sensor].insert(share.part);
  };
  for (std::uint32_t index = 0; index < model.sensors.size(); ++index) add(index, model.sensors[index].to);
  for (ModuleId part = 0; model.takes_resets() && part < model.part_count(); ++part)
    targets.back().insert(part);
  model.projections.for_each_modulated([&](const Projection& projection) {
    if (const auto sensor = projection.plasticity.value().modulator.value().sensor)
      add(*sensor, projection.to.spanned());
  });
  return targets;
}

}  // namespace

std::vector<NeuronRange> united(std::vector<NeuronRange> ranges) {
  std::ranges::sort(ranges, {}, &NeuronRange::first);
  std::vector<NeuronRange> disjoint;
  for (const NeuronRange& range : ranges) {
    if (disjoint.empty() || range.first > disjoint.back().last) disjoint.push_back(range);
    disjoint.back().last = std::max(disjoint.back().last, range.last);
  }
  return disjoint;
}

std::vector<NeuronRange> probed_at_once(const Model& model, ModuleId module) {
  std::vector<NeuronRange> ranges;
  for (const auto& observed : observed_variables(model, module)) {
    std::ranges::copy_if(observed.first->ranges, std::back_inserter(ranges), [&](NeuronRange range) {
      const Population& population = population_of(model.modules[module], range.first);
      if (population.cell == Cell::kOwn) return shows_arrivals(*population.own, observed.second);
      return is_conductance(observed.second) && spec_of(population.cell).synapse == SynapseKind::kExponential;
    });
  }
  return united(std::move(ranges));
}

bool feels_input_at_once(const Model& model, const Group& targets) {
  const bool next_tick = std::ranges::all_of(targets.ranges, [&](const NeuronRange& range) {
    return responds_next_tick(population_of(model.modules[targets.module], range.first).cell);
  });
  return !next_tick || std::ranges::any_of(probed_at_once(model, targets.module), [&](NeuronRange range) {
    return range.first < targets.ranges.back().last && range.last > targets.ranges.front().first;
  });
}

// Weights that are read after a tick must show the spikes that were taken in during it.
Tick reach_of(const Model& model, const Projection& projection, const Group& targets) {
  const std::uint32_t n = model.steps_of(targets);
  return projection.min_delay / n +
         (n > 1 || projection.plasticity || feels_input_at_once(model, targets) ? 0 : 1);
}

const Population& population_of(const ModuleSpec& module, NeuronId neuron) {
  return *std::ranges::partition_point(
      module.populations, [&](const Population& population) { return population.neurons.last <= neuron; });
}

Wiring::Wiring(const Model& model)
    : links(links_of(model, [&](const Group& group) { return shares_of(model, group); })),
      tracts_of_parts(model.parts.empty() ? std::vector<Link>()
                                          : links_of(model,
                                                     [](const Group& group) {
                                                       return std::vector<Share>{{group.module, group}};
                                                     })),
      has_parts(!model.parts.empty()),
      modules(model.part_count()),
      sensor_targets(targets_of_sensors(model)) {
  for (LinkId link = 0; link < links.size(); ++link) {
    modules[links[link].source].outgoing.push_back(link);
    modules[links[link].target].incoming.push_back(link);
  }
  for (LinkId tract = 0; tract < tracts().size(); ++tract) {
    for (const ModuleId part : parts_of(model, tracts()[tract].source)) modules[part].tracts.push_back(tract);
  }
  std::uint32_t counted = 0;
  model.projections.for_each([&](const Projection& projection) {
    for (const ModuleId part : parts_of(model, projection.to.module))
      modules[part].projections.push_back(counted);
    ++counted;
  });
  for (std::uint32_t index = 0; index < model.sensors.size(); ++index) {
    for (const ModuleId part : sensor_targets[index]) modules[part].sensors.push_back(index);
  }
  for (std::uint32_t index = 0; index < model.actuators.size(); ++index) {
    ModuleWiring& module = modules[part_of(model, model.actuators[index])];
    module.actuators.push_back(index);
    module.actuator_values += model.actuators[index].channels;
  }
  for (std::uint32_t index = 0; index < model.probes.size(); ++index) {
    for (const auto& [part, probed] : shares_of(model, model.probes[index].of)) {
      modules[part].probes.push_back(index);
      modules[part].probe_values += recorded_values(model.probes[index], probed.size()) *
                                    model.probes[index].rows(model.steps_of(probed));
    }
  }
}

}  // namespace myelin
