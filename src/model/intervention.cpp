#include "model/intervention.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.h"
#include "model/cells.h"
#include "model/whole_ticks.h"
#include "model/wiring.h"
#include "model/wording.h"

namespace myelin {
namespace {

// The encoded intervention follows, padded to a whole value.
struct Prefix {
  std::uint64_t stamp;
  std::uint64_t bytes;
  std::size_t values() const { return (sizeof(Prefix) + bytes + sizeof(float) - 1) / sizeof(float); }
};

Prefix prefix_of(std::span<const float> packed) {
  Prefix prefix{};
  MYELIN_WELL_FORMED(packed.size_bytes() >= sizeof prefix);
  std::memcpy(&prefix, packed.data(), sizeof prefix);
  MYELIN_WELL_FORMED(prefix.bytes <= packed.size_bytes() - sizeof prefix);
  return prefix;
}

bool is_well_formed(const Group& group, const Model& model) {
  if (group.module >= model.modules.size() || group.ranges.empty()) return false;
  const ModuleSpec& module = model.modules[group.module];
  NeuronId next = 0;
  return std::ranges::all_of(group.ranges, [&](const NeuronRange& range) {
    return range.first >= std::exchange(next, range.last) && range.first < range.last &&
           range.last <= module.size() && range.last <= population_of(module, range.first).neurons.last;
  });
}

std::string fault_in_values(const std::string& name, std::span<const double> values,
                            const Population& population) {
  const CellSpec spec = spec_of(population);
  const auto parameter = std::ranges::find(spec.params, name, &Parameter::name);
  if (parameter == spec.params.end() && !has_variable(population, name)) {
    std::vector<std::string_view> known = names_of(spec.params);
    known.insert(known.end(), spec.variables.begin(), spec.variables.end());
    if (population.cell == Cell::kArraySource) known.emplace_back("spike_ticks");
    return fmt::format("in population \"{}\": {}", population.name,
                       unknown_name(fmt::format("{} parameter", spec.name), name, known));
  }
  const limits::Bounds bounds = parameter == spec.params.end() ? limits::kVoltage : parameter->bounds;
  const auto outside = std::ranges::find_if(values, [&](double value) { return !bounds.hold(value); });
  if (outside == values.end()) return {};
  return fmt::format("{} must be from {:g} to {:g}, not {}", name, bounds.least, bounds.most, *outside);
}

std::string fault_in_spike_ticks(const Intervention& set, const ModuleSpec& module) {
  if (set.spike_ticks.size() != set.group.size())
    return fmt::format("spike_ticks needs a list for each of the {} neurons", set.group.size());
  for (const NeuronRange& range : set.group.ranges) {
    const Population& population = population_of(module, range.first);
    if (population.cell != Cell::kArraySource)
      return fmt::format("population \"{}\" is no SpikeSourceArray, and has no spike_ticks", population.name);
  }
  for (const std::vector<Tick>& ticks : set.spike_ticks) {
    if (std::ranges::any_of(ticks, [](Tick tick) { return tick < 0 || tick > limits::kTick; }))
      return fmt::format("a tick in spike_ticks must be from 0 to {}", limits::kTick / module.steps);
  }
  return {};
}

std::string fault_in_values(const Intervention::Values& given, const Group& group, const ModuleSpec& module) {
  const NeuronId size = group.size();
  for (const auto& [name, values] : given) {
    if (values.size() != 1 && values.size() != size) {
      return fmt::format("{} has {} values: give one, or one for each of the {} neurons", in_quotes(name),
                         values.size(), size);
    }
    for (std::size_t index = 0; const NeuronRange& range : group.ranges) {
      const std::span own = values.size() == 1 ? values : std::span(values).subspan(index, range.size());
      std::string fault = fault_in_values(name, own, population_of(module, range.first));
      if (!fault.empty()) return fault;
      index += range.size();
    }
  }
  return {};
}

std::string fault_in_set(const Intervention& set, const ModuleSpec& module) {
  if (set.values.empty() && set.spike_ticks.empty()) return "there is nothing to set";
  if (std::string fault = fault_in_values(set.values, set.group, module); !fault.empty()) return fault;
  for (std::uint32_t last = 0; const auto& [after, values] : set.course) {
    if (after <= std::exchange(last, after)) return "the steps of a course must ascend";
    if (std::string fault = fault_in_values(values, set.group, module); !fault.empty()) return fault;
  }
  return set.spike_ticks.empty() ? "" : fault_in_spike_ticks(set, module);
}

std::string fault_in_reset(const Reset& reset, const Model& model) {
  std::set<std::string_view> known = {Reset::kWeights};
  for (const ModuleSpec& module : model.modules) {
    for (const Population& population : module.populations) {
      const CellSpec spec = spec_of(population);
      known.insert(spec.variables.begin(), spec.variables.end());
    }
  }
  for (const std::string& name : reset.kept) {
    if (!known.contains(name))
      return "a reset keeps the weights or variables of cells: " +
             unknown_name("name", name, {known.begin(), known.end()});
  }
  return {};
}

}  // namespace

bool takes(const Sensor& sensor, const Intervention& intervention) {
  return intervention.reset ? sensor.takes_resets() : sensor.intervenes_in(intervention.group.module);
}

std::string describe_interventions(const Sensor& sensor, const Model& model) {
  if (sensor.takes_resets()) return "the model's resets";
  return "the interventions of module " + model.modules[sensor.to.module].name;
}

std::uint32_t sensor_for(const Intervention& intervention, const Model& model) {
  const auto found =
      std::ranges::find_if(model.sensors, [&](const Sensor& sensor) { return takes(sensor, intervention); });
  if (found != model.sensors.end()) return found - model.sensors.begin();
  if (intervention.reset) {
    throw InputError(
        "the model takes no resets: it must declare resets = { deadline = 0, delay = 0 }, or the like, which "
        "in Python is an argument of Model()");
  }
  throw InputError(fmt::format(
      "module \"{}\" takes no interventions: it must declare interventions = {{ deadline = 5, delay = 20 }}, "
      "or the like",
      model.modules[intervention.group.module].name));
}

Group picked(const Group& group, std::span<const std::int64_t> indices) {
  const NeuronId size = group.size();
  if (indices.empty() || indices.front() < 0 || indices.back() >= size ||
      std::ranges::adjacent_find(indices, std::greater_equal()) != indices.end())
    throw InputError(fmt::format("neurons must be ascending indices, each once, from 0 to {}", size - 1));
  Group some{group.module};
  auto index = indices.begin();
  for (std::int64_t passed = 0; const NeuronRange& range : group.ranges) {
    for (; index != indices.end() && *index < passed + range.size(); ++index) {
      const auto neuron = static_cast<NeuronId>(range.first + (*index - passed));
      if (some.ranges.empty() || some.ranges.back().last != neuron || neuron == range.first)
        some.ranges.push_back({neuron, neuron});
      ++some.ranges.back().last;
    }
    passed += range.size();
  }
  return some;
}

std::string fault_in(const Intervention& intervention, const Model& model) {
  if (intervention.kind == Intervention::Kind::kReset && intervention.reset && !intervention.change &&
      intervention.group.ranges.empty())
    return fault_in_reset(*intervention.reset, model);
  if (intervention.kind > Intervention::Kind::kProjection || intervention.reset ||
      !is_well_formed(intervention.group, model) ||
      intervention.change.has_value() != (intervention.kind == Intervention::Kind::kProjection))
    return "not an intervention";
  if (const std::uint32_t steps = model.steps_of(intervention.group); intervention.step >= steps)
    return fmt::format("step must be from 0 to {} in this module, not {}", steps - 1, intervention.step);
  if (const auto& change = intervention.change) {
    if (std::string fault = fault_in(*change, model); !fault.empty()) return fault;
    return model.projections[change->projection].to.module == intervention.group.module
               ? ""
               : "not an intervention";
  }
  if (intervention.kind == Intervention::Kind::kSet)
    return fault_in_set(intervention, model.modules[intervention.group.module]);
  if (intervention.step != 0) return "a lesion begins with its tick";
  const Tick duration = intervention.duration.value_or(0);
  return duration < 0 || duration > limits::kTick ? "a lesion cannot end before it begins" : "";
}

void snap_times(Intervention& intervention, const Model& model) {
  const auto is_built_in = [&](NeuronRange range) {
    return !population_of(model.modules[intervention.group.module], range.first).own;
  };
  if (std::ranges::none_of(intervention.group.ranges, is_built_in)) return;
  snap_times(intervention.values);
  for (auto& [after, values] : intervention.course) snap_times(values);
}

std::string describe(const Intervention& intervention, const Model& model) {
  MYELIN_WELL_FORMED(fault_in(intervention, model).empty());
  if (const std::optional<Reset>& reset = intervention.reset) {
    return fmt::format("reset keep=[{}]{}", fmt::join(reset->kept, " "),
                       reset->seed ? fmt::format(" seed={}", *reset->seed) : "");
  }
  const ModuleSpec& module = model.modules[intervention.group.module];
  const std::string from = intervention.step == 0 ? "" : fmt::format(" from step {}", intervention.step);
  if (intervention.change) return describe(*intervention.change) + from;
  const bool silences = intervention.kind == Intervention::Kind::kSilence;
  std::string text = silences ? "silence" : "set";
  const auto out = std::back_inserter(text);
  for (const NeuronRange& range : intervention.group.ranges) {
    const Population& population = population_of(module, range.first);
    fmt::format_to(out, " {}.{}", module.name, population.name);
    if (range.size() == population.neurons.size()) continue;
    fmt::format_to(out, "[{}:{}]", range.first - population.neurons.first,
                   range.last - population.neurons.first);
  }
  if (silences) return intervention.duration ? fmt::format("{} for {}", text, *intervention.duration) : text;
  const auto add = [&](const Intervention::Values& given) {
    for (const auto& [name, values] : given) fmt::format_to(out, " {}={}", name, fmt::join(values, " "));
  };
  add(intervention.values);
  for (const char* before = " spike_ticks="; const std::vector<Step>& steps : intervention.spike_ticks) {
    std::vector<std::string> times(steps.size());
    std::ranges::transform(steps, times.begin(), [&](Step step) { return ms_text(step, module.steps); });
    fmt::format_to(out, "{}[{}]", std::exchange(before, " "), fmt::join(times, " "));
  }
  text += from;
  for (const auto& [after, values] : intervention.course) {
    fmt::format_to(out, "; {} steps later", after);
    add(values);
  }
  return text;
}

std::vector<float> pack_intervention(const Intervention& intervention, std::uint64_t stamp) {
  const Bytes bytes = encode(intervention);
  const Prefix prefix{stamp, bytes.size()};
  std::vector<float> packed(prefix.values());
  std::memcpy(packed.data(), &prefix, sizeof prefix);
  std::memcpy(packed.data() + sizeof prefix / sizeof(float), bytes.data(), bytes.size());
  return packed;
}

std::uint64_t stamp_of(std::span<const float> packed) { return prefix_of(packed).stamp; }

std::vector<Intervention> unpack_interventions(std::span<const float> packed) {
  std::vector<Intervention> interventions;
  while (!packed.empty()) {
    const Prefix prefix = prefix_of(packed);
    const ByteView bytes(reinterpret_cast<const std::uint8_t*>(packed.data()) + sizeof prefix, prefix.bytes);
    interventions.push_back(decode<Intervention>(bytes));
    packed = packed.subspan(prefix.values());
  }
  return interventions;
}

}  // namespace myelin
