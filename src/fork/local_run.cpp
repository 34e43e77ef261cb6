#include "fork/local_run.h"

#include <fmt/format.h>

#include <chrono>
#include <cmath>

#include "base/errors.h"
#include "model/probe_values.h"
#include "model/wording.h"
#include "protocol/sample_check.h"

namespace myelin {

LocalRun::LocalRun(const Model& model)
    : model_(model), modules_(model, {}, serial_, serial_), waiting_(model.sensors.size()) {
  for (ModuleId module = 0; module < model.modules.size(); ++module)
    beginnings_.push_back(modules_.engine(module)->save({}));
  take_record();
}

void LocalRun::restart(std::uint64_t seed) {
  if (!std::exchange(is_fresh_, false)) {
    for (ModuleId module = 0; module < model_.modules.size(); ++module) {
      // One that has failed is in the middle of a tick.
      if (!is_sound_) modules_.engine(module) = Engine::build(model_, modules_.wiring(), module, {}, serial_);
      modules_.engine(module)->load(beginnings_[module]);
    }
    modules_.begin_at(0);
  }
  is_sound_ = true;
  for (ModuleId module = 0; module < model_.modules.size(); ++module) modules_.engine(module)->reseed(seed);
  for (std::deque<Supply>& samples : waiting_) samples.clear();
  take_record();
}

LocalRun::Record LocalRun::take_record() {
  return std::exchange(record_, {{},
                                 std::vector<std::vector<float>>(model_.probes.size()),
                                 std::vector<std::vector<float>>(model_.actuators.size())});
}

void LocalRun::supply(std::vector<Supply> samples) {
  std::vector<std::size_t> sensors;
  for (const Supply& sample : samples) {
    const auto sensor = std::ranges::find(model_.sensors, sample.sensor, &Sensor::name);
    if (sensor == model_.sensors.end() || sensor->takes_interventions())
      throw InputError(unknown_name("sensor", sample.sensor, names_of(model_.sensors)));
    if (const std::string fault = fault_in_given_sample(model_, *sensor, sample.values); !fault.empty())
      throw InputError(fault);
    sensors.push_back(sensor - model_.sensors.begin());
  }
  // A step that was interrupted has left some.
  for (std::size_t sensor = 0; sensor < waiting_.size(); ++sensor) {
    if (model_.sensors[sensor].takes_interventions()) continue;
    std::deque<Supply>& waiting = waiting_[sensor];
    while (!waiting.empty() && waiting.back().first >= tick()) waiting.pop_back();
    if (!waiting.empty()) waiting.back().last = std::min(waiting.back().last, tick());
  }
  for (std::size_t index = 0; index < samples.size(); ++index)
    waiting_[sensors[index]].push_back(std::move(samples[index]));
}

void LocalRun::intervene(Tick tick, Intervention intervention) {
  if (const std::string fault = fault_in(intervention, model_); !fault.empty()) throw InputError(fault);
  snap_times(intervention, model_);
  std::deque<Supply>& waiting = waiting_[sensor_for(intervention, model_)];
  if (tick < this->tick())
    throw InputError(fmt::format("the trial is at tick {}, which is past {}", this->tick(), tick));
  if (tick >= kMaxTick) throw InputError(fmt::format("tick {} is past the end of any run", tick));
  auto place = std::ranges::lower_bound(waiting, tick, {}, &Supply::first);
  if (place == waiting.end() || place->first != tick) place = waiting.insert(place, {"", tick, tick + 1});
  std::ranges::copy(pack_intervention(intervention, 0), std::back_inserter(place->values));
}

void LocalRun::feed(ModuleId module) {
  std::vector<float>* sample = modules_.samples(module).data();
  for (const std::uint32_t sensor : modules_.wiring().modules[module].sensors) {
    const Tick due = tick() - model_.sensors[sensor].delay;
    std::deque<Supply>& waiting = waiting_[sensor];
    while (!waiting.empty() && waiting.front().last <= due) waiting.pop_front();
    sample->clear();
    if (!waiting.empty() && waiting.front().first <= due) *sample = waiting.front().values;
    ++sample;
  }
}

void LocalRun::note(ModuleId module, const TickOutput& output, Tick tick) {
  const ModuleSpec& spec = model_.modules[module];
  const ModuleWiring& wiring = modules_.wiring().modules[module];
  for (const NeuronId spike : output.fired) {
    const NeuronId neuron = neuron_of(spike, spec.steps);
    if (!population_of(spec, neuron).record) continue;
    record_.spikes.tick.push_back(tick);
    record_.spikes.module.push_back(module);
    record_.spikes.neuron.push_back(neuron);
    record_.spikes.step.push_back(static_cast<std::uint8_t>(step_of(spike, spec.steps)));
  }
  const float* next = output.probes.data();
  for (const std::uint32_t index : wiring.probes) {
    const Probe& probe = model_.probes[index];
    std::vector<float>& values = record_.probes[index];
    const std::size_t width = recorded_values(probe, probe.of.size());
    for (std::uint32_t row = 0; row < probe.rows(spec.steps); ++row, next += width) {
      if (probe.sampled_step(tick, row, spec.steps))
        join_row(probe, std::array{std::span(next, width)}, values);
    }
  }
  next = output.actuators.data();
  for (const std::uint32_t index : wiring.actuators) {
    const float* const first = std::exchange(next, next + model_.actuators[index].channels);
    record_.actuators[index].insert(record_.actuators[index].end(), first, next);
  }
}

void LocalRun::check_sound() const {
  if (!is_sound_) throw RunError("the trial has failed");
}

bool LocalRun::run_until(Tick end, Nanos timeout) {
  check_sound();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(timeout);
  while (tick() < end) {
    for (ModuleId module = 0; module < model_.modules.size(); ++module) feed(module);
    is_sound_ = false;
    modules_.step();
    is_sound_ = true;
    for (ModuleId module = 0; module < model_.modules.size(); ++module)
      note(module, modules_.outputs()[module], tick() - 1);
    if (std::chrono::steady_clock::now() > deadline) break;
  }
  return tick() >= end;
}

void LocalRun::for_each_learnt(std::uint32_t projection, const VisitSynapses& visit) {
  check_sound();
  const Projection& spec = model_.projections.at(projection);
  if (!spec.learns())
    throw InputError(
        fmt::format("projection {} does not learn: the model's synapses() has its weights", projection));
  // The engine would notice only at the synapse's next visit, which may lie past the trial's end.
  for_each_sorted_synapse(
      *modules_.engine(spec.to.module), spec, projection, [&](std::span<const Synapse> some) {
        if (!std::ranges::all_of(some, [](const Synapse& each) { return std::isfinite(each.weight); })) {
          throw RunError(
              fmt::format("the variable w had become NaN or infinite by tick {}, in projection {}. Check its "
                          "equations and parameters",
                          tick(), projection));
        }
        visit(some);
      });
}

}  // namespace myelin
