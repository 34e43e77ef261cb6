// The inner loops of the rules that can change a vector of synapses at a time.
#pragma once

#include "engine/plasticity/synapses.h"
#include "engine/synapse_kernels.h"

namespace myelin::engine {

// All that most synapses need to know of their target, in one load.
struct alignas(16) TargetRecord {
  float trace = 0;
  std::array<std::uint16_t, 6> spikes{};  // the newest first; see SpikeCodes
};

// A code is the bits of a float from its 12th on.
inline constexpr int kCodeShift = 12;

// Of a row's visit.
struct RowTerms {
  std::uint32_t row = 0;
  std::uint32_t seed = 0;   // of its dither
  float scale = 0;          // from a target's spike to its pair's share; under tsodyks, the share released
  std::uint32_t limit = 0;  // the bits of the float that the stretch's spikes are under
  float depression = 0;     // the share for a target's trace of 1
};

struct PairTerms {
  const TargetRecord* records = nullptr;  // by slot, from the synapses' first
  bool soft_plus = false;                 // whether mu is 1, not 0
  bool soft_minus = false;
  std::uint32_t too_new = 0;  // the bits of the float that spikes too new for some row are under
};

// A synapse that a kernel has left as it was, since its target's record does not tell enough.
struct Leftover {
  std::uint32_t visit;  // among those given
  std::uint32_t index;  // in its subrow
  std::uint32_t slot;
};

struct BulkJob {
  PlasticSynapses& synapses;
  std::uint32_t strip;
  std::span<const RowTerms> visits;
  const std::uint32_t* firsts;  // the places of their subrows
  const std::uint32_t* ends;
  const PairTerms* pairs;  // or none, to scale what is sent
  bool stores;
  const StripSums* sums;  // or none, to send nothing
  std::vector<Leftover>& leftovers;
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
