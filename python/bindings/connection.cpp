// The clock, sensors and actuators of a live run.
#include "client/connection.h"

#include <thread>

#include "client/actuators/actuator_lookup.h"
#include "client/reports/figures.h"
#include "interventions.h"
#include "rover/rover.h"
#include "stream.h"

namespace myelin::python {
namespace {

// The package flushes, where that can hear Ctrl-C.
struct Link : Connection {
  using Connection::Connection;
  Link(const Link&) = delete;
  ~Link() { close_now(); }
};

using OpenConnection = Closable<Link>;

// Blames the caller of the package's method.
void warn(const std::string& warning) {
  const auto is_ours = [](const py::object& frame) {
    return !frame.is_none() && frame.attr("f_globals").attr("get")("__package__").equal(py::str("myelin"));
  };
  int level = 1;
  for (py::object frame = py::module_::import("sys").attr("_getframe")(); is_ours(frame); ++level)
    frame = frame.attr("f_back");
  if (PyErr_WarnEx(PyExc_RuntimeWarning, warning.c_str(), level) != 0) throw py::error_already_set();
}

OpenConnection open_connection(const RunFolder& folder) {
  OpenConnection link(folder);
  link.get()->on_warning(warn);
  return link;
}

// Keeps the GIL: taking it back from a busy thread could cost several ticks.
Receipt send(const OpenConnection& link, const std::string& sensor, Tick tick, const Sample& values) {
  return link.get()->send(sensor, tick, flat(values));
}

void offer(const OpenConnection& link, const std::string& sensor, const Sample& values) {
  link.get()->offer(sensor, flat(values));
}

StepCall step_call(Tick ticks, const std::map<std::string, Sample>& samples,
                   const std::map<std::string, std::vector<std::optional<Sample>>>& series,
                   const std::vector<std::string>& elsewhere) {
  NamedValues same;
  for (const auto& [sensor, values] : samples) same[sensor] = flat(values);
  NamedSeries by_tick;
  for (const auto& [sensor, rows] : series) {
    auto& each = by_tick[sensor];
    for (const std::optional<Sample>& row : rows)
      each.push_back(row ? std::optional(flat(*row)) : std::nullopt);
  }
  return {ticks, std::move(same), std::move(by_tick), elsewhere};
}

void look_up_step(const OpenConnection& link, const StepCall& call) {
  without_gil([&, connection = link.get()] { connection->look_up_step(call); });
}

// Leaves the call empty.
void begin_step(const OpenConnection& link, StepCall& call, bool confirm) {
  link.get()->begin_step(std::move(call), confirm);
}

py::object finish_step(const OpenConnection& link, double timeout) {
  auto named =
      without_gil([&, connection = link.get()] { return connection->finish_step(to_nanos(timeout)); });
  if (!named) return py::none();
  py::dict values;
  for (auto& [actuator, channels] : *named) values[py::str(actuator)] = to_array(std::move(channels));
  return values;
}

std::optional<bool> wait_until_steps_saved(const OpenConnection& link, double timeout) {
  const bool saved = without_gil(
      [&, connection = link.get()] { return connection->wait_until_steps_saved(to_nanos(timeout)); });
  return saved ? std::optional(true) : std::nullopt;
}

void flush(const OpenConnection& link, double timeout) {
  link.get()->flush([timeout, began = std::chrono::steady_clock::now()] {
    if (std::chrono::steady_clock::now() - began > std::chrono::duration<double>(timeout))
      throw RunError("an exception has left input unanswered, which the input log may or may not have");
    without_gil([] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); });
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  });
}

py::dict progress(const OpenConnection& link) {
  using namespace py::literals;
  const Progress progress = without_gil([connection = link.get()] { return connection->certain_progress(); });
  return py::dict("saved"_a = progress.saved, "end"_a = progress.end);
}

// How far a lock-step run gets with the input that it has. The rover supplies its own.
Tick supplied(const OpenConnection& link) {
  const std::shared_ptr<Connection> connection = link.get();
  const Progress progress = without_gil([&] { return connection->certain_progress(); });
  if (!connection->folder().manifest().options.contains(kRoverOption)) return progress.stepped();
  Tick least = progress.end;
  for (std::size_t index = 0; const Sensor& sensor : connection->setup().model.sensors) {
    if (sensor.name != kRangeSensor && !is_bumper(sensor) && !sensor.takes_interventions())
      least = std::min(least, progress.sealed[index]);
    ++index;
  }
  return least;
}

bool catch_up(const OpenConnection& link) {
  return without_gil([connection = link.get()] { return connection->catch_up(); });
}

// Until then, asking for the progress or the time would wait with the GIL held.
void await_first_word(const OpenConnection& link) {
  without_gil([connection = link.get()] { connection->progress(); });
}

// Whether the run's first word has come. It does not wait, and throws for nodes of another release.
bool heard(const OpenConnection& link) {
  bool known = false;
  const auto look = [&](const ClusterView& view) {
    known = view.known();
    return view.ended();
  };
  link.get()->wait_until(look, 0);
  return known;
}

