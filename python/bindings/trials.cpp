// Trials in the calling process.
#include <chrono>

#include "fork/local_run.h"
#include "interventions.h"
#include "model/load.h"

namespace myelin::python {
namespace {

// Its methods compute without the GIL, so one thread at a time may call them.
struct HeldTrial {
  std::shared_ptr<const Model> model;
  std::unique_ptr<LocalRun> run;
  std::optional<std::chrono::duration<double>> tick_time;  // in its last step
};

struct HeldModel {
  std::shared_ptr<const Model> model;
};

HeldTrial build_trial(const HeldModel& held) { return {held.model, std::make_unique<LocalRun>(*held.model)}; }

void supply(HeldTrial& trial, Tick ticks, const std::map<std::string, Sample>& same,
            const std::map<std::string, std::vector<std::optional<Sample>>>& series) {
  std::vector<LocalRun::Supply> samples;
  const Tick now = trial.run->tick();
  samples.reserve(same.size());
  for (const auto& [sensor, values] : same) samples.push_back({sensor, now, now + ticks, flat(values)});
  for (const auto& [sensor, rows] : series) {
    if (std::ssize(rows) != ticks) {
      throw InputError(
          fmt::format("sensor {} has {} samples for a step of {} ticks", sensor, rows.size(), ticks));
    }
    for (Tick tick = now; const std::optional<Sample>& row : rows) {
      if (row) samples.push_back({sensor, tick, tick + 1, flat(*row)});
      ++tick;
    }
  }
  trial.run->supply(std::move(samples));
}

// Handing the GIL to a thread that sleeps takes longer than a short step does.
bool advance(HeldTrial& trial, Tick end, double timeout) {
  constexpr std::chrono::microseconds kShortStep(100);
  const auto timed = [&] {
    const Tick first = trial.run->tick();
    const auto began = std::chrono::steady_clock::now();
    const bool is_there = trial.run->run_until(end, to_nanos(timeout));
    trial.tick_time =
        (std::chrono::steady_clock::now() - began) / std::max<Tick>(trial.run->tick() - first, 1);
    return is_there;
  };
  if (!trial.tick_time || *trial.tick_time * (end - trial.run->tick()) > kShortStep)
    return without_gil(timed);
  const DefaultFloatMode mode;
  return timed();
}

// Each actuator's values in the last tick, or None if the time ran out first.
py::object run_until(HeldTrial& trial, Tick tick, double timeout) {
  if (!advance(trial, tick, timeout)) return py::none();
  py::dict values;
  for (std::size_t index = 0; const Actuator& actuator : trial.model->actuators) {
    const std::vector<float>& all = trial.run->record().actuators[index++];
    values[py::str(actuator.name)] =
        py::array_t<float>(actuator.channels, &all[all.size() - actuator.channels]);
  }
  return values;
}

py::tuple take_record(HeldTrial& trial) {
  auto [spikes, probes, actuators] = trial.run->take_record();
  const auto table = [](std::vector<float>& values, std::size_t width) {
    const std::array shape{values.size() / width, width};
    return to_array(std::move(values)).reshape(shape);
  };
  py::dict probed;
  for (std::size_t index = 0; index < probes.size(); ++index)
    probed[py::int_(index)] = table(probes[index], trial.model->probes[index].columns());
  py::dict moved;
  for (std::size_t index = 0; const Actuator& actuator : trial.model->actuators)
    moved[py::str(actuator.name)] = table(actuators[index++], actuator.channels);
  return py::make_tuple(py::make_tuple(0, trial.run->tick(), to_array(std::move(spikes.tick)),
                                       to_array(std::move(spikes.module)), to_array(std::move(spikes.neuron)),
                                       to_array(std::move(spikes.step))),
                        probed, moved);
}

}  // namespace

void bind_trials(py::module_& module) {
  const py::call_guard<WithoutGil> released;
  py::class_<HeldModel>(module, "LoadedModel")
      .def(py::init([](const std::filesystem::path& file) {
        return without_gil([&] { return HeldModel{std::make_shared<const Model>(load_model(file))}; });
      }))
      .def("describe", [](const HeldModel& held) { return describe_model(*held.model); })
      .def("synapses", [](const HeldModel& held, std::uint32_t projection) {
        return synapse_columns(*held.model, projection, [&](const VisitSynapses& visit) {
          for_each_initial_synapse(*held.model, projection, visit);
        });
      });
  py::class_<HeldTrial> trial(module, "Trial");
  trial.def(py::init([](const HeldModel& held) { return without_gil([&] { return build_trial(held); }); }))
      .def(
          "restart", [](HeldTrial& held, std::uint64_t seed) { held.run->restart(seed); }, released)
      .def("tick", [](const HeldTrial& held) { return held.run->tick(); })
      .def("supply", supply)
      .def("run_until", run_until)
      .def("take_record", take_record)
      .def("synapses", [](HeldTrial& held, std::uint32_t projection) {
        return synapse_columns(*held.model, projection, [&](const VisitSynapses& visit) {
          held.run->for_each_learnt(projection, visit);
        });
      });
  def_interventions(
      trial, [](const HeldTrial& held) -> const Model& { return *held.model; },
      [](HeldTrial& held, TimedIntervention timed) {
        const DefaultFloatMode mode;
        held.run->intervene(timed.tick, std::move(timed.intervention));
      });
}

}  // namespace myelin::python
