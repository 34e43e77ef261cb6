// The methods set(), silence(), set_projection() and reset(), for a run and for a trial.
#pragma once

#include "bindings.h"
#include "client/interventions.h"

namespace myelin::python {

using Sample = py::array_t<float, py::array::c_style | py::array::forcecast>;
using Numbers = py::array_t<double, py::array::c_style | py::array::forcecast>;
using Indices = std::optional<py::array_t<std::int64_t, py::array::c_style | py::array::forcecast>>;
using Keys = py::array_t<std::uint64_t, py::array::c_style>;
// In ticks. A float may have a fraction.
using Time = std::variant<Tick, double>;

inline std::vector<float> flat(const Sample& values) {
  return {values.data(), values.data() + values.size()};
}

struct TimedIntervention {
  Tick tick;
  Intervention intervention;
};

TimedIntervention setting(const Model& model, const std::string& group, const Indices& neurons, Time time,
                          const std::map<std::string, Numbers>& values,
                          const std::vector<std::vector<Time>>& spike_ticks);
// Of one parameter, with a row of `values` for `time` and one for each of the steps `later`.
TimedIntervention setting_course(const Model& model, const std::string& group, const Indices& neurons,
                                 Time time, const std::string& name, const std::vector<std::uint32_t>& later,
                                 const Numbers& values);
TimedIntervention silencing(const Model& model, const std::string& group, const Indices& neurons, Tick tick,
                            std::optional<Tick> until);
TimedIntervention changing_projection(const Model& model, std::uint32_t projection, Time time,
                                      std::optional<bool> learning, std::optional<double> scale,
                                      const Sample& weights, const Keys& keys);
TimedIntervention resetting(const Model& model, Tick tick, const std::set<std::string>& kept,
                            std::optional<std::uint64_t> seed);

// model_of(self) gives the model, and intervene(self, timed) what the methods return.
template <class Self>
void def_interventions(py::class_<Self>& type, auto model_of, auto intervene) {
  const auto method = [=]<class... Arguments>(TimedIntervention (*make)(const Model&, Arguments...)) {
    return [=](Self& self, Arguments... arguments) {
      return intervene(self, make(model_of(self), arguments...));
    };
  };
  type.def("set", method(setting))
      .def("set_course", method(setting_course))
      .def("silence", method(silencing))
      .def("set_projection", method(changing_projection))
      .def("reset", method(resetting));
}

}  // namespace myelin::python
