#include <algorithm>
#include <cstring>

#include "cli/csv_numbers.h"
#include "cli/exporters.h"
#include "client/spike_reader.h"
#include "client/value_reader.h"
#include "model/probe_values.h"

namespace myelin {
namespace {

// Text that begins or ends many rows. Copying it in fixed steps is several times faster than by its length.
class Repeated {
 public:
  void assign(std::string_view head, std::string_view tail) {
    size_ = head.size() + tail.size();
    if (text_.size() < size_ + kStep) text_.resize(size_ + kStep);
    std::ranges::copy(tail, std::ranges::copy(head, text_.data()).out);
  }
  std::size_t room() const { return size_ + kStep; }
  char* put(char* at) const {
    for (std::size_t done = 0; done < size_; done += kStep) std::memcpy(at + done, &text_[done], kStep);
    return at + size_;
  }

 private:
  static constexpr std::size_t kStep = 32;
  std::vector<char> text_;
  std::size_t size_ = 0;
};

std::string_view text_of(const fmt::format_int& number) { return {number.data(), number.size()}; }

template <class Reader, class Visit>
void visit_all(Reader& reader, const Selection& selection, Output& out, const Visit& visit) {
  do {
    if (selection.follow) out.flush_before_waiting_for(reader);
  } while (reader.visit_next(visit));
}

bool has_steps(const Model& model) {
  return std::ranges::any_of(model.modules, [](const ModuleSpec& module) { return module.steps > 1; });
}

// Ends a row with that value, and with the step if the table has such a column.
char* put_last(char* at, auto value, bool with_step, std::uint32_t step) {
  return with_step ? put(put(at, value, ','), step, '\n') : put(at, value, '\n');
}

// Writes a tick's spikes by time and then by sender, whatever their modules' steps.
class NestTick {
 public:
  void add(std::uint64_t sender, std::uint32_t step, std::uint32_t steps) {
    spikes_.emplace_back(((step + 1) * kTickLength + steps / 2) / steps, sender);
  }

  void write(Tick tick, Output& out) {
    if (!std::ranges::is_sorted(spikes_)) std::ranges::sort(spikes_);
    for (Nanos last = 0; const auto& [end, sender] : spikes_) {
      if (std::exchange(last, end) != end) {
        // NEST's three decimals, unless the time has more.
        std::string decimals = fmt::format(".{:06}", end % kTickLength);
        if (decimals.ends_with("000")) decimals.resize(decimals.size() - 3);
        time_.assign(text_of(fmt::format_int(tick + end / kTickLength)), decimals + '\n');
      }
      out.wrote(time_.put(put(out.room(kNumberBytes + time_.room()), sender, '\t')));
    }
    spikes_.clear();
  }

