#include <algorithm>
#include <cstring>

#include "cli/csv_numbers.h"
#include "cli/exporters.h"
#include "client/spike_reader.h"
#include "client/value_reader.h"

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
  out.write("tick,module,population,neuron\n");
  Repeated head;
  visit_all(reader, selection, out, [&](Tick tick, ModuleId module, std::span<const NeuronId> neurons) {
    for (auto neuron = neurons.begin(); neuron != neurons.end();) {
      const Population& population = population_of(modules[module], *neuron);
      head.assign(text_of(fmt::format_int(tick)),
                  labels[module][&population - modules[module].populations.data()]);
      for (const NeuronRange range = population.neurons; neuron != neurons.end() && *neuron < range.last;
           ++neuron) {
        out.wrote(put(head.put(out.room(head.room() + kNumberBytes)), *neuron - range.first, '\n'));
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
  Repeated time;
  visit_all(reader, selection, out, [&](Tick tick, ModuleId module, std::span<const NeuronId> neurons) {
    if (!neurons.empty()) time.assign(text_of(fmt::format_int(tick + 1)), ".000\n");
    for (const NeuronId neuron : neurons) {
      out.wrote(time.put(put(out.room(kNumberBytes + time.room()), first_sender[module] + neuron, '\t')));
    }
  });
}

void export_probes_csv(const RunFolder& run, const Selection& selection, Output& out) {
  const Model& model = run.setup()->model;
  std::vector<std::vector<std::string>> labels;
  for (const Probe& probe : model.probes) {
    const ModuleSpec& module = model.modules[probe.of.module];
    auto& of_probe = labels.emplace_back();
    for (const NeuronRange& range : probe.of.ranges) {
      const Population& population = population_of(module, range.first);
      for (NeuronId neuron = range.first; neuron < range.last; ++neuron) {
        of_probe.push_back(fmt::format("{},{},{},{},", module.name, population.name,
                                       neuron - population.neurons.first, probe.variable));
      }
    }
  }
  ValueReader reader(run, ValueReader::Kind::kProbes, selection);
  out.write("tick,module,population,neuron,variable,value\n");
  visit_all(reader, selection, out, [&](Tick tick, std::uint32_t probe, std::span<const float> values) {
    for (std::size_t index = 0; index < values.size(); ++index) {
      const std::string& label = labels[probe][index];
      char* at = put(out.room(label.size() + 2 * kNumberBytes), tick, ',');
      out.wrote(put(std::ranges::copy(label, at).out, values[index], '\n'));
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
