#pragma once

#include "engine/plasticity/exact_kernels.h"

namespace myelin::engine {

// Some synapses of one subrow in double precision, while a rule changes them.
class WorkingCopy {
 public:
  // There must be some. The values last until the next are read.
  const SynapseValues& read(const PlasticSynapses& synapses, const Subrow& subrow);
  const SynapseValues& read(const PlasticSynapses& synapses, std::uint32_t strip,
                            std::span<const std::uint32_t> places);

  // What of them is put back. Unless it is nothing, there is a checksum.
  enum class Kept : std::uint8_t { kNothing, kChecksum, kAll };
  // Rounds the weights, and returns the checksum.
  std::uint32_t write(PlasticSynapses& synapses, std::uint32_t seed, Kept kept);
  // What was last rounded, or zeros.
  void send(SentWeights& sent, bool zeros = false);

 private:
  const SynapseValues& fill(const PlasticSynapses& synapses, const Subrow& some);
  std::uint32_t place_of(std::size_t index) const {
    return places_.empty() ? values_.place + index : places_[index];
  }

  SynapseValues values_;
  std::span<const std::uint32_t> places_;  // none for neighbours
  const ExactKernels* kernels_ = nullptr;  // if they can read and write these
  std::vector<std::uint32_t> slots_;
  std::vector<std::uint32_t> targets_;  // the same, counting from the strip's first
  std::vector<double> weights_;
  std::vector<double> eligibilities_;
  std::vector<std::uint32_t> rounded_;
};

}  // namespace myelin::engine
