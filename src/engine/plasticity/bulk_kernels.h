// The inner loop of the rules that single precision is enough for. It changes a vector of synapses at a time,
// where they lie.
#pragma once

#include "engine/plasticity/appended.h"
#include "engine/plasticity/kernel_terms.h"
#include "engine/plasticity/sent_weights.h"
#include "engine/plasticity/synapses.h"

namespace myelin::engine {

struct BulkJob {
  PlasticSynapses& synapses;
  NeuronRange slots;  // of the strip
  const BulkTerms& terms;
  std::span<const RowTerms> visits;  // some of those
  const std::uint32_t* firsts;       // the places of their subrows
  const std::uint32_t* ends;
  std::size_t located;  // how many of those there are, with the subrows that come next
  bool spiking;         // or they settle
  bool stores;
  SentWeights* sent;  // or none, to send nothing
  // Gets the places of the synapses that are left as they were, since their terms do not tell enough.
  Appended<std::uint32_t>& leftovers;
};

// Returns the checksum.
std::uint32_t visit_in_bulk(const BulkJob& job);

// Adds to every spike's code, up to the largest.
void age_codes(std::span<TargetRecord> records, std::uint16_t more);

}  // namespace myelin::engine
