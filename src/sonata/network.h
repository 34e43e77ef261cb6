// A SONATA network on its way to a model.
#pragma once

#include <fmt/ranges.h>

#include <deque>

#include "model/steps.h"
#include "sonata/attributes.h"
#include "sonata/cell_models.h"

namespace myelin::sonata {

// Sentences about a network, each with how often it applies.
class Findings {
 public:
  void add(const std::string& sentence, std::size_t count = 1) {
    if (count > 0 && (counts_.size() < kMost || counts_.contains(sentence))) counts_[sentence] += count;
  }
  void add_unused(const std::string& subject, const std::set<std::string>& names) {
    if (!names.empty()) unused_.push_back(fmt::format("{}: not used: {}", subject, fmt::join(names, ", ")));
  }
  std::vector<std::string> lines() const {
    std::vector<std::string> lines;
    lines.reserve(counts_.size() + 1);
    for (const auto& [sentence, count] : counts_)
      lines.push_back(count == 1 ? sentence : fmt::format("{} ({} times)", sentence, count));
    if (counts_.size() == kMost) lines.emplace_back("and perhaps more");
    lines.insert(lines.end(), unused_.begin(), unused_.end());
    return lines;
  }

 private:
  static constexpr std::size_t kMost = 100;
  std::map<std::string, std::size_t> counts_;
  std::vector<std::string> unused_;  // most populations have labels, which must not crowd the rest out
};

// The nodes of one SONATA population that have one cell model, which become one population of the model.
struct Cells {
  std::string name;
  std::string module;
  const CellModel* model = nullptr;
  std::vector<std::uint32_t> node_ids;                // ascending
  std::map<std::string, std::vector<double>> values;  // by parameter or variable
  std::vector<std::pair<NeuronId, Step>> spikes;      // of virtual nodes
};

// Where a node is in the model.
struct Place {
  static constexpr std::uint32_t kRefused = UINT32_MAX;
  std::uint32_t cells = kRefused;
  NeuronId neuron = 0;
  auto operator<=>(const Place&) const = default;
};

struct Nodes {
  Attributes attributes;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> rows;  // each node's id and row, ascending
  std::vector<Place> places;                                  // by row

  std::optional<std::uint32_t> row_of(double id) const;
};

struct Edge {
  NeuronId source;
  NeuronId target;
  float weight;
  std::uint32_t delay;  // in steps
};

struct Clamp {
  std::uint32_t cells;
  NeuronRange neurons;
  double current;
  Step start;
  Step stop;
};

struct Network {
  std::uint32_t steps = 1;  // in a tick
  std::map<std::string, Nodes> nodes;
  std::vector<Cells> cells;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::deque<Edge>>
      edges;  // by the cells at their two ends
  std::vector<Clamp> clamps;
  Findings refusals;  // what the model cannot express
  Findings changes;   // where it is not quite the network
};

// The names of the populations in `root` that the circuit's entry uses. The others go to `changes`.
std::vector<std::string> population_names(const Hdf5Object& root, const Setting& files, Findings& changes);

// Each adds its part, in this order. They throw InputError for files that are no sound SONATA.
void read_nodes(const Config& config, Network& network);
void read_edges(const Config& config, Network& network);
void read_inputs(const Config& config, Network& network);

}  // namespace myelin::sonata
