#include <utility>

#include "model/limits.h"
#include "model/whole_ticks.h"
#include "sonata/node_sets.h"

namespace myelin::sonata {
namespace {

constexpr limits::Bounds kInputTime{0, 1e12};

// Adds one input of the simulation to the network.
class InputReader {
 public:
  InputReader(const Config& config, const Setting& input, Network& network)
      : config_(config), input_(input), network_(network) {}

  void read() {
    const Value type = input_.at("input_type").value();
    const Value module = input_.at("module").value();
    const bool spikes = type.is_among({"spikes"}) && module.is_among({"h5", "hdf5", "sonata", "csv"});
    if (!spikes && !(type.is_among({"current_clamp"}) && module.is_among({"IClamp"})))
      return refuse(fmt::format("the input_type {} with the module {}", type.shown(), module.shown()));
    set_ = select_nodes(input_.at("node_set"), config_, network_);
    if (!spikes) return read_clamps();
    const std::optional<Setting> parrots = input_.find("use_parrot_neurons");
    relayed_ = parrots && parrots->value().number_or(0) != 0;
    if (relayed_)
      network_.changes.add(about("its nodes fire a step later, in the place of use_parrot_neurons"));
    const std::filesystem::path file = input_.at("input_file").path();
    module.is_among({"csv"}) ? read_text_spikes(file) : read_hdf5_spikes(Hdf5Object::open(file).at("spikes"));
    network_.changes.add(about("a spike of a node outside its node_set is left out"), outside_);
  }

 private:
  std::string about(std::string_view what) const {
    return fmt::format("input {}: {}", in_quotes(input_.key()), what);
  }
  void refuse(std::string_view what) { network_.refusals.add(about(what)); }

  // For a file that names none.
  const std::string& only_population() const {
    if (set_.size() > 1)
      input_.fail("has a node_set of several populations, and a file that does not tell them apart");
    return set_.begin()->first;
  }

  void read_text_spikes(const std::filesystem::path& file) {
    read_records(file, {"node_ids", "timestamps"}, [&](Record spike) {
      const std::string* population = std::get_if<std::string>(&spike["population"]);
      add_spike(population != nullptr ? *population : only_population(), spike["node_ids"].number_or(0),
                spike["timestamps"].number_or(0));
    });
  }

  void read_hdf5_spikes(const Hdf5Object& root) {
    if (root.find("timestamps")) return add_spikes(only_population(), root);
    for (const std::string& population : root.names()) add_spikes(population, root.at(population));
  }

  void add_spikes(const std::string& population, const Hdf5Object& group) {
    const Hdf5Object stamps = group.at("timestamps");
    const std::string units = stamps.text_attribute("units").value_or("ms");
    if (units != "ms" && units != "s") return refuse("times in " + in_quotes(units));
    const double ms = units == "s" ? 1000 : 1;
    const std::vector<double> times = stamps.numbers();
    const std::vector<std::uint32_t> ids = group.at(group.find("gids") ? "gids" : "node_ids").ids();
    if (ids.size() != times.size())
      group.fail(fmt::format("has {} timestamps for {} ids", times.size(), ids.size()));
    for (std::size_t spike = 0; spike < ids.size(); ++spike)
      add_spike(population, ids[spike], times[spike] * ms);
  }

  void add_spike(const std::string& population, double id, double ms) {
    const auto chosen = set_.find(population);
    const std::optional<std::uint32_t> row =
        chosen == set_.end() ? std::nullopt : network_.nodes.at(population).row_of(id);
    if (!row || !chosen->second[*row]) {
      ++outside_;
      return;
    }
    const Place place = network_.nodes.at(population).places[*row];
    if (place.cells == Place::kRefused) return;
    Cells& cells = network_.cells[place.cells];
    if (cells.model != &virtual_model()) return refuse("a spike of a node that is not virtual");
    if (!kInputTime.hold(ms)) return refuse("a spike whose time is negative, or no number in range");
    // A spike counts as fired at the end of its step, so a time between two goes to the later, as in NEST.
    cells.spikes.emplace_back(place.neuron, steps_covering(snapped(ms), network_.steps) - (relayed_ ? 0 : 1));
  }

