// The rules in double precision, for a vector of synapses at a time. They give the same bits as the rules'
// plain loops, so either may take any synapse. They read and write up to kLanes values past the end of each
// span.
#pragma once

#include "engine/plasticity/modulation.h"
#include "engine/plasticity/pairing.h"

namespace myelin::engine {

// Under tsodyks: shares, just after a spike.
struct Resources {
  double active = 0;
  double inactive = 0;
  double use = 0;
};

// By place.
struct DrawnKinetics {
  Buffer<float> u;
  Buffer<float> tau_rec;
  Buffer<float> tau_facil;
  double tau_psc;
  Buffer<Resources> resources;
};

// What a row's losses follow from, under `teacher`.
struct Lessons {
  const SpikeLists& teachers;
  std::span<const Tick> inputs;  // as they are taken in
  std::span<const double> kernel;
};

// Those that return a number have taken so many from the first, and have left the rest as they were.
struct ExactKernels {
  // For neighbours with two bytes for each target. `slots` are those of `values`, and `targets` get the same
  // less the first.
  void (*read)(const PlasticSynapses& synapses, std::uint32_t first_slot, std::uint32_t* slots,
               std::uint32_t* targets, const SynapseValues& values);
  // Rounds their weights into `rounded`, and returns the checksum. `weights` and `eligibilities` get them
  // too, unless they are null.
  std::uint32_t (*write)(const SynapseValues& values, std::uint32_t seed, std::uint32_t* rounded,
                         std::uint32_t* weights, double* eligibilities);

  std::size_t (*stdp)(const Plasticity& spec, const PlasticSynapses& synapses, const Pairing& pairing,
                      const Stretch& stretch, const SynapseValues& values);
  // `paired` is the part of the stretch whose pairs count.
  std::size_t (*dopamine)(const Plasticity& spec, const Modulation& modulation, const Pairing& pairing,
                          const Stretch& stretch, const Stretch& paired, const SynapseValues& values);
  // Adds the kernel of each pair of an input and a teacher's spike to the teacher's sum.
  std::size_t (*teacher)(const Lessons& lessons, const Stretch& stretch,
                         std::span<const std::uint32_t> teachers, double* sums);
  // For one spike, `time` ms after the last.
  void (*tsodyks)(DrawnKinetics& kinetics, double time, const SynapseValues& values, bool stores);
};

// None without AVX2.
const ExactKernels* exact_kernels();

inline const ExactKernels* exact_kernels_for(const Pairing& pairing, const Stretch& stretch) {
  return pairing.lists() != nullptr && stretch.overtaken_by == 0 ? exact_kernels() : nullptr;
}

}  // namespace myelin::engine
