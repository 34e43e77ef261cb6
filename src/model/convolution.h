// Weights that every place of a map shares, as in a convolutional layer.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace myelin {

struct ModuleSpec;
struct Projection;

// Target `t` of an axis hears source `t * stride - padding + k` through the kernel's entry `k`.
struct KernelAxis {
  std::uint32_t size = 1;
  std::uint32_t stride = 1;
  std::uint32_t padding = 0;
  MYELIN_FIELDS(size, stride, padding)
};

struct Convolution {
  KernelAxis rows;
  KernelAxis columns;
  std::vector<float> kernel;  // by the targets' map, the sources' map, row and column. A 0 is no synapse.
  MYELIN_FIELDS(rows, columns, kernel)
};

// Why it does not fit its populations, if it does not. Their shapes must be there.
std::optional<std::string> convolution_fault(const std::vector<ModuleSpec>& modules,
                                             const Projection& projection);

// Of one that fits.
std::uint64_t convolved_synapses(const std::vector<ModuleSpec>& modules, const Projection& projection);

}  // namespace myelin
