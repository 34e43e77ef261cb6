#include "model/convolution.h"

#include <fmt/format.h>

#include "model/limits.h"
#include "model/shapes.h"

namespace myelin {
namespace {

// Not positive if the kernel is too large.
std::int64_t targets_along(KernelAxis axis, std::int64_t sources) {
  const std::int64_t room = sources + 2 * std::int64_t{axis.padding} - axis.size;
  return room < 0 ? 0 : room / axis.stride + 1;
}

// By the kernel's entry: the targets for which it meets a source, and not the padding.
std::vector<std::uint64_t> uses_along(KernelAxis axis, std::int64_t sources) {
  const std::int64_t targets = targets_along(axis, sources);
  const auto targets_before = [&](std::int64_t edge) {
    return std::clamp<std::int64_t>((edge + axis.stride - 1) / axis.stride, 0, targets);
  };
  std::vector<std::uint64_t> uses(axis.size);
  for (std::int64_t entry = 0; entry < axis.size; ++entry)
    uses[entry] = targets_before(sources + axis.padding - entry) - targets_before(axis.padding - entry);
  return uses;
}

}  // namespace

std::optional<std::string> convolution_fault(const std::vector<ModuleSpec>& modules,
                                             const Projection& projection) {
  const auto& [rows, columns, kernel] = projection.convolution.value();
  const Shape from = shape_of(modules, projection.from);
  const Shape to = shape_of(modules, projection.to);
  if (1.0 * to.maps * from.maps * rows.size * columns.size != static_cast<double>(kernel.size())) {
    return fmt::format(
        "the targets have {0} maps and the sources {1}, so the kernel needs the shape ({0}, {1}, {2}, {3})",
        to.maps, from.maps, rows.size, columns.size);
  }
  const std::pair wanted(targets_along(rows, from.rows), targets_along(columns, from.columns));
  if (wanted.first == 0 || wanted.second == 0) {
    return fmt::format("a kernel of {} x {} is larger than the sources' {} x {} with their padding",
                       rows.size, columns.size, from.rows, from.columns);
  }
  if (wanted != decltype(wanted)(to.rows, to.columns)) {
    return fmt::format(
        "this kernel, stride and padding make maps of {} x {} from {} x {}, but the targets' are {} x {}",
        wanted.first, wanted.second, from.rows, from.columns, to.rows, to.columns);
  }
  if (projection.min_delay != projection.max_delay || projection.normal_delay)
    return "a convolution has one delay: make a projection for each";
  if (projection.plasticity) {
    return "a convolution takes no plasticity, since it stores only its kernel: list its synapses to let "
           "each "
           "change";
  }
  return std::nullopt;
}

std::uint64_t convolved_synapses(const std::vector<ModuleSpec>& modules, const Projection& projection) {
  const auto& [rows, columns, kernel] = projection.convolution.value();
  const Shape from = shape_of(modules, projection.from);
  const std::vector<std::uint64_t> down = uses_along(rows, from.rows);
  const std::vector<std::uint64_t> across = uses_along(columns, from.columns);
  std::uint64_t synapses = 0;
  for (std::size_t index = 0; index < kernel.size(); ++index) {
    if (kernel[index] != 0) synapses += down[index / columns.size % rows.size] * across[index % columns.size];
  }
  return synapses;
}

}  // namespace myelin
