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
    const std::uint32_t rows = taps_.to.rows;
    // Counting through all maps.
    const std::uint32_t first = strip_.first / taps_.to.columns;
    const std::uint32_t last = (strip_.last - 1) / taps_.to.columns + 1;
    for (std::uint32_t map = first / rows; map * rows < last; ++map) {
      const NeuronRange some = overlap({first, last}, {map * rows, (map + 1) * rows});
      add_to_map(sources, map, {some.first - map * rows, some.last - map * rows});
    }
    return events_;
  }

 private:
  static constexpr hn::CappedTag<std::uint32_t, Taps::kRunLanes> kRun{};

  NeuronRange within_group(NeuronRange slots) const {
    return {slots.first - first_slot_, slots.last - first_slot_};
  }

  // Passes over the sources that cannot reach those rows.
  void add_to_map(std::span<const std::uint32_t> sources, std::uint32_t map, NeuronRange rows) {
    const Shape from = taps_.from;
    const auto source_row = [&](std::int64_t row, std::int64_t entry) -> std::uint32_t {
      return std::clamp<std::int64_t>(row * taps_.rows.stride + entry - taps_.rows.padding, 0, from.rows);
    };
    const NeuronRange heard = {source_row(rows.first, 0), source_row(rows.last - 1, taps_.rows.size)};
    for (auto next = sources.begin(); next != sources.end();) {
      const Taps::Reach reach = taps_.reach_of(*next);
      if (reach.source_row - heard.first < heard.size()) {
        add_source(reach, map, rows);
        ++next;
        continue;
      }
      const std::uint32_t source_map = reach.map + (reach.source_row < heard.first ? 0 : 1);
      next = std::lower_bound(next, sources.end(), (source_map * from.rows + heard.first) * from.columns);
    }
  }

  HWY_INLINE void add_source(const Taps::Reach& reach, std::uint32_t map, NeuronRange rows) {
    const std::int32_t top = std::max(reach.row + 1 - reach.runs, static_cast<std::int32_t>(rows.first));
    const std::int32_t bottom = std::min(reach.row, static_cast<std::int32_t>(rows.last) - 1);
    if (top > bottom) return;
    const std::int64_t columns = taps_.to.columns;
    const std::int64_t width = taps_.width;
    const bool is_inside = reach.column >= 0 && reach.column + std::int64_t{taps_.length} <= columns;
    const std::int64_t least = wanted_.first;
    const std::int64_t most = is_inside ? wanted_.last - width : -1;
    const std::size_t step = taps_.run_step();
    const std::uint32_t* const weights = taps_.weights.data();
    const std::uint32_t* const sizes = taps_.sizes.data();
    std::uint32_t* const sums = sums_;
    const auto shift = hn::Set(kRun, shift_);
    const std::int64_t last_start = (std::int64_t{map} * taps_.to.rows + bottom) * columns + reach.column;

    auto bits = hn::Zero(kRun);
    std::uint64_t events = 0;
    std::size_t run = taps_.first_run(reach, map) + (reach.row - bottom) * step;
    std::int64_t start = last_start;
    for (std::int32_t row = bottom; row >= top; --row, run += step, start -= columns) {
      if (start < least || start > most) [[unlikely]] {
        add_clipped(run, map, row, reach.column);
        continue;
      }
      events += sizes[run];
      std::int64_t lane = 0;
      do {
        const auto sum =
            hn::LoadU(kRun, sums + start + lane) + (hn::LoadU(kRun, weights + run * width + lane) << shift);
        hn::StoreU(sum, kRun, sums + start + lane);
        bits |= sum;
      } while ((lane += hn::MaxLanes(kRun)) < width);
    }
    events_ += events;
    const hn::RebindToSigned<decltype(kRun)> whole;
    if (hn::AllFalse(whole, hn::BitCast(whole, bits) < hn::Zero(whole))) [[likely]]
      return;
    for (start += columns; start <= last_start; start += columns) {
      for (std::int64_t target = std::max(start, least);
           target < std::min<std::int64_t>(start + width, wanted_.last); ++target)
        note_carry(target);
    }
  }

  HWY_NOINLINE void add_clipped(std::size_t run, std::uint32_t map, std::int32_t row, std::int32_t column) {
    taps_.for_each_in_run(run, map, row, column, [&](std::uint32_t target, std::uint32_t weight) {
      events_ += target - strip_.first < strip_.size() ? 1 : 0;
      if (target - wanted_.first >= wanted_.size()) return;
      sums_[target] += weight << shift_;
      note_carry(target);
    });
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
