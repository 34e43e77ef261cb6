// Between a group's neurons and their indices in it, in a time that does not grow with its ranges.
#pragma once

#include <span>

#include "model/group.h"

namespace myelin {

class Members {
 public:
  explicit Members(const Group& group);

  NeuronId neuron_at(std::uint32_t index) const;
  // The same, counting from the group's first neuron.
  std::uint32_t place_of(std::uint32_t index) const { return neuron_at(index) - ranges_.front().first; }
  // Of a member.
  std::uint32_t index_of(NeuronId neuron) const;
  std::uint32_t index_at(std::uint32_t place) const { return index_of(ranges_.front().first + place); }
  // Replaces `indices` with those of the members among some ascending neurons, which may repeat.
  void select(std::span<const NeuronId> neurons, std::vector<std::uint32_t>& indices) const;

 private:
  struct Word {
    std::uint32_t bits = 0;    // a bit for each neuron
    std::uint32_t before = 0;  // members
  };

  std::vector<NeuronRange> ranges_;
  std::vector<std::uint32_t> firsts_;  // the index at which each begins
  std::vector<Word> words_;            // from the first neuron on, unless the ranges are far fewer
};

// place_of() for every index.
std::vector<std::uint32_t> places_of(const Group& group);

}  // namespace myelin
