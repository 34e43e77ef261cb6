// How parts record a probe. Each has its own neurons' columns of a probe by neuron. Of any other, each has
// something of every column, and readers join that: a pair's weight or NaN, or a total.
#pragma once

#include <span>

#include "model/model.h"

namespace myelin {

inline constexpr std::array<std::string_view, 3> kReductions = {"", "sum", "mean"};

// A sum in whole numbers, so that it is the same however threads and parts divide it.
struct Total {
  static constexpr std::size_t kRecordedValues = 9;

  void add(float value) {
    constexpr float kMost = 0x1p20;
    const auto units = static_cast<std::int64_t>((value < kMost ? std::max(value, -kMost) : kMost) * 0x1p38F);
    high += units >> kLowBits;
    low += units & ((1 << kLowBits) - 1);
    ++count;
  }
  // On any thread.
  void add_atomically(const Total& more);
  double sum() const;

  void record(std::span<float> values) const;
  void add_recorded(std::span<const float> values);

  static constexpr int kLowBits = 28;
  std::int64_t high = 0;
  std::int64_t low = 0;
  std::int64_t count = 0;
};

// In a row, for a part that has so many of its neurons.
inline std::size_t recorded_values(const Probe& probe, NeuronId neurons) {
  return probe.reduces() ? Total::kRecordedValues : probe.projection ? probe.pairs.size() : neurons;
}

// For a probe that is not by neuron: a column's value, from what its parts have of it, end to end.
float join_column(const Probe& probe, std::span<const float> recorded);
// Appends a whole row of any probe, from that row in each of its parts.
void join_row(const Probe& probe, std::span<const std::span<const float>> shares, std::vector<float>& joined);

// For a probe that is not by neuron, such as "mean(v)" or "w of projection 0 from 3 to 4".
std::string column_name(const Probe& probe, std::size_t column);

// The variables of a module's cells that probes and actuators read.
std::vector<std::pair<const Group*, std::string_view>> observed_variables(const Model& model,
                                                                          ModuleId module);

}  // namespace myelin
