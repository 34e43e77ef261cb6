#include "model/probe_values.h"

#include <fmt/core.h>

#include <atomic>
#include <cmath>

#include "base/errors.h"
#include "model/projection_change.h"

namespace myelin {
namespace {

constexpr std::array kTotalsNumbers = {&Total::high, &Total::low, &Total::count};
constexpr int kDigitBits = 22;  // a float holds them exactly

}  // namespace

void Total::add_atomically(const Total& more) {
  for (const auto number : kTotalsNumbers)
    std::atomic_ref(this->*number).fetch_add(more.*number, std::memory_order_relaxed);
}

double Total::sum() const {
  return std::ldexp(static_cast<double>(high), kLowBits - 38) + std::ldexp(static_cast<double>(low), -38);
}

void Total::record(std::span<float> values) const {
  constexpr std::int64_t kDigit = (1 << kDigitBits) - 1;
  for (auto value = values.begin(); const auto number : kTotalsNumbers) {
    *value++ = static_cast<float>(this->*number >> 2 * kDigitBits);
    *value++ = static_cast<float>(this->*number >> kDigitBits & kDigit);
    *value++ = static_cast<float>(this->*number & kDigit);
  }
}

void Total::add_recorded(std::span<const float> values) {
  for (auto value = values.begin(); const auto number : kTotalsNumbers) {
    auto sum = static_cast<std::uint64_t>(this->*number);
    for (const int shift : {2 * kDigitBits, kDigitBits, 0}) {
      MYELIN_WELL_FORMED(std::abs(*value) <= 1 << kDigitBits);
      sum += static_cast<std::uint64_t>(static_cast<std::int64_t>(*value++)) << shift;
    }
    this->*number = static_cast<std::int64_t>(sum);
  }
}

float join_column(const Probe& probe, std::span<const float> recorded) {
  if (!probe.reduces()) {
    const auto own = std::ranges::find_if_not(recorded, [](float value) { return std::isnan(value); });
    return own == recorded.end() ? NAN : *own;
  }
  Total total;
  for (; !recorded.empty(); recorded = recorded.subspan(Total::kRecordedValues)) total.add_recorded(recorded);
  if (probe.reduce == Probe::Reduction::kSum) return static_cast<float>(total.sum());
  return total.count == 0 ? NAN : static_cast<float>(total.sum() / static_cast<double>(total.count));
}

void join_row(const Probe& probe, std::span<const std::span<const float>> shares,
              std::vector<float>& joined) {
  if (probe.is_by_neuron()) {
    for (const std::span<const float> share : shares) joined.insert(joined.end(), share.begin(), share.end());
    return;
  }
  const std::size_t each = probe.reduces() ? Total::kRecordedValues : 1;
  std::vector<float> recorded;
  for (std::size_t column = 0; column < probe.columns(); ++column) {
    recorded.clear();
    for (const std::span<const float> share : shares)
      std::ranges::copy(share.subspan(column * each, each), std::back_inserter(recorded));
    joined.push_back(join_column(probe, recorded));
  }
}

std::string column_name(const Probe& probe, std::size_t column) {
  const std::string of = probe.projection ? fmt::format(" of projection {}", *probe.projection) : "";
  if (probe.reduces())
    return fmt::format("{}({}){}", kReductions.at(static_cast<std::size_t>(probe.reduce)), probe.variable,
                       of);
  return fmt::format("w{} from {} to {}", of, source_of_key(probe.pairs[column]),
                     target_of_key(probe.pairs[column]));
}

std::vector<std::pair<const Group*, std::string_view>> observed_variables(const Model& model,
                                                                          ModuleId module) {
  std::vector<std::pair<const Group*, std::string_view>> observed;
  for (const Probe& probe : model.probes) {
    if (probe.of.module == module && !probe.projection) observed.emplace_back(&probe.of, probe.variable);
  }
  for (const Actuator& actuator : model.actuators) {
    if (actuator.from.module == module && !actuator.variable.empty())
      observed.emplace_back(&actuator.from, actuator.variable);
  }
  return observed;
}

}  // namespace myelin
