// Listed synapses, packed into 8 bytes each for storing and sending.
#pragma once

#include <bit>
#include <map>

#include "base/types.h"

namespace myelin {

// Indices count within the groups.
struct ListedSynapse {
  std::uint32_t target : 24;
  std::uint32_t delay : 8;
  float weight;
};

struct ListedRow {
  NeuronId source;
  ListedSynapse synapse;
};

// By source, and otherwise in the order given.
struct SynapseList {
  std::vector<NeuronId> sources;      // those that have any, ascending
  std::vector<std::uint32_t> ends;    // of each one's synapses
  std::vector<std::uint64_t> packed;  // the bytes of a ListedSynapse
  MYELIN_FIELDS(sources, ends, packed)

  std::size_t size() const { return packed.size(); }
  std::span<const std::uint64_t> of(NeuronId source) const;
};

// By the index of their projection.
using SynapseLists = std::map<std::uint32_t, SynapseList>;

inline ListedSynapse unpacked(std::uint64_t packed) { return std::bit_cast<ListedSynapse>(packed); }

// Frees each piece once it has been used.
SynapseList sort_by_source(std::vector<std::vector<ListedRow>> pieces);

}  // namespace myelin
