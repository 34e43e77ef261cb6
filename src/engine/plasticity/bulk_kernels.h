// The inner loops, which change a vector of synapses at a time.
#pragma once

#include "engine/plasticity/kernel_terms.h"
#include "engine/plasticity/synapses.h"
#include "engine/synapse_kernels.h"

namespace myelin::engine {

// A synapse that a kernel has left as it was, since its terms do not tell enough.
struct Leftover {
  std::uint32_t visit;  // among those given
  std::uint32_t index;  // in its subrow
  std::uint32_t slot;
};

struct BulkJob {
  PlasticSynapses& synapses;
  std::uint32_t strip;
  const BulkTerms& terms;
  std::span<const RowTerms> visits;  // some of those
  const std::uint32_t* firsts;       // the places of their subrows
  const std::uint32_t* ends;
  bool spiking;  // or they settle
  bool stores;
  const StripSums* sums;  // or none, to send nothing
  std::vector<Leftover>& leftovers;

  NeuronRange slots() const { return synapses.shape.slots_of_strip(strip); }
};

// Of some visits.
struct Tally {
  std::uint64_t events = 0;
  std::uint32_t checksum = 0;
  void add(const Tally& more) { *this = {events + more.events, checksum + more.checksum}; }
};

Tally visit_in_bulk(const BulkJob& job);

// Adds to every spike's code, up to the largest.
void age_codes(std::span<TargetRecord> records, std::uint16_t more);

}  // namespace myelin::engine
