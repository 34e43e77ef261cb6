#include "engine/wiring/store_synapses.h"

#include <bit>
#include <numeric>
#include <utility>

#include "base/errors.h"

namespace myelin::engine {
namespace {

// A shorter list keeps its weights' last bits instead of saving a byte.
constexpr std::uint64_t kLeastCompactList = 65'536;

// `size` is not negative. Adding a half first would round twice.
std::uint32_t nearest(float size) { return (static_cast<std::uint32_t>(2 * size) + 1) / 2; }

void keep_only(NeuronRange targets, NewSynapses& synapses) {
  // The targets go last, since they say what to keep.
  for (std::vector<std::uint32_t>* column : {&synapses.row, &synapses.listed, &synapses.target}) {
    std::size_t kept = 0;
    for (std::size_t index = 0; index < column->size(); ++index) {
      if (synapses.target[index] - targets.first < targets.size()) (*column)[kept++] = (*column)[index];
    }
    column->resize(kept);
  }
}

// Such as `probability` gives with one delay. They need no sorting, which would take most of the time.
void store_ascending(std::uint32_t source, std::uint64_t before, std::span<const std::uint32_t> targets,
                     SubrowSorter& sorter, Bundle& bundle) {
  const std::span sizes = sorter.zero_sizes({source, source + 1});
  std::uint16_t* next = &bundle.stored.target[before];
  for (std::uint32_t strip = 0; strip < bundle.strips; ++strip) {
    const NeuronRange slots = bundle.slots_of_strip(strip);
    const std::uint32_t first = slots.first - bundle.targets.first;
    std::size_t size = 0;
    for (; size < targets.size() && targets[size] - first < slots.size(); ++size)
      *next++ = targets[size] - first;
    sizes[strip] = size;
    targets = targets.subspan(size);
  }
  sorter.set_sizes({source, source + 1}, before);
}

void store_source(std::uint32_t source, std::uint64_t before, NewSynapses& synapses, SubrowSorter& sorter,
                  Bundle& bundle) {
  if (bundle.rows_per_source == 1 && synapses.listed.empty() && std::ranges::is_sorted(synapses.target))
    return store_ascending(source, before, synapses.target, sorter, bundle);
  const StripFinder strip_of(bundle);
  const std::uint32_t strips = bundle.strips;
  const std::uint32_t dropped = bundle.strips_before();
  const std::uint32_t width = bundle.strip_width;
  const std::uint32_t offset = bundle.targets.first % width;
  const std::span targets(synapses.target);
  const std::span places(synapses.row);
  for (std::size_t index = 0; index < targets.size(); ++index) {
    const std::uint32_t strip = strip_of(targets[index]);
    places[index] = places[index] * strips + (strip - dropped);
    targets[index] -= std::max(strip * width, offset) - offset;
  }
  sorter.sort({source, source + 1}, before, places);

  StoredSynapses& stored = bundle.stored;
  const auto scatter = [&](std::span<const std::uint32_t> values, unsigned shift, auto& column) {
    if (column.size() == 0) return;
    auto* const first = &column[before];
    for (std::size_t index = 0; index < places.size(); ++index) first[places[index]] = values[index] >> shift;
  };
  scatter(targets, 0, stored.target);
  scatter(synapses.listed, 0, stored.weight_low);
  scatter(synapses.listed, 16, stored.weight_high);
  scatter(synapses.listed, 24, stored.wait);
}

}  // namespace

void make_room(Bundle& bundle, std::uint64_t synapses, std::uint64_t of_all, std::uint64_t largest_degree) {
  MYELIN_CHECK(largest_degree <= UINT32_MAX);
  bundle.subrows = SubrowTable(bundle.rows(), bundle.strips, largest_degree);
  StoredSynapses& stored = bundle.stored;
  stored.run_bits =
      std::bit_width(bundle.subrows.reader(0).mask / std::max<std::uint64_t>(largest_degree, 1)) - 1;
  stored.run_of_row = Divider(bundle.rows_per_source << stored.run_bits);
  stored.first.resize(((bundle.sources.size() - 1) >> stored.run_bits) + 1);
  stored.target = Buffer<std::uint16_t>(synapses);
  if (bundle.weights.kind != Weights::Kind::kListed) return;
  stored.weight_low = Buffer<std::uint16_t>(synapses);
  stored.weight_high = Buffer<std::uint8_t>(synapses);
  if (!bundle.is_queued()) return;
  stored.compact = of_all >= kLeastCompactList && bundle.waits <= 1U << (24 - kCompactWeightBits);
  if (!stored.compact) stored.wait = Buffer<std::uint8_t>(synapses);
}

std::span<std::uint32_t> SubrowSorter::zero_sizes(NeuronRange sources) {
  counters_.assign(std::size_t{sources.size()} * bundle_.subrows_per_source(), 0);
  return counters_;
}

void SubrowSorter::set_sizes(NeuronRange sources, std::uint64_t before) {
  const std::size_t per_source = bundle_.subrows_per_source();
  const std::span counters(counters_);
  bundle_.subrows.set_sizes(sources.first * per_source, before, counters);
  std::exclusive_scan(counters.begin(), counters.end(), counters.begin(), 0U);

  StoredSynapses& stored = bundle_.stored;
  const std::uint32_t run = 1U << stored.run_bits;
  for (Tick source = round_up(sources.first, run); source < sources.last; source += run)
    stored.first[source / run] = before + counters[(source - sources.first) * per_source];
}

void SubrowSorter::sort(NeuronRange sources, std::uint64_t before, std::span<std::uint32_t> subrows) {
  const std::span counters = zero_sizes(sources);
  for (const std::uint32_t subrow : subrows) ++counters[subrow];
  set_sizes(sources, before);
  for (std::uint32_t& subrow : subrows) subrow = counters[subrow]++;
}

std::uint32_t listed_word(const StoredSynapses& stored, float weight, std::uint32_t wait) {
  if (!stored.compact) return wait << 24U | nearest(weight);
  const auto octave = static_cast<std::uint32_t>(std::bit_width(static_cast<std::uint32_t>(weight) >> 18U));
  const std::uint32_t code = (octave << 16U) + nearest(weight / static_cast<float>(2U << octave));
  return wait << kCompactWeightBits | std::min(code, (1U << kCompactWeightBits) - 1);
}

void store_by_source(Bundle& bundle, double work, Parallel& parallel,
                     const std::function<Degree(std::uint32_t)>& degree_of,
                     const std::function<void(std::uint32_t, NewSynapses&)>& write) {
  const std::uint32_t sources = bundle.sources.size();
  work += 1.0 * sources * bundle.subrows_per_source();
  std::vector<std::uint64_t> before(sources + 1);
  std::vector<std::uint32_t> degrees(sources);
  for_each_part(sources, work, parallel, [&](NeuronRange part) {
    for (std::uint32_t source = part.first; source < part.last; ++source) {
      const Degree degree = degree_of(source);
      degrees[source] = degree.all;
      before[source + 1] = degree.kept;
    }
  });
  const std::uint64_t largest_degree = std::ranges::max(before);
  std::partial_sum(before.begin(), before.end(), before.begin());
  make_room(bundle, before.back(), std::reduce(degrees.begin(), degrees.end(), std::uint64_t{0}),
            largest_degree);

  for_each_part(sources, work, parallel, [&](NeuronRange part) {
    SubrowSorter sorter(bundle);
    NewSynapses synapses;
    for (std::uint32_t source = part.first; source < part.last; ++source) {
      const std::size_t kept = before[source + 1] - before[source];
      const std::size_t degree = kept > 0 ? degrees[source] : 0;
      synapses.target.resize(degree);
      synapses.row.resize(degree);
      if (bundle.weights.kind == Weights::Kind::kListed) synapses.listed.resize(degree);
      if (degree > 0) write(source, synapses);
      if (kept < degree) keep_only(bundle.kept_targets(), synapses);
      store_source(source, before[source], synapses, sorter, bundle);
    }
  });
}

}  // namespace myelin::engine
