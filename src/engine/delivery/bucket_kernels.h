// The inner loops that put a banded bundle's synapses in buckets, and sum them when they are due.
#pragma once

#include "engine/delivery/buckets.h"
#include "engine/delivery/synapse_kernels.h"
#include "engine/delivery/waiting_subrows.h"

namespace myelin::engine {

// Synapses under way that have the same targets and the same distribution of weights, whatever their bundles.
struct WaitingSynapses {
  bool has(Step step) const { return words.has(step) || subrows.has(step); }

  // Any of their strips.
  const Bundle* bundle;
  std::uint32_t strip;
  int shift;     // from its unit to that of the sums
  int lifetime;  // of its tiles, roughly
  // A queued bundle's synapses wait one by one, as their random words.
  Buckets<std::uint32_t> words;
  // Any other's wait as subrows, still undrawn.
  WaitingSubrows subrows;
};

// One strip of a bundle, and where its synapses wait.
struct BandedStrip {
  const std::uint8_t* entries_of(NeuronId neuron) const { return table.address(neuron - sources.first, 0); }
  bool has_delays_of(const BandedStrip& other) const {
    return waits == other.waits && delays.shares_table_with(other.delays);
  }

  NeuronRange sources;
  SubrowTable::Words table;
  std::uint32_t rows_per_source;
  std::uint32_t waits;
  std::uint32_t usual_subrow;
  std::uint32_t width;
  Quad counter;  // of the first row's first words, with the bundle's key mixed in
  DelayDraw delays;
  WaitingSynapses* waiting;
};

struct Arrival {
  const BandedStrip* strip;
  std::span<const NeuronId> spikes;
  Step due;  // the step in which their least delay ends
};

// For arrivals of one round, which begins with the step `first`, that all wait in the same place.
void put_in_buckets(std::span<const Arrival> arrivals, Step first);

// Empties a step's buckets. Returns how many synapses they held.
std::uint64_t sum_buckets(WaitingSynapses& waiting, Step step, const StripSums& to);

}  // namespace myelin::engine
