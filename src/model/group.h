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
// the spike sources left out of a `to`.
struct Group {
  ModuleId module = 0;
  std::vector<NeuronRange> ranges;
  NeuronId size() const {
    NeuronId total = 0;
    for (const NeuronRange& range : ranges) total += range.size();
    return total;
  }
  MYELIN_FIELDS(module, ranges)
};

}  // namespace myelin
