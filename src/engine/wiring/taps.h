// A convolution's weights of one sign, as a source sees them: a few runs of adjoining targets in each map.
#pragma once

#include "engine/wiring/bundle.h"

namespace myelin::engine {

class Taps {
 public:
  static constexpr std::uint32_t kRunLanes = 8;  // a run is padded to a multiple of these

  // Where a source's synapses lie in every map. Its runs are in the rows from `row` up, and come from the
  // kernel's rows from `first_entry` down, a stride apart.
  struct Down {
    std::uint32_t map;  // the source's own, its row there, and the first source of that
    std::uint32_t source_row;
    std::uint32_t first_source;
    std::int32_t row;  // which may lie outside the map
    std::uint32_t first_entry;
    std::int32_t runs;
  };
  struct Across {
    std::int32_t column;  // at which the runs begin, likewise
    std::uint32_t phase;  // which runs of those rows. From `phases` on, the source falls between the kernels.
  };

  // A weight is at least one unit, unless it is none.
  Taps(const Convolution& convolution, Shape sources, Shape targets, const Weights& unit);

  Down down_from(NeuronId source) const {
    const std::uint32_t stacked_row = by_columns_(source);
    const std::uint32_t map = by_rows_(stacked_row);
    const std::uint32_t source_row = stacked_row - map * from.rows;
    const std::uint32_t row = by_row_stride_(source_row + rows.padding);
    const std::uint32_t first_entry = source_row + rows.padding - row * rows.stride;
    const std::uint32_t runs = by_row_stride_(rows.size + rows.stride - 1 - first_entry);
    return {map,
            source_row,
            stacked_row * from.columns,
            static_cast<std::int32_t>(row),
            first_entry,
            static_cast<std::int32_t>(runs)};
  }
  Across across_from(std::uint32_t source_column) const {
    const std::uint32_t column = by_column_stride_(source_column + columns.padding);
    return {static_cast<std::int32_t>(column + 1 - length),
            source_column + columns.padding - column * columns.stride};
  }
  // The index of its run of phase 0 into a row of a map. That for the row above is run_step() further.
  std::size_t run_of(const Down& down, std::uint32_t map, std::int32_t row) const {
    return ((std::size_t{map} * from.maps + down.map) * rows.size + down.first_entry) * phases +
           (down.row - row) * run_step();
  }
  std::size_t run_step() const { return std::size_t{rows.stride} * phases; }
  // Calls visit(column, weight) for a run's synapses in some columns.
  void for_each_in_run(std::size_t run, Across across, NeuronRange within, const auto& visit) const {
    const std::int64_t end = std::min<std::int64_t>(length, std::int64_t{within.last} - across.column);
    for (std::int64_t tap = std::max<std::int64_t>(std::int64_t{within.first} - across.column, 0); tap < end;
         ++tap) {
      if (const std::uint32_t weight = weights[(run + across.phase) * width + tap]; weight != 0)
        visit(static_cast<std::uint32_t>(across.column + tap), weight);
    }
  }

  const Shape from;
  const Shape to;
  const KernelAxis rows;
  const KernelAxis columns;
  const std::uint32_t phases;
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
