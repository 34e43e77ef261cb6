#include "engine/delivery/convolution_kernels.h"

#include "engine/wiring/taps.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/delivery/convolution_kernels.cpp"
#include <hwy/foreach_target.h>

#include "engine/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace myelin::engine::HWY_NAMESPACE {

// Targets count within the projection's group.
class Convolver {
 public:
  Convolver(const Bundle& bundle, std::uint32_t strip, int shift, const StripSums& to)
      : taps_(*bundle.taps),
        first_slot_(bundle.targets.first),
        strip_(within_group(bundle.slots_of_strip(strip))),
        wanted_(within_group(to.wanted)),
        sums_(to.sums - strip_.first),
        carries_(to.carries),
        shift_(shift) {}

  std::uint64_t add(std::span<const std::uint32_t> sources) {
    // Synapses onto another part's targets are only counted.
    for (const NeuronRange some :
         {NeuronRange{strip_.first, wanted_.first}, wanted_, {wanted_.last, strip_.last}}) {
      for (std::uint32_t first = some.first; first < some.last;) {
        const Patch patch = patch_at({first, some.last});
        add_to_patch(sources, patch);
        first += patch.rows.size() * patch.columns.size();
      }
    }
    return events_;
  }

 private:
  static constexpr hn::CappedTag<std::uint32_t, Taps::kRunLanes> kRun{};

  // Whole rows of a map, or a part of one row.
  struct Patch {
    std::uint32_t map;
    NeuronRange rows;
    NeuronRange columns;
    bool is_wanted;
  };
  // What the sources of one row have in common in a patch: their runs there, from the lowest row up.
  struct Stack {
    std::int64_t first_target;  // of that row
    std::size_t first_run;      // of phase 0
    std::uint32_t runs;
  };

  NeuronRange within_group(NeuronRange slots) const {
    return {slots.first - first_slot_, slots.last - first_slot_};
  }

  // The largest with which those targets begin.
  Patch patch_at(NeuronRange targets) const {
    const auto [rows, columns, maps] = taps_.to;
    const std::uint32_t map = targets.first / columns / rows;
    const std::uint32_t row = targets.first / columns % rows;
    const std::uint32_t column = targets.first % columns;
    const std::uint32_t whole = column > 0 ? 0 : std::min(targets.size() / columns, rows - row);
    return {map,
            {row, row + std::max(whole, 1U)},
            {column, std::min(column + targets.size(), columns)},
            targets.first - wanted_.first < wanted_.size()};
  }

  // Passes over the sources whose rows cannot reach it.
  void add_to_patch(std::span<const std::uint32_t> sources, const Patch& patch) {
    const Shape from = taps_.from;
    const auto source_row = [&](std::int64_t row, std::int64_t entry) -> std::uint32_t {
      return std::clamp<std::int64_t>(row * taps_.rows.stride + entry - taps_.rows.padding, 0, from.rows);
    };
    const NeuronRange heard = {source_row(patch.rows.first, 0),
                               source_row(patch.rows.last - 1, taps_.rows.size)};
    const bool is_plain = taps_.columns.stride == 1 && taps_.width == hn::MaxLanes(kRun);
    const std::uint32_t* const end = sources.data() + sources.size();
    for (const std::uint32_t* next = sources.data(); next != end;) {
      const Taps::Down down = taps_.down_from(*next);
      if (down.source_row - heard.first >= heard.size()) {
        const std::uint32_t map = down.map + (down.source_row < heard.first ? 0 : 1);
        next = std::lower_bound(next, end, (map * from.rows + heard.first) * from.columns);
        continue;
      }
      const std::int32_t top =
          std::max(down.row + 1 - down.runs, static_cast<std::int32_t>(patch.rows.first));
      const std::int32_t bottom = std::min(down.row, static_cast<std::int32_t>(patch.rows.last) - 1);
      const Stack stack{(std::int64_t{patch.map} * taps_.to.rows + bottom) * taps_.to.columns,
                        top > bottom ? 0 : taps_.run_of(down, patch.map, bottom),
                        static_cast<std::uint32_t>(std::max(bottom + 1 - top, 0))};
      next = is_plain ? add_row<true>(next, end, down.first_source, patch, stack)
                      : add_row<false>(next, end, down.first_source, patch, stack);
    }
  }

