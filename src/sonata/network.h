// A SONATA network on its way to a model.
#pragma once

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
  std::vector<std::string> lines() const {
    std::vector<std::string> lines;
    lines.reserve(counts_.size() + 1);
    for (const auto& [sentence, count] : counts_)
      lines.push_back(count == 1 ? sentence : fmt::format("{} ({} times)", sentence, count));
    if (counts_.size() == kMost) lines.emplace_back("and perhaps more");
    return lines;
  }

 private:
  static constexpr std::size_t kMost = 100;
  std::map<std::string, std::size_t> counts_;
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

// Each adds its part, in this order. They throw InputError for files that are no sound SONATA.
void read_nodes(const Config& config, Network& network);
void read_edges(const Config& config, Network& network);
void read_inputs(const Config& config, Network& network);

}  // namespace myelin::sonata
