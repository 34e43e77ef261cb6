// A SONATA spike report, with a population "module.population" for each one that is recorded.
#include <hdf5.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "cli/exporters.h"
#include "client/reports/fork_facts.h"
#include "client/spike_reader.h"

namespace myelin {
namespace {

constexpr std::size_t kSpikesInMemory = std::size_t{1} << 20;
constexpr hsize_t kLeastChunk = 256;
constexpr hsize_t kLargestChunk = 65'536;

template <class Result>
Result checked(Result result) {
  if (result >= 0) return result;
  throw DiskError("cannot write the SONATA file: " + std::generic_category().message(errno));
}

// An open HDF5 object of any kind.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(checked(id)) {}
  Handle(const Handle&) = delete;
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }

  operator hid_t() const { return id_; }
  // Closing writes what is cached, so it can fail.
  void close() { checked(H5Idec_ref(std::exchange(id_, -1))); }

 private:
  hid_t id_;
};

void set_attribute(hid_t object, const char* name, hid_t type, const void* values, hsize_t count = 1) {
  const Handle space(count == 1 ? H5Screate(H5S_SCALAR) : H5Screate_simple(1, &count, nullptr));
  const Handle attribute(H5Acreate2(object, name, type, space, H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute, type, values));
}

void set_text(hid_t object, const char* name, const char* value, H5T_cset_t characters) {
  const Handle text(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(text, H5T_VARIABLE));
  checked(H5Tset_cset(text, characters));
  set_attribute(object, name, text, static_cast<const void*>(&value));
}

void describe_fork(hid_t file, const Setup& setup) {
  const nlohmann::ordered_json facts = fork_facts(setup);
  for (const auto& [key, fact] : facts.items()) {
    const std::string name = "fork_" + key;
    if (fact.is_string()) {
      set_text(file, name.c_str(), fact.get<std::string>().c_str(), H5T_CSET_UTF8);
    } else {
      const auto number = fact.get<std::uint64_t>();
      set_attribute(file, name.c_str(), H5T_NATIVE_UINT64, &number);
    }
  }
}

void mark_sorted_by_time(hid_t group) {
  const Handle sorting(H5Tenum_create(H5T_NATIVE_UINT8));
  std::uint8_t value = 0;
  for (const char* name : {"none", "by_id", "by_time"}) {
    checked(H5Tenum_insert(sorting, name, &value));
    ++value;
  }
  const std::uint8_t by_time = 2;
  set_attribute(group, "sorting", sorting, &by_time);
}

hid_t create_column(hid_t group, const char* name, hid_t type, hsize_t chunk) {
  const hsize_t empty = 0;
  const hsize_t unlimited = H5S_UNLIMITED;
  const Handle space(H5Screate_simple(1, &empty, &unlimited));
  const Handle properties(H5Pcreate(H5P_DATASET_CREATE));
  checked(H5Pset_chunk(properties, 1, &chunk));
  return H5Dcreate2(group, name, type, space, H5P_DEFAULT, properties, H5P_DEFAULT);
}

void extend_column(hid_t group, const char* name, hid_t type, const void* values, hsize_t at, hsize_t count) {
  Handle column(H5Dopen2(group, name, H5P_DEFAULT));
  const hsize_t size = at + count;
  checked(H5Dset_extent(column, &size));
  const Handle in_file(H5Dget_space(column));
  const Handle in_memory(H5Screate_simple(1, &count, nullptr));
  checked(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, &at, nullptr, &count, nullptr));
  checked(H5Dwrite(column, type, in_memory, in_file, H5P_DEFAULT, values));
  column.close();
}

// One population's spikes on their way to the file.
struct SpikeReport {
  std::string name;  // empty if it is left out
  std::vector<double> timestamps;
  std::vector<std::uint64_t> node_ids;
  hsize_t written = 0;
  bool created = false;