 private:
  std::vector<std::pair<Nanos, std::uint64_t>>
      spikes_;  // the end of the step within the tick, and the sender
  Repeated time_;
};

}  // namespace

void write_values(std::span<const float> values, Output& out) {
  char* at = out.room(values.size() * (kNumberBytes + 1) + 1);
  for (const float value : values) at = put(at, value, ' ');
  if (!values.empty()) --at;
  *at = '\n';
  out.wrote(at + 1);
}

void export_spikes_csv(const RunFolder& run, const Selection& selection, Output& out) {
  const std::vector<ModuleSpec>& modules = run.setup()->model.modules;
  std::vector<std::vector<std::string>> labels;
  for (const ModuleSpec& module : modules) {
    auto& of_module = labels.emplace_back();
    for (const Population& population : module.populations) {
      of_module.push_back(fmt::format(",{},{},", module.name, population.name));
    }
  }
  SpikeReader reader(run, selection);
  const bool with_step = has_steps(run.setup()->model);
  out.write(with_step ? "tick,module,population,neuron,step\n" : "tick,module,population,neuron\n");
  Repeated head;
  visit_all(reader, selection, out, [&](Tick tick, ModuleId module, std::span<const NeuronId> neurons) {
    const ByteView steps = reader.steps();
    for (auto neuron = neurons.begin(); neuron != neurons.end();) {
      const Population& population = population_of(modules[module], *neuron);
      head.assign(text_of(fmt::format_int(tick)),
                  labels[module][&population - modules[module].populations.data()]);
      for (const NeuronRange range = population.neurons; neuron != neurons.end() && *neuron < range.last;
           ++neuron) {
        char* at = head.put(out.room(head.room() + 2 * kNumberBytes));
        out.wrote(put_last(at, *neuron - range.first, with_step,
                           steps.empty() ? 0 : steps[neuron - neurons.begin()]));
      }
    }
  });
}

void export_spikes_nest(const RunFolder& run, const Selection& selection, Output& out) {
  std::vector<std::uint64_t> first_sender{1};
  for (const ModuleSpec& module : run.setup()->model.modules) {
    first_sender.push_back(first_sender.back() + module.size());
  }
  SpikeReader reader(run, selection);
  out.write("# Myelin version: " MYELIN_VERSION "\n# RecordingBackendASCII version: 2\nsender\ttime_ms\n");
  const Model& model = run.setup()->model;
  const ModuleId last = select_modules(model, selection.modules).back();
  NestTick spikes;
  visit_all(reader, selection, out, [&](Tick tick, ModuleId module, std::span<const NeuronId> neurons) {
    const ByteView steps = reader.steps();
    for (std::size_t index = 0; index < neurons.size(); ++index) {
      spikes.add(first_sender[module] + neurons[index], steps.empty() ? 0 : steps[index],
                 model.modules[module].steps);
    }
    if (module == last) spikes.write(tick, out);
  });
}

void export_probes_csv(const RunFolder& run, const Selection& selection, Output& out) {
  const Model& model = run.setup()->model;
  std::vector<std::vector<std::string>> labels;
  for (const Probe& probe : model.probes) {
    const ModuleSpec& module = model.modules[probe.of.module];
    auto& of_probe = labels.emplace_back();
    for (std::size_t column = 0; !probe.is_by_neuron() && column < probe.columns(); ++column) {
      const std::string& population = population_of(module, probe.of.ranges[0].first).name;
      of_probe.push_back(fmt::format("{},{},,{},", module.name, probe.of.ranges.size() == 1 ? population : "",
                                     column_name(probe, column)));
    }
    if (!probe.is_by_neuron()) continue;
    for (const NeuronRange& range : probe.of.ranges) {
      const Population& population = population_of(module, range.first);
      for (NeuronId neuron = range.first; neuron < range.last; ++neuron) {
        of_probe.push_back(fmt::format("{},{},{},{},", module.name, population.name,
                                       neuron - population.neurons.first, probe.variable));
      }
    }
  }
  ValueReader reader(run, ValueReader::Kind::kProbes, selection);
  const bool with_step = has_steps(model);
  out.write("tick,module,population,neuron,variable,value");
  out.write(with_step ? ",step\n" : "\n");
  visit_all(reader, selection, out, [&](Tick tick, std::uint32_t probe, std::span<const float> values) {
    const Probe& spec = model.probes[probe];
    auto value = values.begin();
    for (std::uint32_t row = 0; value != values.end(); ++row) {
      const std::uint32_t step = spec.sampled_step(tick, row, model.steps_of(spec.of)).value();
      for (const std::string& label : labels[probe]) {
        char* at = put(out.room(label.size() + 3 * kNumberBytes), tick, ',');
        out.wrote(put_last(std::ranges::copy(label, at).out, *value++, with_step, step));
      }
    }
  });
}

void export_actuators_csv(const RunFolder& run, const Selection& selection, Output& out) {
  ValueReader reader(run, ValueReader::Kind::kActuators, selection);
  out.write("actuator,tick,values\n");
  visit_all(reader, selection, out, [&](Tick tick, std::uint32_t actuator, std::span<const float> values) {
    out.print(FMT_COMPILE("{},{},"), run.setup()->model.actuators[actuator].name, tick);
    write_values(values, out);
  });
}

}  // namespace myelin
