// The inner loops that put a banded bundle's synapses in buckets, and sum them when they are due.
#pragma once

#include "engine/buckets.h"
#include "engine/synapse_kernels.h"

namespace myelin::engine {

// Synapses under way that have the same targets and the same distribution of weights, whatever their bundles.
struct WaitingSynapses {
  // What a strip's words are drawn from.
  struct Stream {
    Key key;
    std::uint32_t strip;  // among all of its bundle's
  };

  bool has(Step step) const { return words.has(step) || subrows.has(step); }

  // Any of their strips.
  const Bundle* bundle;
  std::uint32_t strip;
  int shift;  // from its unit to that of the sums
  std::uint32_t usual_subrow = 0;
  std::vector<Stream> streams;
  // A queued bundle's synapses wait one by one, as their random words.
  Buckets<std::uint32_t> words;
  // Any other's wait as subrows, still undrawn: 16 bits each of the stream and the size, and 32 of the row.
  Buckets<std::uint64_t> subrows;
};

// One strip of a bundle, and where its synapses wait.
struct BandedStrip {
  const std::uint8_t* entries_of(NeuronId neuron) const { return table.address(neuron - sources.first, 0); }

  NeuronRange sources;
  SubrowTable::Words table;
  std::uint32_t rows_per_source;
  std::uint32_t waits;
  std::uint32_t usual_subrow;
  std::uint32_t stream;
  const DelayDraw* delays;
  WaitingSynapses* waiting;
};

// `due` is the step in which the spikes' least delay ends.
void put_in_buckets(const BandedStrip& strip, std::span<const NeuronId> spikes, Step due);

// Empties a step's buckets. Returns how many synapses they held.
std::uint64_t sum_buckets(WaitingSynapses& waiting, Step step, const StripSums& to);

}  // namespace myelin::engine
