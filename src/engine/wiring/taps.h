// A convolution's weights of one sign, as a source sees them: a few runs of adjoining targets in each map.
#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

class Taps {
 public:
  static constexpr std::uint32_t kRunLanes = 8;  // a run is padded to a multiple of these

  // Where a source's synapses lie in every map. Its runs are in the rows from `row` up, and come from the
  // kernel's rows from `first_entry` down, a stride apart.
  struct Reach {
    std::uint32_t map;  // the source's own, and its row there
    std::uint32_t source_row;
    std::int32_t row;     // which may lie outside the map
    std::int32_t column;  // at which the runs begin, likewise
    std::uint32_t first_entry;
    std::uint32_t phase;  // which runs of those rows
    std::int32_t runs;
  };

  // A weight is at least one unit, unless it is none.
  Taps(const Convolution& convolution, Shape sources, Shape targets, const Weights& unit);

  Reach reach_of(NeuronId source) const {
    const std::uint32_t stacked_row = by_columns_(source);
    const std::uint32_t map = by_rows_(stacked_row);
    const std::uint32_t source_row = stacked_row - map * from.rows;
    const std::uint32_t y = source_row + rows.padding;
    const std::uint32_t x = source - stacked_row * from.columns + columns.padding;
    const std::uint32_t row = by_row_stride_(y);
    const std::uint32_t column = by_column_stride_(x);
    const std::uint32_t first_entry = y - row * rows.stride;
    const std::uint32_t phase = x - column * columns.stride;
    const std::uint32_t runs = phase < phases ? by_row_stride_(rows.size + rows.stride - 1 - first_entry) : 0;
    return {map,
            source_row,
            static_cast<std::int32_t>(row),
            static_cast<std::int32_t>(column + 1 - length),
            first_entry,
            phase,
            static_cast<std::int32_t>(runs)};
  }
  // The index of its first run into a map. The next is run_step() further.
  std::size_t first_run(const Reach& reach, std::uint32_t map) const {
    return ((std::size_t{map} * from.maps + reach.map) * rows.size + reach.first_entry) * phases +
           reach.phase;
  }
  std::size_t run_step() const { return std::size_t{rows.stride} * phases; }
  // Calls visit(target, weight) for a run's synapses, which lie in a row that the map has.
  void for_each_in_run(std::size_t run, std::uint32_t map, std::int32_t row, std::int32_t column,
                       const auto& visit) const {
    const std::int64_t first = (std::int64_t{map} * to.rows + row) * to.columns;
    const std::int64_t end = std::min<std::int64_t>(length, std::int64_t{to.columns} - column);
    for (std::int64_t tap = std::max(-column, 0); tap < end; ++tap) {
      if (const std::uint32_t weight = weights[run * width + tap]; weight != 0)
        visit(static_cast<std::uint32_t>(first + column + tap), weight);
    }
  }

  const Shape from;
  const Shape to;
  const KernelAxis rows;
  const KernelAxis columns;
  const std::uint32_t phases;          // a source's column has one of so many, or falls between the kernels
  const std::uint32_t length;          // of a run
  const std::uint32_t width;           // with its padding
  std::vector<std::uint32_t> weights;  // by run
  std::vector<std::uint32_t> sizes;    // how many of each one's are not 0

 private:
  Divider by_columns_;
  Divider by_rows_;
  Divider by_row_stride_;
  Divider by_column_stride_;
};

// One for each sign that the kernel has. As with build_bundles().
std::vector<Bundle> convolution_bundles(const Model& model, const Projection& projection,
                                        const SlotLayout& layout);

// Appends a source's, in order of their targets.
void append_convolved(const Bundle& bundle, NeuronId source, std::vector<Synapse>& synapses);

}  // namespace myelin::engine
