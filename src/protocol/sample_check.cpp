#include "protocol/sample_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/errors.h"
#include "model/intervention.h"
#include "model/limits.h"

namespace myelin {
namespace {

// In groups of a fixed length and without branches, so that the compiler vectorizes it.
bool all_are(std::span<const float> values, const auto& is_sound) {
  constexpr std::size_t kGroup = 64;
  unsigned faults = 0;
  for (; values.size() >= kGroup; values = values.subspan(kGroup)) {
    for (const float value : values.first<kGroup>()) faults |= is_sound(value) ? 0 : 1;
  }
  return faults == 0 && std::ranges::all_of(values, is_sound);
}

std::string fault_in_spikes(const Sensor& sensor, std::span<const float> values) {
  if (values.size() > limits::kSampleValues)
    return fmt::format("a sample has at most {} events, not {}", limits::kSampleValues, values.size());
  const auto is_channel = [channels = static_cast<float>(sensor.channels)](float value) {
    const std::uint32_t in_range = (value >= 0 ? ~0U : 0) & (value < channels ? ~0U : 0);
    const auto bounded = std::bit_cast<float>(std::bit_cast<std::uint32_t>(value) & in_range);
    return value == static_cast<float>(static_cast<std::int32_t>(bounded));
  };
  if (all_are(values, is_channel)) return {};
  const auto stray = std::ranges::find_if_not(values, is_channel);
  return fmt::format("sensor {} takes the indices of channels that fire, from 0 to {}, not {}", sensor.name,
                     sensor.channels - 1, *stray);
}

std::string fault_in_intervention(const Model& model, const Sensor& sensor, std::span<const float> values) {
  if (values.size() > limits::kSampleValues) {
    return fmt::format("an intervention takes at most {} MiB: make several, for slices of the group",
                       limits::kSampleValues * sizeof(float) >> 20U);
  }
  try {
    const std::vector<Intervention> unpacked = unpack_interventions(values);
    MYELIN_WELL_FORMED(unpacked.size() == 1 && takes(sensor, unpacked[0]));
    return fault_in(unpacked[0], model);
  } catch (const DecodeError&) {
    return "not an intervention";
  }
}

// A value for each channel, where indices belong, would fire the first few channels and no others.
bool is_frame(const Sensor& sensor, std::span<const float> values) {
  if (sensor.kind != Sensor::Kind::kSpikes || values.size() != sensor.channels) return false;
  // With one or two channels, the indices of all look like a frame too.
  if (std::ranges::adjacent_find(values, std::greater_equal()) == values.end()) return false;
  return std::ranges::max(values) <= 1 || 2 * std::ranges::count(values, 0) > std::ssize(values);
}

}  // namespace

std::string fault_in_sample(const Model& model, const Sensor& sensor, std::span<const float> values) {
  if (sensor.takes_interventions()) return fault_in_intervention(model, sensor, values);
  if (sensor.kind == Sensor::Kind::kSpikes) return fault_in_spikes(sensor, values);
  if (values.size() != sensor.channels) {
    return fmt::format("sensor {} has {} channels, not {}", sensor.name, sensor.channels, values.size());
  }
  const bool finite = all_are(values, [](float value) { return std::isfinite(value); });
  return finite ? "" : "a value is not finite";
}

std::string fault_in_given_sample(const Model& model, const Sensor& sensor, std::span<const float> values) {
  if (!is_frame(sensor, values)) return fault_in_sample(model, sensor, values);
  return fmt::format(
      "sensor {} takes the indices of channels that fire, but this looks like a frame with a "
      "value for each: pass ascending indices, or in Python a Boolean mask",
      sensor.name);
}

}  // namespace myelin