std::optional<bool> wait_until_running(const OpenConnection& link, double timeout) {
  return without_gil([&, connection = link.get()]() -> std::optional<bool> {
    if (connection->wait_until_running(to_nanos(timeout))) return true;
    if (connection->wait_until(&ClusterView::ended, 0)) return false;
    return std::nullopt;
  });
}

std::optional<double> time_until(const OpenConnection& link, Tick tick) {
  const std::optional<Nanos> time = link.get()->time_until(tick);
  return time ? std::optional(to_seconds(*time)) : std::nullopt;
}

std::optional<std::string> result(const Receipt& receipt, double timeout) {
  const auto ask = [&] { return receipt.result(to_nanos(timeout)); };
  const std::optional<Receipt::Outcome> outcome = receipt.done() ? ask() : without_gil(ask);
  if (!outcome) return std::nullopt;
  return outcome == Receipt::Outcome::kAccepted ? "accepted" : "late";
}

// Gives the GIL up only if it has to wait.
py::object actuator_value(const std::function<std::optional<ActuatorValue>(Nanos)>& get, double timeout) {
  std::optional<ActuatorValue> value = get(0);
  if (!value && timeout > 0) value = without_gil([&] { return get(to_nanos(timeout)); });
  if (!value) return py::none();
  return py::make_tuple(value->tick, to_array(std::move(value->values)));
}

py::object next_value(ActuatorReader& reader, double timeout) {
  py::object value = actuator_value([&](Nanos wait) { return reader.next(wait); }, timeout);
  if (value.is_none() && reader.finished()) throw py::stop_iteration();
  return value;
}

using OpenLookup = Closable<std::shared_ptr<ActuatorLookup>>;

py::object value_at(const OpenLookup& open, Tick tick, double timeout) {
  return actuator_value([tick, lookup = *open.get()](Nanos wait) { return lookup->at(tick, wait); }, timeout);
}

py::object value_now(const OpenLookup& open, double timeout) {
  return actuator_value([lookup = *open.get()](Nanos wait) { return lookup->now(wait); }, timeout);
}

}  // namespace

void bind_connection(py::module_& module) {
  py::class_<Receipt>(module, "Receipt").def("done", &Receipt::done).def("result", result);
  py::class_<OpenLookup>(module, "ActuatorLookup").def("at", value_at).def("now", value_now);
  py::class_<StepCall>(module, "StepCall").def(py::init(&step_call));
  py::class_<OpenConnection> connection(module, "Connection");
  def_interventions(
      connection, [](const OpenConnection& link) -> const Model& { return link.get()->setup().model; },
      [](const OpenConnection& link, TimedIntervention timed) {
        return link.get()->intervene(timed.tick, std::move(timed.intervention));
      });
  connection.def(py::init(&open_connection))
      .def("give_warnings", [](const OpenConnection& link) { link.get()->give_warnings(); })
      .def("give_last_warnings", [](const OpenConnection& link) { link.get()->give_last_warnings(); })
      .def("flush", flush)
      .def("close",
           [](OpenConnection& link) {
             link.get()->close_now();
             link.close();
           })
      .def("await_first_word", await_first_word)
      .def("heard", heard)
      .def("certain",
           [](const OpenConnection& link) { return link.get()->wait_until(&ClusterView::certain, 0); })
      .def("progress", progress)
      .def("supplied", supplied)
      .def("catch_up", catch_up)
      .def("outdated", [](const OpenConnection& link) { return link.get()->outdated(); })
      .def("go_on_from", [](const OpenConnection& link,
                            const OpenConnection& outdated) { link.get()->go_on_from(*outdated.get()); })
      .def("tick", [](const OpenConnection& link) { return link.get()->tick(); })
      .def("ended", [](const OpenConnection& link) { return link.get()->ended(); })
      .def("seen_ended",
           [](const OpenConnection& link) { return link.get()->wait_until(&ClusterView::ended, 0); })
      .def("goes_on", [](const OpenConnection& link) { return link.get()->goes_on(); })
      .def("time_until", time_until)
      .def("wait_until_running", wait_until_running)
      .def("send", send)
      .def("offer", offer)
      .def("unaccepted_for",
           [](const OpenConnection& link, const std::string& sensor) {
             return to_seconds(link.get()->unaccepted_for(sensor));
           })
      .def("actuator_lookup",
           [](const OpenConnection& link, const std::string& name) {
             return OpenLookup(link.get()->actuator_lookup(name));
           })
      .def("begin_step", begin_step)
      .def("finish_step", finish_step)
      .def("mid_step", [](const OpenConnection& link) { return link.get()->mid_step(); })
      .def("repeats_step",
           [](const OpenConnection& link, const StepCall& call) { return link.get()->repeats_step(call); })
      .def("look_up_step", look_up_step)
      .def("stepped", [](const OpenConnection& link) { return link.get()->stepped(); })
      .def("wait_until_steps_saved", wait_until_steps_saved)
      .def("actuator", [](const OpenConnection& link, const std::string& name, std::optional<Tick> start) {
        return Stream::of(Closable<ActuatorReader>(link.get()->actuator(name, start.value_or(msg::kFromNow))),
                          next_value);
      });
}

}  // namespace myelin::python
