#include "engine/delivery/volleys.h"

#include <ranges>

#include "base/errors.h"

namespace myelin::engine {

double Volleys::density(const Bundle& bundle) {
  // With fewer, the passes over the totals would take most of the gain.
  constexpr double kLeastInputs = 6;
  constexpr double kFewestSynapses = 1 << 16;
  const double synapses = bundle.degree * bundle.sources.size() / bundle.rows_per_source;
  const double inputs = synapses / bundle.targets.size();
  const bool is_drawn_row_by_row = !bundle.is_stored() && !bundle.is_queued() && !bundle.taps;
  return is_drawn_row_by_row && inputs >= kLeastInputs && synapses >= kFewestSynapses ? inputs : 0;
}

bool Volleys::is_one(const Bundle& bundle, std::span<const NeuronId> spikes) {
  // A sender with finer steps may fire several times in one of these.
  return 5 * spikes.size() > 3 * std::size_t{bundle.sources.size()} &&
         std::ranges::adjacent_find(spikes) == spikes.end();
}

Volleys::Volleys(const Bundle& bundle, int shift)
    : bundle_(bundle), shift_(shift), totals_(bundle.subrows_per_source()) {}

std::span<const NeuronId> Volleys::silent_beside(std::span<const NeuronId> spikes) {
  silent_.clear();
  std::ranges::set_difference(std::views::iota(bundle_.sources.first, bundle_.sources.last), spikes,
                              std::back_inserter(silent_));
  return silent_;
}

// A thread that races another for a band must not wait for it, so both may sum the same total.
const Volleys::Total& Volleys::total(std::uint32_t later, std::uint32_t strip) const {
  std::unique_ptr<const Total>& kept = totals_[later * bundle_.strips + strip];
  if (const std::scoped_lock lock(mutex_); kept) return *kept;
  auto made = std::make_unique<const Total>(sum_all(later, strip));
  const std::scoped_lock lock(mutex_);
  if (!kept) kept = std::move(made);
  return *kept;
}

Volleys::Total Volleys::sum_all(std::uint32_t later, std::uint32_t strip) const {
  constexpr std::uint32_t kRowsAtOnce = 1024;
  const NeuronRange slots = bundle_.slots_of_strip(strip);
  const SubrowTable::Words table = bundle_.subrows.words_from(strip);
  Total total{Buffer<std::uint32_t>(slots.size())};
  std::vector<std::uint32_t> carries;
  Upcoming nothing(nullptr, 0, 0, 0);
  std::array<std::uint32_t, kRowsAtOnce> rows;
  std::array<std::uint64_t, kRowsAtOnce> sizes;
  for (std::uint32_t first = 0; first < bundle_.sources.size(); first += kRowsAtOnce) {
    const std::uint32_t count = std::min(kRowsAtOnce, bundle_.sources.size() - first);
    for (std::uint32_t index = 0; index < count; ++index) {
      rows[index] = (first + index) * bundle_.rows_per_source + later;
      sizes[index] = table.sizes(rows[index], 0);
    }
    total.events += sum_subrows(
        {bundle_, strip, {rows.data(), count}, {bundle_.subrows.reader(0), sizes.data(), nullptr}, shift_},
        {total.sums.data(), slots.first, carries, nothing, slots});
  }
  MYELIN_CHECK(carries.empty());
  return total;
}

void negate_sums(std::span<std::uint32_t> sums) { std::ranges::transform(sums, sums.data(), std::negate()); }

void add_wrapping(std::span<const std::uint32_t> more, std::uint32_t* sums) {
  std::transform(more.begin(), more.end(), sums, sums, std::plus());
}

}  // namespace myelin::engine