  // Takes the sources of one row, and returns the next. Plain runs are one vector, and all of one phase.
  template <bool kPlain>
  HWY_INLINE const std::uint32_t* add_row(const std::uint32_t* next, const std::uint32_t* end,
                                          std::uint32_t first_source, const Patch& patch,
                                          const Stack& stack) {
    const std::int64_t columns = taps_.to.columns;
    const std::int64_t length = taps_.length;
    const std::int64_t width = kPlain ? hn::MaxLanes(kRun) : taps_.width;
    const std::size_t step = taps_.run_step();
    const std::uint32_t runs = stack.runs;
    const std::int64_t least = patch.columns.first;
    const std::int64_t past = patch.columns.last;
    // A run's padding may lie over the next targets, if those have sums.
    const std::int64_t most =
        patch.is_wanted ? std::min(past - length, wanted_.last - width - stack.first_target) : -1;
    const std::uint32_t* const weights = &taps_.weights[stack.first_run * width];
    const std::uint32_t* const sizes = &taps_.sizes[stack.first_run];
    const auto size_of = [&](std::uint32_t phase) {
      std::uint32_t size = 0;
      for (std::uint32_t run = 0; run < runs; ++run) size += sizes[run * step + phase];
      return size;
    };
    const std::uint32_t plain_size = kPlain ? size_of(0) : 0;
    const std::uint32_t last_source = first_source + taps_.from.columns;
    const std::int32_t first_column = taps_.across_from(0).column;
    std::uint32_t* const sums = sums_ + stack.first_target;
    const auto shift = hn::Set(kRun, shift_);
    std::uint64_t events = 0;
    for (; next != end && *next < last_source; ++next) {
      const std::uint32_t place = *next - first_source;
      const auto [column, phase] = kPlain ? Taps::Across{first_column + static_cast<std::int32_t>(place), 0}
                                          : taps_.across_from(place);
      if (!kPlain && phase >= taps_.phases) continue;
      if (column < least || column > most) {
        if (column + length > least && column < past) add_clipped(patch, stack, {column, phase});
        continue;
      }
      events += kPlain ? plain_size : size_of(phase);
      auto bits = hn::Zero(kRun);
      const std::uint32_t* from = weights + phase * width;
      std::uint32_t* to = sums + column;
      for (std::uint32_t run = 0; run < runs; ++run, from += step * width, to -= columns) {
        for (std::int64_t lane = 0; lane < width; lane += hn::MaxLanes(kRun)) {
          const auto sum = hn::LoadU(kRun, to + lane) + (hn::LoadU(kRun, from + lane) << shift);
          hn::StoreU(sum, kRun, to + lane);
          bits |= sum;
        }
      }
      if (has_carried(bits)) [[unlikely]]
        note_carries(stack, column);
    }
    events_ += events;
    return next;
  }

  // For runs that lie across the patch's edge, as most do in a small map.
  HWY_NOINLINE void add_clipped(const Patch& patch, const Stack& stack, Taps::Across across) {
    const std::int64_t columns = taps_.to.columns;
    const std::int64_t start = stack.first_target + across.column;
    if (!patch.is_wanted || start - (stack.runs - 1) * columns < wanted_.first ||
        start + taps_.width > wanted_.last)
      return add_one_by_one(patch, stack, across);
    const auto zero = hn::Zero(kRun);
    const auto shift = hn::Set(kRun, shift_);
    auto bits = zero;
    std::uint64_t events = 0;
    for (std::uint32_t lane = 0; lane < taps_.width; lane += hn::MaxLanes(kRun)) {
      const auto within =
          hn::Iota(kRun, across.column + lane - patch.columns.first) < hn::Set(kRun, patch.columns.size());
      for (std::uint32_t run = 0; run < stack.runs; ++run) {
        const std::size_t index =
            (stack.first_run + run * taps_.run_step() + across.phase) * taps_.width + lane;
        const auto weights = hn::IfThenElseZero(within, hn::LoadU(kRun, &taps_.weights[index]));
        std::uint32_t* const to = sums_ + (start - run * columns + lane);
        const auto sum = hn::LoadU(kRun, to) + (weights << shift);
        hn::StoreU(sum, kRun, to);
        bits |= sum;
        events += hn::CountTrue(kRun, weights != zero);
      }
    }
    events_ += events;
    if (has_carried(bits)) note_carries(stack, across.column);
  }

  HWY_NOINLINE void add_one_by_one(const Patch& patch, const Stack& stack, Taps::Across across) {
    for (std::uint32_t run = 0; run < stack.runs; ++run) {
      const std::int64_t first = stack.first_target - std::int64_t{run} * taps_.to.columns;
      taps_.for_each_in_run(stack.first_run + run * taps_.run_step(), across, patch.columns,
                            [&](std::uint32_t column, std::uint32_t weight) {
                              ++events_;
                              if (!patch.is_wanted) return;
                              sums_[first + column] += weight << shift_;
                              note_carry(first + column);
                            });
    }
  }

  static HWY_INLINE bool has_carried(hn::Vec<decltype(kRun)> sums) {
    const hn::RebindToSigned<decltype(kRun)> whole;
    return !hn::AllFalse(whole, hn::BitCast(whole, sums) < hn::Zero(whole));
  }

  HWY_NOINLINE void note_carries(const Stack& stack, std::int64_t column) {
    for (std::int64_t run = 0; run < stack.runs; ++run) {
      for (std::uint32_t tap = 0; tap < taps_.length; ++tap)
        note_carry(stack.first_target - run * taps_.to.columns + column + tap);
    }
  }

  void note_carry(std::uint32_t target) {
    if (sums_[target] <= INT32_MAX) return;
    sums_[target] &= INT32_MAX;
    carries_.push_back(first_slot_ + target);
  }

  const Taps& taps_;
  const std::uint32_t first_slot_;
  const NeuronRange strip_;
  const NeuronRange wanted_;
  std::uint32_t* const sums_;
  std::vector<std::uint32_t>& carries_;
  const std::uint32_t shift_;
  std::uint64_t events_ = 0;
};

std::uint64_t convolve(const Bundle& bundle, std::uint32_t strip, std::span<const std::uint32_t> sources,
                       int shift, const StripSums& to) {
  return Convolver(bundle, strip, shift, to).add(sources);
}

}  // namespace myelin::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace myelin::engine {

HWY_EXPORT(convolve);

std::uint64_t sum_convolved(const Bundle& bundle, std::uint32_t strip, std::span<const std::uint32_t> sources,
                            int shift, const StripSums& to) {
  return HWY_DYNAMIC_DISPATCH(convolve)(bundle, strip, sources, shift, to);
}

}  // namespace myelin::engine
#endif
