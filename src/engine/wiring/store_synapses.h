// Sorts synapses into a bundle's subrows, a few sources at a time, so that the work stays in cache.
#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

// Makes the bundle's empty table and columns, for the synapses that are kept of all that it has.
void make_room(Bundle& bundle, std::uint64_t synapses, std::uint64_t of_all, std::uint64_t largest_degree);

// Fills in the table. Each thread needs its own.
class SubrowSorter {
 public:
  explicit SubrowSorter(Bundle& bundle) : bundle_(bundle) {}

  // Takes the subrow of each synapse of these sources, counting from the first source's first, and replaces
  // it with the synapse's place, counting from `before`.
  void sort(NeuronRange sources, std::uint64_t before, std::span<std::uint32_t> subrows);
  // For synapses that are in order: the first gives room for their subrows' sizes, and the second takes
  // those.
  std::span<std::uint32_t> zero_sizes(NeuronRange sources);
  void set_sizes(NeuronRange sources, std::uint64_t before);

 private:
  Bundle& bundle_;
  std::vector<std::uint32_t> counters_;
};

// One source's synapses, in columns.
struct NewSynapses {
  std::vector<std::uint32_t> target;  // within the group
  std::vector<std::uint32_t> row;     // of the source's
  std::vector<std::uint32_t> listed;  // from listed_word(), or empty
};

// `weight` is in the bundle's unit.
std::uint32_t listed_word(const StoredSynapses& stored, float weight, std::uint32_t wait);

// How many synapses a source has.
struct Degree {
  std::uint32_t all = 0;
  std::uint32_t kept = 0;
  void count(std::uint32_t target, NeuronRange kept_targets) {
    ++all;
    kept += target - kept_targets.first < kept_targets.size() ? 1 : 0;
  }
};

// For rules that can give any source's synapses: `write` sets all that `degree_of` says.
void store_by_source(Bundle& bundle, double work, Parallel& parallel,
                     const std::function<Degree(std::uint32_t source)>& degree_of,
                     const std::function<void(std::uint32_t source, NewSynapses&)>& write);

}  // namespace myelin::engine
