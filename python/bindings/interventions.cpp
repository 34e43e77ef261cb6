#include "interventions.h"

namespace myelin::python {
namespace {

Group group_of(const Model& model, const std::string& name, const Indices& neurons) {
  const Group group = group_named(model, name);
  return neurons ? picked(group, {neurons->data(), neurons->data() + neurons->size()}) : group;
}

Step steps_in(Time time, std::uint32_t steps) {
  if (const Tick* tick = std::get_if<Tick>(&time)) {
    const Tick too_far = limits::kTick / steps + 1;
    return std::clamp(*tick, -too_far, too_far) * steps;
  }
  return step_at(std::get<double>(time), steps);
}

TimedIntervention timed(const Model& model, Time time, Intervention change) {
  if (const Tick* tick = std::get_if<Tick>(&time)) return {*tick, std::move(change)};
  const std::uint32_t steps = model.steps_of(change.group);
  const Step first = steps_in(time, steps);
  if (first < 0) throw InputError("a tick cannot be negative");
  change.step = first % steps;
  return {first / steps, std::move(change)};
}

}  // namespace

TimedIntervention setting(const Model& model, const std::string& group, const Indices& neurons, Time time,
                          const std::map<std::string, Numbers>& values,
                          const std::vector<std::vector<Time>>& spike_ticks) {
  Intervention change{.group = group_of(model, group, neurons)};
  for (const auto& [name, numbers] : values)
    change.values[name].assign(numbers.data(), numbers.data() + numbers.size());
  for (const std::vector<Time>& train : spike_ticks) {
    std::vector<Step>& own = change.spike_ticks.emplace_back();
    for (const Time spike : train) own.push_back(steps_in(spike, model.steps_of(change.group)));
  }
  return timed(model, time, std::move(change));
}

TimedIntervention setting_course(const Model& model, const std::string& group, const Indices& neurons,
                                 Time time, const std::string& name, const std::vector<std::uint32_t>& later,
                                 const Numbers& values) {
  MYELIN_CHECK(values.ndim() == 2 && values.shape(0) == std::ssize(later) + 1);
  const auto row = [&](py::ssize_t index) {
    return Intervention::Values{{name, {values.data(index), values.data(index) + values.shape(1)}}};
  };
  Intervention change{.group = group_of(model, group, neurons), .values = row(0)};
  for (py::ssize_t index = 0; const std::uint32_t after : later)
    change.course.emplace_back(after, row(++index));
  return timed(model, time, std::move(change));
}

TimedIntervention silencing(const Model& model, const std::string& group, const Indices& neurons, Tick tick,
                            std::optional<Tick> until) {
  return {tick, lesion(group_of(model, group, neurons), tick, until)};
}

TimedIntervention changing_projection(const Model& model, std::uint32_t projection, Time time,
                                      std::optional<bool> learning, std::optional<double> scale,
                                      const Sample& weights, const Keys& keys) {
  return timed(
      model, time,
      set_projection(model,
                     {projection, learning, scale, flat(weights), {keys.data(), keys.data() + keys.size()}}));
}

TimedIntervention resetting(const Model& /*model*/, Tick tick, const std::set<std::string>& kept,
                            std::optional<std::uint64_t> seed) {
  return {tick, reset({kept, seed})};
}

}  // namespace myelin::python
