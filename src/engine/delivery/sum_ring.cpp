#include "engine/delivery/sum_ring.h"

#include <cmath>
#include <utility>

#include "engine/delivery/fold_kernels.h"

namespace myelin::engine {
namespace {

constexpr std::uint32_t kMostSums = 131'072;  // so that they fit the second-level cache
// Of a target, with each delay. With fewer, the sums are more to fetch than the synapses.
constexpr double kLeastInputs = 2000;
constexpr double kLongestSubrow = 256;     // that gains from sharing a visit
constexpr std::size_t kMostSources = 256;  // at once
constexpr double kSynapsesAtOnce = 65'536;

// As many synapses from each start as few sources exceed.
void fetch_sources(const Bundle& bundle, std::span<const std::uint64_t> starts) {
  constexpr double kMost = 8192;
  const auto usual =
      static_cast<std::size_t>(std::min(bundle.degree + 1.5 * std::sqrt(bundle.degree), kMost));
  Burst burst;
  const auto add = [&](const auto& column) {
    if (column.size() == 0) return;
    for (const std::uint64_t start : starts) {
      std::uintptr_t* lines = burst.room_for(usual * sizeof column[0] / kCacheLine + 2);
      for_each_line(&column[start], std::min(usual, column.size() - start),
                    [&](const void* line) { *lines++ = std::bit_cast<std::uintptr_t>(line); });
      burst.end_at(lines);
    }
  };
  add(bundle.stored.target);
  add(bundle.stored.weight_low);
  add(bundle.stored.weight_high);
  burst.fetch();
}

}  // namespace

bool SumRing::suits(const Bundle& bundle) {
  if (!bundle.is_stored() || bundle.rows_per_source == 1 || bundle.strips > 1) return false;
  const double subrow = bundle.degree / bundle.rows_per_source;
  return bundle.slots_of_strip(0).size() * bundle.rows_per_source <= kMostSums && subrow <= kLongestSubrow &&
         subrow * bundle.sources.size() >= kLeastInputs * bundle.targets.size();
}

SumRing::SumRing(const Bundle& bundle)
    : bundle_(&bundle), slots_(bundle.slots_of_strip(0)), origin_(round_down(slots_.first, kLanes)) {
  for (std::uint32_t delay = 0; delay < bundle.delays(); ++delay)
    places_.push_back({Buffer<std::uint32_t>(slots_.last - origin_)});
}

void SumRing::add(std::span<const std::uint32_t> first_rows, std::uint32_t now, int shift) {
  std::array<std::uint32_t, kMostSources> numbers;
  std::array<std::uint64_t, kMostSources> sizes;
  std::array<std::uint64_t, kMostSources> starts;
  Upcoming nothing(nullptr, 0, 0, 0);
  const auto at_once =
      static_cast<std::size_t>(std::clamp<double>(kSynapsesAtOnce / bundle_->degree, 1, kMostSources));
  for (std::size_t first = 0; first < first_rows.size(); first += at_once) {
    const std::span rows(numbers.data(), std::min(at_once, first_rows.size() - first));
    std::ranges::copy(first_rows.subspan(first, rows.size()), rows.begin());
    const LocatedRows located(*bundle_, rows, sizes.data(), starts.data());
    const NeuronRange all = {0, static_cast<std::uint32_t>(rows.size())};
    Burst burst;
    located.prefetch(all, burst);
    burst.fetch();
    for (std::size_t delay = 0; delay < places_.size(); ++delay) {
      delay % bundle_->subrows.strips_in_word() == 0 ? located.gather(all) : located.advance(all);
      if (delay == 0) fetch_sources(*bundle_, {starts.data(), rows.size()});
      auto& [sums, carries, events] = places_[(now + delay) % places_.size()];
      if (first == 0) prefetch(sums.data(), sums.size());
      events += sum_subrows({*bundle_, 0, rows, located.subrows(0), shift, true},
                            {&sums[slots_.first - origin_], slots_.first, carries, nothing, slots_});
      for (std::uint32_t& row : rows) ++row;
    }
  }
}

std::uint64_t SumRing::take(std::uint32_t now, const StripSums& to) {
  auto& [sums, carries, events] = places_[now];
  if (events == 0) return 0;
  join_sums(slots_, {sums.data(), origin_, true}, {to.sums - (slots_.first - origin_), origin_}, to.carries);
  to.carries.insert(to.carries.end(), carries.begin(), carries.end());
  carries.clear();
  return std::exchange(events, 0);
}

void SumRing::drop(std::uint32_t now) {
  auto& [sums, carries, events] = places_[now];
  if (std::exchange(events, 0) != 0) std::fill_n(sums.data(), sums.size(), 0);
  carries.clear();
}

}  // namespace myelin::engine
