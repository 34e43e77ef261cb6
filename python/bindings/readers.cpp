// The saved record. Each `next` gives None if its time runs out, and raises StopIteration at the end.
#include "bindings.h"
#include "client/log_reader.h"
#include "client/reading/record_digest.h"
#include "client/reports/figures.h"
#include "client/reports/run_report.h"
#include "client/reports/run_status.h"
#include "client/spike_reader.h"
#include "client/value_reader.h"
#include "stream.h"

namespace myelin::python {
namespace {

// Blocks that are ready are joined until a batch has about this many spikes or values, or covers a chunk:
// enough to hide the cost of a call from Python, and still within the processor's cache.
constexpr std::size_t kBatchItems = 16'384;

// The ticks of a batch that is being filled.
struct Span {
  Tick start = -1;
  Tick stop = -1;
  std::size_t items = 0;

  void add(Tick tick, std::size_t count) {
    if (start < 0) start = tick;
    stop = tick + 1;
    items += count;
  }
  bool full() const { return items >= kBatchItems || stop - start >= kChunkTicks; }
  bool operator==(const Span&) const = default;
};

// After an error the batch ends with what it has, and the next meets that error again if it lasts.
template <class Reader>
bool extend(Reader& reader, const Span& span, const std::function<bool()>& read_block) {
  const Span before = span;
  try {
    return reader.wait(0) && read_block();
  } catch (const RunError&) {
    if (span != before) throw;
    return false;
  }
}

// False if the time ran out with nothing read.
template <class Reader>
bool fill(Reader& reader, double timeout, const Span& span, const std::function<bool()>& read_block) {
  const bool ready = without_gil([&] {
    if (!reader.wait(to_nanos(timeout))) return false;
    for (bool more = read_block(); more && !span.full();) more = extend(reader, span, read_block);
    return true;
  });
  if (ready && span.start < 0) throw py::stop_iteration();
  return ready;
}

// A vector would zero its memory first, and on one thread.
template <class T>
class Column {
 public:
  T* extend(std::size_t count, std::size_t expected) {
    if (size_ + count > capacity_) {
      capacity_ = std::max({size_ + count, 2 * capacity_, expected});
      const auto old = std::exchange(values_, std::make_unique_for_overwrite<T[]>(capacity_));
      std::copy_n(old.get(), size_, values_.get());
    }
    return values_.get() + std::exchange(size_, size_ + count);
  }
  py::array_t<T> to_array() && {
    if (!values_) return py::array_t<T>(0);
    const py::capsule owner(values_.get(), [](void* values) { delete[] static_cast<T*>(values); });
    return py::array_t<T>(size_, values_.release(), owner);
  }

 private:
  std::unique_ptr<T[]> values_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

struct NextSpikes {
  py::object operator()(SpikeReader& reader, double timeout) {
    Column<Tick> tick;
    Column<ModuleId> module;
    Column<NeuronId> neuron;
    Column<std::uint8_t> step;
    Span span;
    const SpikeReader::MakeRoom make_room = [&](Tick start, Tick stop, std::size_t spikes) {
      span.add(start, spikes);
      span.stop = stop;
      return SpikeColumns{tick.extend(spikes, expected), module.extend(spikes, expected),
                          neuron.extend(spikes, expected), step.extend(spikes, expected)};
    };
    if (!fill(reader, timeout, span, [&] { return reader.write_next(make_room); })) return py::none();
    expected = span.items + span.items / 8;
    return py::make_tuple(span.start, span.stop, std::move(tick).to_array(), std::move(module).to_array(),
                          std::move(neuron).to_array(), std::move(step).to_array());
  }

  std::size_t expected = 0;
};

py::object next_values(ValueReader& reader, double timeout) {
  std::map<std::uint32_t, std::vector<float>> rows;
  Span span;
  const auto add = [&](Tick tick, std::uint32_t index, std::span<const float> values) {
    span.add(tick, values.size());
    rows[index].insert(rows[index].end(), values.begin(), values.end());
  };
  if (!fill(reader, timeout, span, [&] { return reader.visit_next(add); })) return py::none();
  py::dict arrays;
  for (auto& [index, values] : rows) {
    const std::array shape{values.size() / reader.width(index), reader.width(index)};
    arrays[py::int_(index)] = to_array(std::move(values)).reshape(shape);
  }
  return py::make_tuple(span.start, span.stop, arrays);
}

// Empty at the end.
py::list next_inputs(const Closable<InputReader>& held) {
  std::vector<Input> inputs;
  without_gil([&, reader = held.get()] {
    for (std::size_t items = 0; items < kBatchItems; items += 1 + inputs.back().sample.values.size()) {
      std::optional<Input> input = reader->next();
      if (!input) break;
      inputs.push_back(std::move(*input));
    }
  });
  py::list rows;
  for (Input& input : inputs) {
    rows.append(py::make_tuple(input.sensor, input.sample.tick, input.late,
                               to_array(std::move(input.sample.values))));
  }
  return rows;
}

template <auto describe>
std::string json_of(const RunFolder& folder) {
  return json_text(describe(folder));
}

}  // namespace

void bind_readers(py::module_& module) {
  const py::call_guard<WithoutGil> released;
  module.def("status", json_of<run_status>, released);
  module.def("report", json_of<run_report>, released);
  module.def("digest", record_digest, released);

  py::class_<Selection>(module, "Selection")
      .def(py::init([](std::vector<std::string> modules, Tick start, std::optional<Tick> stop, bool follow) {
        return Selection{std::move(modules), start, stop.value_or(kNoEnd), follow};
      }));
  module.def("spikes", [](const RunFolder& folder, const Selection& selection) {
    return Stream::of(Closable<SpikeReader>(folder, selection), NextSpikes());
  });
  module.def("values", [](const RunFolder& folder, const Selection& selection, bool probes) {
    const auto kind = probes ? ValueReader::Kind::kProbes : ValueReader::Kind::kActuators;
    return Stream::of(Closable<ValueReader>(folder, kind, selection), next_values);
  });

  using Inputs = Closable<InputReader>;
  py::class_<Inputs>(module, "InputReader")
      .def(py::init([](const RunFolder& folder, const Selection& ticks) {
        return Inputs(folder, ticks.from, ticks.to);
      }))
      .def("next", next_inputs)
      .def("close", &Inputs::close);
}

}  // namespace myelin::python
