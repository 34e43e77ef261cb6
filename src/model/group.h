#pragma once

#include "base/types.h"

namespace myelin {

// Half-open.
struct NeuronRange {
  NeuronId first = 0;
  NeuronId last = 0;
  NeuronId size() const { return last - first; }
  MYELIN_FIELDS(first, last)
};

// Neurons of one module. Index i of the group is the i-th neuron of its ranges, which ascend, are not
// empty, and lie within one population each. In projections, modulators and levels they adjoin, except around
// the spike sources left out of a `to`, unless the group is `scattered` over one population.
struct Group {
  ModuleId module = 0;
  std::vector<NeuronRange> ranges;
  bool scattered = false;
  static constexpr std::size_t kFixedFields = 2;
  NeuronId size() const {
    NeuronId total = 0;
    for (const NeuronRange& range : ranges) total += range.size();
    return total;
  }
  // Then work for each range costs more than taking the neurons between along.
  bool is_finely_scattered() const { return scattered && ranges.size() > 64; }
  // With the neurons between the scattered ones.
  Group spanned() const {
    return scattered ? Group{module, {{ranges.front().first, ranges.back().last}}} : *this;
  }
  MYELIN_FIELDS(module, ranges, scattered)
};

}  // namespace myelin
