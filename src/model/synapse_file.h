// Synapses as rows of text, with columns for source, target, weight and delay.
#pragma once

#include <istream>

#include "model/delays.h"
#include "model/synapse_header.h"

namespace myelin {

struct ListBounds {
  NeuronId sources = 0;
  NeuronId targets = 0;
  std::size_t rows = 0;  // what earlier lists have left of limits::kListedSynapses
  DelayBounds delays;
};

// The weights are as the file has them, whatever its `remark`. Throws InputError, as "NAME:LINE: cause".
SynapseList read_synapse_file(std::istream& in, const std::string& name, const ListBounds& bounds,
                              std::optional<PynnRemark>* remark = nullptr);

}  // namespace myelin
