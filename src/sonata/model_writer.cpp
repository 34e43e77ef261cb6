#include "sonata/model_writer.h"

#include <fmt/compile.h>

#include <charconv>
#include <fstream>
#include <ranges>

#include "base/errors.h"
#include "model/cells.h"
#include "model/load.h"
#include "model/npy_file.h"

namespace myelin::sonata {
namespace {

namespace fs = std::filesystem;

constexpr const char* kArraysFile = "arrays.npy";

class ModelWriter {
 public:
  ModelWriter(const Network& network, fs::path folder) : network_(network), folder_(std::move(folder)) {
    std::error_code error;
    if (fs::create_directories(folder_, error)) made_.push_back(folder_);
    if (error) throw InputError(fmt::format("cannot make {}: {}", folder_.string(), error.message()));
  }
  ModelWriter(const ModelWriter&) = delete;
  ~ModelWriter() {
    std::error_code ignored;
    for (const fs::path& path : std::views::reverse(made_)) fs::remove(path, ignored);
  }

  fs::path write() {
    add("the step", fmt::format("step = {}\n", in_ms(1, network_.steps)));
    write_file(kArraysFile, [&](std::ostream& arrays) {
      arrays << npy_header(0);
      add_modules(arrays);
      arrays.seekp(0) << npy_header(numbers_);
    });
    for (const Clamp& clamp : network_.clamps) add_stimulus(clamp);
    for (const auto& [ends, edges] : network_.edges)
      add_projection(network_.cells[ends.first], network_.cells[ends.second], edges);
    write_file("nodes.csv", [&](std::ostream& out) { list_nodes(out); });
    check_with_loader();
    // Last, so that an import that is killed leaves no model with a part of its synapses.
    write_file("model.toml", [&](std::ostream& out) { out << text_; });
    made_.clear();
    return folder_ / "model.toml";
  }

 private:
  static std::string group(const Cells& cells) { return cells.module + "." + cells.name; }

  void write_file(const std::string& name, const std::function<void(std::ostream&)>& fill) {
    const fs::path path = made_.emplace_back(folder_ / name);
    std::ofstream out(path, std::ios::binary);
    if (out) fill(out);
    if (out) out.close();
    if (!out)
      throw DiskError(
          fmt::format("cannot write {}: {}", path.string(), std::generic_category().message(errno)));
  }

  // `subject` is what the lines stand for in the network.
  void add(std::string subject, const std::string& lines) {
    subjects_[lines_ + 1] = std::move(subject);
    lines_ += std::ranges::count(lines, '\n');
    text_ += lines;
  }

  std::string in_arrays(const std::vector<double>& numbers, std::ostream& arrays) {
    arrays.write(reinterpret_cast<const char*>(numbers.data()), std::ssize(bytes_of(numbers)));
    numbers_ += numbers.size();
    return fmt::format("{{ file = \"{}\", range = [{}, {}] }}", kArraysFile, numbers_ - numbers.size(),
                       numbers_);
  }

  void add_modules(std::ostream& arrays) {
    std::vector<std::string> done;
    for (const Cells& first : network_.cells) {
      if (std::ranges::count(done, first.module) != 0) continue;
      done.push_back(first.module);
      add("nodes " + in_quotes(first.name), fmt::format("\n[[module]]\nname = \"{}\"\n", first.module));
      for (const Cells& cells : network_.cells) {
        if (cells.module == first.module) add_population(cells, arrays);
      }
    }
  }

  void add_population(const Cells& cells, std::ostream& arrays) {
    const CellSpec& spec = spec_of(cells.model->cell);
    std::string params;
    std::string initial;
    for (const auto& [name, values] : cells.values) {
      const bool varies = std::ranges::adjacent_find(values, std::not_equal_to()) != values.end();
      const bool is_variable = std::ranges::count(spec.variables, name) != 0;
      (is_variable ? initial : params) +=
          fmt::format("{}.{} = {}\n", is_variable ? "initial" : "params", name,
                      varies ? in_arrays(values, arrays) : fmt::to_string(values.front()));
    }
    if (cells.model == &virtual_model()) {
      std::vector<double> pairs;
      for (const auto& [neuron, step] : cells.spikes)
        pairs.insert(pairs.end(), {1.0 * neuron, in_ms(step, network_.steps)});
      params = fmt::format("params.spike_ticks = {}\n", in_arrays(pairs, arrays));
    }
    add("nodes " + in_quotes(cells.name),
        fmt::format("\n[[module.population]]\nname = \"{}\"\nsize = {}\ncell = \"{}\"\n{}{}", cells.name,
                    cells.node_ids.size(), spec.name, params, initial));
  }

  void add_stimulus(const Clamp& clamp) {
    const Cells& cells = network_.cells[clamp.cells];
    add("a current into " + in_quotes(cells.name),
        fmt::format("\n[[stimulus]]\nto = \"{}[{}:{}]\"\ncurrent = {}\nstart = {}\nstop = {}\n", group(cells),
                    clamp.neurons.first, clamp.neurons.last, clamp.current,
                    ms_text(clamp.start, network_.steps), ms_text(clamp.stop, network_.steps)));
  }

  void add_projection(const Cells& from, const Cells& to, const std::deque<Edge>& edges) {
    const std::string file = fmt::format("{}.{}.csv", from.name, to.name);
    write_file(file, [&](std::ostream& out) {
      out << "source,target,weight,delay\n";
      for (const Edge& edge : edges)
        out << fmt::format(FMT_COMPILE("{},{},{},{}\n"), edge.source, edge.target, edge.weight,
                           in_ms(edge.delay, network_.steps));
    });
    add(fmt::format("edges from {} to {}", in_quotes(from.name), in_quotes(to.name)),
        fmt::format("\n[[projection]]\nfrom = \"{}\"\nto = \"{}\"\nconnect = {{ file = \"{}\" }}\n",
                    group(from), group(to), file));
  }

  void list_nodes(std::ostream& out) const {
    out << "module,population,neuron,node_id\n";
    for (const Cells& cells : network_.cells) {
      for (std::size_t neuron = 0; const std::uint32_t id : cells.node_ids)
        out << fmt::format(FMT_COMPILE("{},{},{},{}\n"), cells.module, cells.name, neuron++, id);
    }
  }

  // Its refusal names a line that the user will never see, so the line's subject takes that place.
  void check_with_loader() const {
    const fs::path file = folder_ / "model.toml";
    try {
      parse_model(text_, file);
    } catch (const InputError& error) {
      std::string_view cause = error.what();
      if (!cause.starts_with(file.string() + ":")) throw;
      cause.remove_prefix(file.string().size() + 1);
      std::size_t line = 0;
      std::from_chars(cause.begin(), cause.end(), line);
      const std::string subject = line == 0 ? "the model" : std::prev(subjects_.upper_bound(line))->second;
      throw InputError(
          fmt::format("{}, in Myelin's names and units:{}", subject, cause.substr(cause.find(' '))));
    }
  }

  const Network& network_;
  fs::path folder_;
  std::vector<fs::path> made_;
  std::string text_;
  std::size_t lines_ = 0;
  std::map<std::size_t, std::string> subjects_;  // by their first lines
  std::size_t numbers_ = 0;                      // in the file of arrays
};

}  // namespace

fs::path write_model(const Network& network, const fs::path& folder) {
  return ModelWriter(network, folder).write();
}

}  // namespace myelin::sonata
