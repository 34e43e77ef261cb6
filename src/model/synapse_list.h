// Listed synapses, packed into 8 bytes each for storing and sending, or 9 if some delay passes 255 steps.
#pragma once

#include <bit>
#include <map>

#include "base/types.h"

namespace myelin {

// Indices count within the groups.
struct ListedSynapse {
  std::uint32_t target : 24;
  std::uint32_t delay : 8;  // its low byte: SynapseList::delay() gives all of it
  float weight;
};

struct ListedRow {
  ListedRow(NeuronId from, ListedSynapse rest) : source(from), synapse(rest) {}
  // `delay` is in the target's steps.
  ListedRow(NeuronId from, NeuronId target, float weight, std::uint32_t delay)
      : source(from), delay_high(delay >> 8U), synapse{target, delay & 0xffU, weight} {}

  NeuronId source : 24;
  std::uint32_t delay_high : 8 = 0;
  ListedSynapse synapse;
};

// By source, and otherwise in the order given.
struct SynapseList {
  std::vector<NeuronId> sources;      // those that have any, ascending
  std::vector<std::uint32_t> ends;    // of each one's synapses
  std::vector<std::uint64_t> packed;  // the bytes of a ListedSynapse
  Bytes delay_highs;                  // the high byte of each one's delay, or empty if all are 0
  static constexpr std::size_t kFixedFields = 3;
  MYELIN_FIELDS(sources, ends, packed, delay_highs)

  std::size_t size() const { return packed.size(); }
  std::span<const std::uint64_t> of(NeuronId source) const;
  // In the target's steps. `element` must be a reference into `packed`, and no copy.
  std::uint16_t delay(const std::uint64_t& element) const {
    const unsigned high = delay_highs.empty() ? 0 : delay_highs.at(&element - packed.data());
    return high << 8U | std::bit_cast<ListedSynapse>(element).delay;
  }
};

// By the index of their projection.
using SynapseLists = std::map<std::uint32_t, SynapseList>;

inline ListedSynapse unpacked(std::uint64_t packed) { return std::bit_cast<ListedSynapse>(packed); }

// Frees each piece once it has been used.
SynapseList sort_by_source(std::vector<std::vector<ListedRow>> pieces);

}  // namespace myelin
