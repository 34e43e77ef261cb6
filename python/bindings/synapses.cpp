// Synapses as columns: a model's, and a run's at a saved tick.
#include <atomic>

#include "bindings.h"
#include "fork/saved_synapses.h"
#include "model/load.h"

namespace myelin::python {
namespace {

struct Columns {
  // `list` passes the projection's synapses to its argument.
  Columns(const Model& model, const Projection& projection,
          const std::function<void(const VisitSynapses&)>& list)
      : steps(model.steps_of(projection.to)) {
    const auto room = static_cast<std::size_t>(projection.synapses() * 1.01);  // a count may be random
    std::apply([&](auto&... column) { (column.reserve(room), ...); },
               std::tie(source, target, weight, delay));
    list([&](std::span<const Synapse> batch) {
      append(source, batch, &Synapse::source);
      append(target, batch, &Synapse::target);
      append(weight, batch, &Synapse::weight);
      append(delay, batch, &Synapse::delay);
    });
  }

  template <class T>
  static void append(std::vector<T>& column, std::span<const Synapse> batch, T Synapse::* member) {
    column.resize(column.size() + batch.size());
    std::ranges::transform(batch, column.end() - std::ssize(batch), member);
  }

  py::array delays_in_ms() const {
    if (steps == 1) return to_array(std::vector<std::int32_t>(delay.begin(), delay.end()));
    std::vector<double> ms(delay.size());
    std::ranges::transform(delay, ms.begin(), [&](Step each) { return in_ms(each, steps); });
    return to_array(std::move(ms));
  }

  py::tuple to_arrays() && {
    return py::make_tuple(to_array(std::move(source)), to_array(std::move(target)),
                          to_array(std::move(weight)), delays_in_ms());
  }

  std::uint32_t steps;  // of the target, in a tick
  std::vector<NeuronId> source;
  std::vector<NeuronId> target;
  std::vector<float> weight;
  std::vector<std::uint16_t> delay;
};

py::tuple initial_synapses(const std::filesystem::path& file, std::uint32_t projection) {
  Columns columns = without_gil([&] {
    Model model = load_model(file);
    return Columns(model, model.projections.at(projection), [&](const VisitSynapses& visit) {
      for_each_initial_synapse(std::move(model), projection, visit);
    });
  });
  return std::move(columns).to_arrays();
}

std::uint64_t count_synapses(const std::filesystem::path& file, std::uint32_t projection) {
  return without_gil([&] {
    std::uint64_t count = 0;
    for_each_synapse(load_model(file), projection,
                     [&](std::span<const Synapse> some) { count += some.size(); });
    return count;
  });
}

using Members = py::array_t<NeuronId, py::array::c_style | py::array::forcecast>;

// Of synapses that are in order of source, target and delay.
py::array synapse_keys(const Members& sources, const Members& targets) {
  std::vector<std::uint64_t> keys;
  for (py::ssize_t index = 0; index < sources.size(); ++index)
    append_key(sources.at(index), targets.at(index), keys);
  return to_array(std::move(keys));
}

// Those into one module.
class ModuleSynapses {
 public:
  ModuleSynapses(const RunFolder& run, ModuleId module, unsigned threads)
      : setup_(run.setup()), synapses_(run, std::vector{module}, threads) {}

  py::tuple read(std::uint32_t projection, std::optional<Tick> tick) {
    const Projection& spec = setup_->model.projections.at(projection);
    const std::shared_ptr<SavedSynapses> synapses = synapses_.get();
    Columns columns = without_gil([&] {
      if (spec.learns()) {
        synapses->go_to(tick, {.interrupted = [this] { return closed_.load(); }});
      } else {
        synapses->go_to_without_learning(tick);
      }
      return Columns(setup_->model, spec,
                     [&](const VisitSynapses& visit) { synapses->for_each(projection, visit); });
    });
    return std::move(columns).to_arrays();
  }

  void close() {
    closed_ = true;
    synapses_.close();
  }

 private:
  const std::shared_ptr<const Setup> setup_;
  Closable<SavedSynapses> synapses_;
  std::atomic<bool> closed_ = false;
};

}  // namespace

py::tuple synapse_columns(const Model& model, std::uint32_t projection,
                          const std::function<void(const VisitSynapses&)>& list) {
  return without_gil([&] { return Columns(model, model.projections.at(projection), list); }).to_arrays();
}

void bind_synapses(py::module_& module) {
  module.def("synapses", initial_synapses);
  module.def("count_synapses", count_synapses);
  module.def("synapse_keys", synapse_keys);
  py::class_<ModuleSynapses>(module, "SavedSynapses")
      .def(py::init<const RunFolder&, ModuleId, unsigned>())
      .def("read", &ModuleSynapses::read)
      .def("close", &ModuleSynapses::close);
}

}  // namespace myelin::python