  void create(hid_t spikes) {
    const Handle group(H5Gcreate2(spikes, name.c_str(), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
    mark_sorted_by_time(group);
    // Sized by the first batch, so that thousands of small populations do not each take a large chunk.
    const hsize_t chunk = std::clamp<hsize_t>(timestamps.size(), kLeastChunk, kLargestChunk);
    Handle(create_column(group, "node_ids", H5T_STD_U64LE, chunk)).close();
    const Handle times(create_column(group, "timestamps", H5T_IEEE_F64LE, chunk));
    set_text(times, "units", "ms", H5T_CSET_ASCII);
    created = true;
  }

  void write(hid_t spikes) {
    if (name.empty()) return;
    if (!created) create(spikes);
    if (timestamps.empty()) return;
    const Handle group(H5Gopen2(spikes, name.c_str(), H5P_DEFAULT));
    extend_column(group, "timestamps", H5T_NATIVE_DOUBLE, timestamps.data(), written, timestamps.size());
    extend_column(group, "node_ids", H5T_NATIVE_UINT64, node_ids.data(), written, node_ids.size());
    written += timestamps.size();
    // Their memory goes too, or populations that burst in turn would each keep a whole batch's worth.
    timestamps = std::vector<double>();
    node_ids = std::vector<std::uint64_t>();
  }
};

// By module and population.
std::vector<std::vector<SpikeReport>> reports_for(const Model& model, const Selection& selection) {
  std::vector<std::vector<SpikeReport>> reports(model.modules.size());
  for (const ModuleId id : select_modules(model, selection.modules)) {
    const ModuleSpec& module = model.modules[id];
    for (const Population& population : module.populations) {
      reports[id].push_back({population.record ? module.name + "." + population.name : ""});
    }
  }
  return reports;
}

void write_spikes(const RunFolder& run, const Selection& selection, hid_t spikes) {
  const Model& model = run.setup()->model;
  std::vector<std::vector<SpikeReport>> reports = reports_for(model, selection);
  std::size_t held = 0;
  SpikeReader reader(run, selection);
  std::vector<std::pair<std::uint32_t, NeuronId>> by_step;
  const auto add = [&](Tick tick, ModuleId id, std::span<const NeuronId> neurons) {
    held += neurons.size();
    const ModuleSpec& module = model.modules[id];
    for (auto neuron = neurons.begin(); neuron != neurons.end();) {
      const Population& population = population_of(module, *neuron);
      SpikeReport& report = reports[id][&population - module.populations.data()];
      by_step.clear();
      for (; neuron != neurons.end() && *neuron < population.neurons.last; ++neuron) {
        by_step.emplace_back(module.steps == 1 ? 0 : reader.steps()[neuron - neurons.begin()],
                             *neuron - population.neurons.first);
      }
      if (module.steps > 1) std::ranges::sort(by_step);
      for (const auto& [step, node] : by_step) {
        report.node_ids.push_back(node);
        report.timestamps.push_back(in_ms(tick * module.steps + step + 1, module.steps));
      }
    }
  };
  for (bool more = true; more; held = 0) {
    while (more && held < kSpikesInMemory) more = reader.visit_next(add);
    for (std::vector<SpikeReport>& of_module : reports) {
      for (SpikeReport& report : of_module) report.write(spikes);
    }
  }
}

}  // namespace

void export_spikes_sonata(const RunFolder& run, const Selection& selection, Output& out) {
  if (out.partial().empty()) throw InputError("a SONATA report cannot go to a pipe: give --output FILE");
  H5dont_atexit();  // its cleanup crashes on a file that could not be closed
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  Handle file(H5Fcreate(out.partial().c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT));
  const std::uint32_t magic = 0x0A7A;
  const std::array<std::uint32_t, 2> version{0, 1};
  set_attribute(file, "magic", H5T_NATIVE_UINT32, &magic);
  set_attribute(file, "version", H5T_NATIVE_UINT32, version.data(), version.size());
  describe_fork(file, *run.setup());
  write_spikes(run, selection, Handle(H5Gcreate2(file, "spikes", H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)));
  file.close();
}

}  // namespace myelin
