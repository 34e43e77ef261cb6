#include "protocol/input_index.h"

#include <algorithm>
#include <utility>

#include "protocol/blocks.h"
#include "protocol/entries.h"

namespace myelin {
namespace {

// An unpaced run seals up to half as far ahead as a matter of course.
constexpr Tick kOutlierDistance = 65'536;
// Of outliers, and of gaps. They travel with each message that has the progress.
constexpr std::size_t kMostSpans = 8;

void add_outlier(std::vector<InputIndex::Outliers>& all, std::int64_t position, Tick tick) {
  all.push_back({{position, position + 1}, tick, tick + 1});
  if (all.size() <= kMostSpans) return;
  const auto joint_length = [](auto first) { return first[1].entries.to - first->entries.from; };
  auto shortest = all.begin();
  for (auto first = all.begin(); first + 1 != all.end(); ++first) {
    if (joint_length(first) < joint_length(shortest)) shortest = first;
  }
  const auto second = shortest + 1;
  *shortest = {{shortest->entries.from, second->entries.to},
               std::min(shortest->from, second->from),
               std::max(shortest->to, second->to)};
  all.erase(second);
}

void add_gap(std::vector<InputIndex::Gap>& all, const InputIndex::Gap& gap) {
  const auto length = [](const InputIndex::Gap& one) { return one.entries.to - one.entries.from; };
  if (length(gap) < kChunkPositions) return;
  all.push_back(gap);
  if (all.size() > kMostSpans) all.erase(std::ranges::min_element(all, {}, length));
}

}  // namespace

void InputIndex::add(std::int64_t position, const entry::Seal* seal, Tick saved, const Model& model) {
  if (position != entries) return;
  ++entries;
  if (seal == nullptr) return;
  for (const auto* samples : {&seal->accepted, &seal->late}) {
    for (const PackedSample& sample : *samples) {
      if (std::abs(sample.tick - saved) > kOutlierDistance) {
        add_outlier(outliers, position, sample.tick);
      } else {
        lead = std::max(lead, sample.tick - saved);
        lag = std::max(lag, saved - sample.tick);
      }
    }
  }
  const auto is_repeat = [](const PackedSample& sample) { return sample.values.empty(); };
  if (!model.sensors[seal->sensor].holds() || std::ranges::all_of(seal->accepted, is_repeat)) return;
  if (seal->sensor >= open_gaps.size()) open_gaps.resize(seal->sensor + 1);
  add_gap(gaps, {seal->sensor, {std::exchange(open_gaps[seal->sensor], entries), position}});
}

std::int64_t InputIndex::start_of_gap(std::uint32_t sensor, std::int64_t position) const {
  if (position > entries) return position;
  for (const Gap& gap : gaps) {
    if (gap.sensor == sensor && position > gap.entries.from && position <= gap.entries.to)
      return gap.entries.from;
  }
  return std::min(position, sensor < open_gaps.size() ? open_gaps[sensor] : 0);
}

}  // namespace myelin
