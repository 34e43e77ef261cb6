#include "engine/wiring/narrowing.h"

#include <numeric>
#include <utility>

#include "engine/wiring/store_synapses.h"

namespace myelin::engine {
namespace {

// Of a subrow's targets.
struct Run {
  std::uint32_t skipped;  // before the first own one
  std::span<const std::uint16_t> targets;
  std::uint32_t stored_size() const { return targets.empty() ? 0 : targets.size() + 1; }
};

// Calls visit(subrow of the source's, the run of it that lies in `own`).
void for_each_run(const Bundle& bundle, std::uint32_t source, NeuronRange own, const auto& visit) {
  const std::uint32_t first_row = source * bundle.rows_per_source;
  const std::uint64_t entries = bundle.subrows.words_from(0).entries(first_row, 0);
  const std::uint64_t before = bundle.stored.first[source >> bundle.stored.run_bits];
  const std::uint16_t* next =
      &bundle.stored.target[before + ((entries - before) & bundle.subrows.reader(0).mask)];
  for (std::uint32_t row = 0; row < bundle.rows_per_source; ++row) {
    for (std::uint32_t strip = 0; strip < bundle.strips; ++strip) {
      const std::span targets(next, bundle.subrows.size(first_row + row, strip));
      const std::uint32_t origin = bundle.slots_of_strip(strip).first;
      const auto below = [&](std::uint32_t slot) -> std::uint32_t {
        return std::ranges::count_if(targets, [=](std::uint16_t target) { return origin + target < slot; });
      };
      const std::uint32_t skipped = below(own.first);
      const std::uint32_t last = below(own.last);
      // Random words come in fours, so the run takes in up to three synapses of the part before.
      const std::uint32_t first = last == skipped ? last : skipped & ~3U;
      visit(row * bundle.strips + strip, Run{skipped, targets.subspan(first, last - first)});
      next += targets.size();
    }
  }
}

}  // namespace

bool can_be_narrowed(const Projection& projection, const Bundle& bundle, const SlotLayout& layout) {
  const Rule rule = projection.rule;
  const bool targets_ascend = rule == Rule::kAllToAll ||
                              (rule == Rule::kProbability && !bundle.is_shuffled()) ||
                              rule == Rule::kFixedIndegree;
  const bool one_lag = projection.to.ranges.size() == 1;
  // At finer steps each slice sums alone, and all would count the same narrowed events.
  return layout.module().steps == 1 && targets_ascend && one_lag && !bundle.is_queued() &&
         bundle.targets.size() <= layout.band_width() &&
         sure_bound(bundle.fullest_row(bundle.degree)) <= UINT16_MAX;
}

void narrow(Bundle& bundle, NeuronRange own_slots, Parallel& parallel) {
  const Bundle whole{.sources = bundle.sources,
                     .targets = bundle.targets,
                     .rows_per_source = bundle.rows_per_source,
                     .strip_width = bundle.strip_width,
                     .first_strip = bundle.first_strip,
                     .strips = bundle.strips,
                     .subrows = std::move(bundle.subrows),
                     .stored = std::exchange(bundle.stored, {.narrowed = true})};
  const std::uint32_t sources = whole.sources.size();
  const double work = bundle.degree * sources;
  std::vector<std::uint64_t> before(sources + 1);
  for_each_part(sources, work, parallel, [&](NeuronRange part) {
    for (std::uint32_t source = part.first; source < part.last; ++source) {
      for_each_run(whole, source, own_slots,
                   [&](std::uint32_t, const Run& run) { before[source + 1] += run.stored_size(); });
    }
  });
  const std::uint64_t largest_degree = std::ranges::max(before);
  std::partial_sum(before.begin(), before.end(), before.begin());
  make_room(bundle, before.back(), before.back(), largest_degree);
  for_each_part(sources, work, parallel, [&](NeuronRange part) {
    SubrowSorter sorter(bundle);
    for (std::uint32_t source = part.first; source < part.last; ++source) {
      const std::span sizes = sorter.zero_sizes({source, source + 1});
      std::uint16_t* next = &bundle.stored.target[before[source]];
      for_each_run(whole, source, own_slots, [&](std::uint32_t subrow, const Run& run) {
        sizes[subrow] = run.stored_size();
        if (run.targets.empty()) return;
        *next++ = run.skipped;
        next = std::ranges::copy(run.targets, next).out;
      });
      sorter.set_sizes({source, source + 1}, before[source]);
    }
  });
  const double kept = 1.0 * own_slots.size() / bundle.targets.size();
  bundle.degree *= kept;
  bundle.usual_subrow = usual_size(bundle.degree / bundle.rows_per_source + 1.5);
}

}  // namespace myelin::engine
