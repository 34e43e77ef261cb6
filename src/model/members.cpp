#include "model/members.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace myelin {
namespace {

constexpr std::uint32_t kWordBits = 32;
constexpr std::size_t kMostWordsForARange = 16;

}  // namespace

Members::Members(const Group& group) : ranges_(group.ranges) {
  for (std::uint32_t next = 0; const NeuronRange range : ranges_)
    firsts_.push_back(std::exchange(next, next + range.size()));
  const std::size_t words = (ranges_.back().last - ranges_.front().first - 1) / kWordBits + 1;
  if (words > kMostWordsForARange * ranges_.size()) return;
  words_.resize(words);
  for (const std::uint32_t place : places_of(group))
    words_[place / kWordBits].bits |= 1U << place % kWordBits;
  for (std::uint32_t next = 0; Word & word : words_)
    word.before = std::exchange(next, next + std::popcount(word.bits));
}

NeuronId Members::neuron_at(std::uint32_t index) const {
  const std::size_t range = std::ranges::upper_bound(firsts_, index) - firsts_.begin() - 1;
  return ranges_[range].first + (index - firsts_[range]);
}

std::uint32_t Members::index_of(NeuronId neuron) const {
  if (words_.empty()) {
    const auto range = std::ranges::upper_bound(ranges_, neuron, {}, &NeuronRange::last);
    return firsts_[range - ranges_.begin()] + (neuron - range->first);
  }
  const std::uint32_t place = neuron - ranges_.front().first;
  const auto [bits, before] = words_[place / kWordBits];
  return before + std::popcount(bits & ((1U << place % kWordBits) - 1));
}

void Members::select(std::span<const NeuronId> neurons, std::vector<std::uint32_t>& indices) const {
  indices.clear();
  auto next = neurons.begin();
  if (words_.empty()) {
    for (std::size_t index = 0; index < ranges_.size() && next != neurons.end(); ++index) {
      const auto [first, last] = ranges_[index];
      for (next = std::lower_bound(next, neurons.end(), first); next != neurons.end() && *next < last; ++next)
        indices.push_back(firsts_[index] + (*next - first));
    }
    return;
  }
  const NeuronId first = ranges_.front().first;
  for (next = std::ranges::lower_bound(neurons, first); next != neurons.end() && *next < ranges_.back().last;
       ++next) {
    const std::uint32_t place = *next - first;
    if ((words_[place / kWordBits].bits >> place % kWordBits & 1U) != 0) indices.push_back(index_of(*next));
  }
}

std::vector<std::uint32_t> places_of(const Group& group) {
  std::vector<std::uint32_t> places;
  for (const auto [first, last] : group.ranges) {
    for (NeuronId neuron = first; neuron < last; ++neuron)
      places.push_back(neuron - group.ranges.front().first);
  }
  return places;
}

}  // namespace myelin
