// A model's neurons, cut into ranges within which all get the same kinds of input and so fire alike.
#pragma once

#include <ranges>

#include "model/model.h"

namespace myelin::trial {

using SegmentId = std::uint32_t;

class Segments {
 public:
  explicit Segments(const Model& model);

  SegmentId size() const { return ranges_.size(); }
  NeuronRange operator[](SegmentId id) const { return ranges_[id]; }
  auto of(ModuleId module) const { return std::views::iota(firsts_[module], firsts_[module + 1]); }
  SegmentId at(ModuleId module, NeuronId neuron) const;

  // Calls visit(segment, those of its neurons that lie in the ranges), in ascending order.
  template <class Visit>
  void for_each(ModuleId module, std::span<const NeuronRange> ranges, const Visit& visit) const {
    for (const NeuronRange& range : ranges) {
      NeuronId first = range.first;
      for (SegmentId id = at(module, first); first < range.last; first = ranges_[id++].last)
        visit(id, NeuronRange{first, std::min(range.last, ranges_[id].last)});
    }
  }

 private:
  std::vector<NeuronRange> ranges_;
  std::vector<SegmentId> firsts_{0};  // by module, and one more
};

}  // namespace myelin::trial