  void read_clamps() {
    if (!input_.find("amp")) return refuse("a current_clamp without amp, delay and duration");
    const std::vector<Setting> amplitudes = input_.at("amp").items();
    const std::vector<Setting> delays = input_.at("delay").items();
    const std::vector<Setting> durations = input_.at("duration").items();
    if (delays.size() != amplitudes.size() || durations.size() != amplitudes.size())
      input_.fail("must have one delay and one duration for each amp");
    std::multimap<Step, std::pair<Step, double>> pulses;  // the end and the amplitude, by the start
    for (std::size_t pulse = 0; pulse < amplitudes.size(); ++pulse) {
      const double delay = delays[pulse].number();
      const double duration = durations[pulse].number();
      if (!kInputTime.hold(delay) || !kInputTime.hold(duration))
        return refuse("a delay or duration that is negative, or out of range");
      pulses.emplace(nearest_step(delay),
                     std::pair(nearest_step(delay + duration), amplitudes[pulse].number()));
    }
    const std::vector<Place> places = chosen_places();
    for (auto pulse = pulses.begin(); pulse != pulses.end();) {
      const Step start = pulse->first;
      auto [stop, amplitude] = pulse->second;
      ++pulse;
      // BMTK makes one current of them, which has one amplitude at a time.
      if (pulse != pulses.end() && pulse->first < stop) {
        stop = pulse->first;
        network_.changes.add(about("a pulse ends where the next begins, as in BMTK"));
      }
      if (start <= 1)
        network_.changes.add(about("a pulse whose delay is at most a step acts, while BMTK skips it"));
      add_clamp(places, amplitude, start, stop);
    }
  }

  Step nearest_step(double ms) {
    if (!whole_steps(ms, network_.steps))
      network_.changes.add(about("a time is rounded to the nearest step"));
    return std::llround(ms * network_.steps);
  }

  // Ascending.
  std::vector<Place> chosen_places() {
    std::vector<Place> places;
    for (const auto& [population, chosen] : set_) {
      for (std::size_t row = 0; const Place& place : network_.nodes.at(population).places) {
        if (!chosen[row++] || place.cells == Place::kRefused) continue;
        if (network_.cells[place.cells].model == &virtual_model()) refuse("a current into a virtual node");
        places.push_back(place);
      }
    }
    std::ranges::sort(places);
    return places;
  }

  void add_clamp(const std::vector<Place>& places, double amplitude, Step start, Step stop) {
    for (auto place = places.begin(); start < stop && place != places.end();) {
      const double current = amplitude / network_.cells[place->cells].model->current_divisor;
      Clamp clamp{place->cells, {place->neuron, place->neuron}, current, start, stop};
      for (; place != places.end() && *place == Place{clamp.cells, clamp.neurons.last}; ++place)
        ++clamp.neurons.last;
      network_.clamps.push_back(clamp);
    }
  }

  const Config& config_;
  const Setting& input_;
  Network& network_;
  NodeSet set_;
  std::size_t outside_ = 0;
  bool relayed_ = false;
};

// A source fires at most once in a step, and not before the first has ended.
void spread_spikes(Cells& cells, Findings& changes) {
  std::ranges::sort(cells.spikes);
  std::size_t moved = 0;
  NeuronId last = 0;
  Step free = 0;
  for (auto& [neuron, step] : cells.spikes) {
    if (std::exchange(last, neuron) != neuron) free = 0;
    if (step < free) ++moved;
    step = std::max(step, free);
    free = step + 1;
  }
  changes.add(fmt::format("nodes {}: a spike at 0 ms, or in the step of another, goes to the next free step",
                          in_quotes(cells.name)),
              moved);
}

}  // namespace

void read_inputs(const Config& config, Network& network) {
  for (const Setting& input : config.enabled("inputs")) InputReader(config, input, network).read();
  if (!network.clamps.empty())
    network.changes.add("currents flow at their stated times, a step before they do in BMTK");
  for (Cells& cells : network.cells) {
    if (cells.model != &virtual_model()) continue;
    if (cells.spikes.empty())
      network.changes.add(fmt::format("nodes {}: no input gives them spikes", in_quotes(cells.name)));
    spread_spikes(cells, network.changes);
  }
}

}  // namespace myelin::sonata
