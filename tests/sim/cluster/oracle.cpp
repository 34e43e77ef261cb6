#include "sim/cluster/oracle.h"

#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

std::vector<float> sample_for(const InputLog::Sensor& sensor, Tick tick) {
  require(tick < sensor.sealed, "a saved tick depends on tick {} of a sensor, which is not sealed", tick);
  const auto found = sensor.accepted.find(tick);
  if (found != sensor.accepted.end()) return found->second;
  std::vector<float> packed;
  if (!sensor.order.contains(tick)) return packed;
  for (const auto& [turn, stamp] : sensor.order.at(tick))
    std::ranges::copy(sensor.interventions.at({tick, stamp}), std::back_inserter(packed));
  return packed;
}

// What those neurons add to their module's output.
TickOutput share_of(const TickOutput& output, const Model& model, const ModuleWiring& wiring,
                    const Part& part) {
  const NeuronRange own = part.neurons;
  const std::uint32_t steps = model.modules[part.module].steps;
  const auto is_own = [&](NeuronId neuron) { return neuron >= own.first && neuron < own.last; };
  TickOutput share;
  std::ranges::copy_if(output.fired, std::back_inserter(share.fired),
                       [&](NeuronId spike) { return is_own(neuron_of(spike, steps)); });
  for (auto value = output.probes.begin(); const std::uint32_t probe : wiring.probes) {
    for (std::uint32_t row = 0; row < model.probes[probe].rows(steps); ++row) {
      for (const NeuronRange& range : model.probes[probe].of.ranges) {
        for (NeuronId neuron = range.first; neuron < range.last; ++neuron, ++value) {
          if (is_own(neuron)) share.probes.push_back(*value);
        }
      }
    }
  }
  for (auto values = output.actuators.begin(); const std::uint32_t index : wiring.actuators) {
    const Actuator& actuator = model.actuators[index];
    if (is_own(actuator.from.ranges.front().first))
      share.actuators.insert(share.actuators.end(), values, values + actuator.channels);
    values += actuator.channels;
  }
  return share;
}

}  // namespace

std::vector<NeuronId> crossing(const Link& link, std::vector<NeuronId> fired) {
  std::erase_if(fired, [&](NeuronId spike) {
    const NeuronId neuron = neuron_of(spike, link.source_steps);
    return std::ranges::none_of(
        link.senders, [&](NeuronRange range) { return neuron >= range.first && neuron < range.last; });
  });
  return fired;
}

Activity run_oracle(const Setup& setup, const Wiring& wiring, const InputLog& log, const OracleVisit& visit) {
  const Tick first = setup.options.first_tick;
  Model whole = setup.model;
  whole.parts.clear();
  const Wiring whole_wiring(whole);
  Serial serial;
  std::vector<std::unique_ptr<Engine>> engines;
  engines.reserve(whole.modules.size());
  for (ModuleId module = 0; module < whole.modules.size(); ++module) {
    engines.push_back(Engine::build(whole, whole_wiring, module, {.first_tick = first}, serial));
  }

  std::vector<std::vector<std::vector<NeuronId>>> fired(engines.size());  // by module, then tick
  const auto intake_of = [&](const Model& model, const Wiring& wired, ModuleId part, Tick tick) {
    Intake intake;
    for (const LinkId id : wired.modules[part].incoming) {
      const Link& link = wired.links[id];
      LinkSpikes& spikes = intake.links.emplace_back(LinkSpikes{tick - link.reach});
      if (spikes.sent >= first)
        spikes.neurons = crossing(link, fired[model.part(link.source).module].at(spikes.sent - first));
    }
    for (const std::uint32_t sensor : wired.modules[part].sensors) {
      intake.samples.push_back(sample_for(log.sensors()[sensor], tick - model.sensors[sensor].delay));
    }
    return intake;
  };
  Activity activity;
  TickOutput output;
  for (Tick tick = first; tick < log.saved(); ++tick) {
    for (ModuleId module = 0; module < engines.size(); ++module) {
      engines[module]->step(intake_of(whole, whole_wiring, module, tick), output, serial);
      fired[module].push_back(output.fired);
      for (const ModuleId part : parts_of(setup.model, module)) {
        visit(part, tick, intake_of(setup.model, wiring, part, tick),
              share_of(output, whole, whole_wiring.modules[module], setup.model.part(part)));
      }
      activity += {.spikes = output.fired.size(), .synaptic_events = output.synaptic_events};
      for (const LinkId link : whole_wiring.modules[module].outgoing) {
        activity.link_spikes += crossing(whole_wiring.links[link], output.fired).size();
      }
    }
  }
  return activity;
}

}  // namespace myelin::sim
