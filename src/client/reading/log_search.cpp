#include "client/reading/log_search.h"

#include <algorithm>

#include "base/errors.h"

namespace myelin {
namespace {

// The saved mark before an entry.
struct MarkAt {
  std::int64_t position;
  Tick saved;
};

// Nothing if those entries have no Save, or cannot be read: the reader itself may never need them.
std::optional<Tick> saved_before(const LogReader& log, EntrySpan entries) {
  // A short request keeps the stream from reading ahead.
  for (std::int64_t count = 64; entries.from < entries.to; entries.from += count, count *= 8) {
    LogReader probe = log.branch({entries.from, std::min(entries.from + count, entries.to)});
    try {
      while (const std::optional<Entry> entry = probe.next()) {
        if (const auto* save = std::get_if<entry::Save>(&*entry)) return save->from;
      }
    } catch (const RunError&) {
      break;
    }
  }
  return std::nullopt;
}

}  // namespace

std::int64_t position_before(const LogReader& log, Tick tick) {
  // Reading so much costs less than another probe.
  constexpr Tick kNearTicks = 4096;
  constexpr std::int64_t kNearEntries = 256;
  const Tick aim = tick - kNearTicks / 2;
  MarkAt low{0, log.first_tick()};
  MarkAt high{log.progress().recorded(), log.progress().saved};
  if (tick > high.saved) return high.position;
  for (int probes = 0; tick - low.saved > kNearTicks && high.position - low.position > kNearEntries;
       ++probes) {
    // Most logs grow evenly. For the others, every third probe halves the range.
    const double share =
        probes % 3 == 2 ? 0.5
                        : static_cast<double>(aim - low.saved) / static_cast<double>(high.saved - low.saved);
    const auto offset = static_cast<std::int64_t>(share * static_cast<double>(high.position - low.position));
    const std::int64_t position = std::clamp(low.position + offset, low.position + 1, high.position - 1);
    const Tick saved = saved_before(log, {position, high.position}).value_or(high.saved);
    (saved < tick ? low : high) = {position, saved};
  }
  return low.position;
}

std::vector<float> last_values(const LogReader& log, std::uint32_t sensor, std::int64_t position, Tick tick) {
  std::vector<float> values;
  while (values.empty()) {
    const std::int64_t end = log.progress().inputs.start_of_gap(sensor, position);
    if (end <= 0) break;
    position = round_down(end - 1, kChunkPositions);
    LogReader chunk = log.branch({position, end});
    while (std::optional<Entry> entry = chunk.next()) {
      auto* seal = std::get_if<entry::Seal>(&*entry);
      if (seal == nullptr || seal->sensor != sensor) continue;
      for (const PackedSample& sample : seal->accepted) {
        if (sample.tick < tick && !sample.values.empty()) values = sample.values.unpacked();
      }
    }
  }
  return values;
}

}  // namespace myelin
