#include "client/reports/arm_comparison.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace myelin {

void PairedMeans::add(bool on, double sum, double weight) {
  sums_.at(on ? 1 : 0) += sum;
  weights_.at(on ? 1 : 0) += weight;
}

void PairedMeans::end_pair() {
  const auto sums = std::exchange(sums_, {});
  const auto weights = std::exchange(weights_, {});
  if (weights[0] <= 0 || weights[1] <= 0) return;
  const double off = sums[0] / weights[0];
  const double on = sums[1] / weights[1];
  const double surprise = on - off - (means_[1] - means_[0]);
  const auto pairs = static_cast<double>(++pairs_);
  means_[0] += (off - means_[0]) / pairs;
  means_[1] += (on - means_[1]) / pairs;
  squares_ += surprise * (on - off - (means_[1] - means_[0]));
}

nlohmann::ordered_json PairedMeans::describe() const {
  // With fewer, all may differ the same way by chance more often than 1 time in 20.
  constexpr std::int64_t kLeastPairs = 6;
  nlohmann::ordered_json figures = {
      {"off", nullptr}, {"on", nullptr}, {"change", nullptr}, {"error", nullptr}, {"pairs", pairs_}};
  if (pairs_ > 0) figures.update({{"off", means_[0]}, {"on", means_[1]}, {"change", means_[1] - means_[0]}});
  if (pairs_ < kLeastPairs) return figures;
  const auto freedom = static_cast<double>(pairs_ - 1);
  // Student's t at 97.5%, by its Cornish-Fisher series.
  const double t = 1.96 + (2.372 + (2.823 + 2.556 / freedom) / freedom) / freedom;
  figures["error"] = t * std::sqrt(std::max(squares_, 0.0) / freedom / static_cast<double>(pairs_));
  return figures;
}

void ArmComparison::add(const Entry& entry) {
  if (std::holds_alternative<entry::Prepare>(entry)) finished_ = 0;
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr || arms_.period <= 0) return;
  reach(save->from);
  const Nanos began = std::exchange(finished_, save->finished);
  if (const auto on = arms_.counted_for(save->from, save->to - 1); on && began != 0 && finished_ != 0)
    pace_.add(*on, static_cast<double>(finished_ - began) / kTickLength,
              static_cast<double>(save->to - save->from));
  for (Tick next = save->from; const std::int64_t lateness_us : save->lateness_us) {
    const Tick tick = next++;
    reach(tick);
    const std::optional<bool> on = arms_.counted_for(tick, tick);
    if (!on || lateness_us == kUntimed) continue;
    late_.add(*on, lateness_us > 0 ? 100 : 0);
    mean_lateness_.add(*on, static_cast<double>(lateness_us) / 1000);
    lateness_.at(*on ? 1 : 0).add(lateness_us * kMicrosecond);
  }
  for (const NodeUsage& usage : save->usage) {
    if (usage.node >= nodes_.size() || usage.arms.size() != 2) continue;
    Node& node = nodes_[usage.node];
    const NodeUsage before = std::exchange(node.last, usage);
    for (std::size_t arm = 0; arm < 2; ++arm) {
      const bool goes_on = before.incarnation == usage.incarnation && !before.arms.empty();
      add_change(node.unpaired.at(arm), goes_on ? before.arms[arm] : ArmUsage{}, usage.arms[arm]);
    }
  }
}

void ArmComparison::reach(Tick tick) {
  // The log has a node's usage only once a second.
  constexpr Tick kTicksForUsage = 3000;
  if (std::exchange(pair_, tick / (2 * arms_.period)) == tick / (2 * arms_.period)) return;
  for (PairedMeans* figure : {&late_, &mean_lateness_, &pace_}) figure->end_pair();
  if (tick < usage_paired_at_ + kTicksForUsage) return;
  usage_paired_at_ = tick;
  pair_usage();
}

void ArmComparison::pair_usage() {
  for (double weight = 1; Node & node : nodes_) {
    if (node.unpaired[0].wall <= 0 || node.unpaired[1].wall <= 0) continue;
    for (const bool on : {false, true}) {
      const ArmUsage used = std::exchange(node.unpaired.at(on ? 1 : 0), {});
      const auto wall = static_cast<double>(used.wall);
      cores_.add(on, static_cast<double>(used.cpu) / wall, weight);
      messages_.add(on, static_cast<double>(used.messages) * kMillisecond / wall, weight);
    }
    weight = 0;  // the nodes add up
  }
  cores_.end_pair();
  messages_.end_pair();
}

void ArmComparison::describe(nlohmann::ordered_json& report) {
  if (arms_.period <= 0) return;
  for (PairedMeans* figure : {&late_, &mean_lateness_, &pace_}) figure->end_pair();
  pair_usage();
  report["arms"] = {{"lever", arms_.lever}, {"period", arms_.period}, {"settling", arms_.settling}};
  report["arms_late_percent"] = late_.describe();
  report["arms_lateness_ms"] = mean_lateness_.describe();
  report["arms_ms_a_tick"] = pace_.describe();
  report["arms_cores"] = cores_.describe();
  report["arms_messages_a_ms"] = messages_.describe();
  report["arm_off_lateness_ms"] = lateness_[0].summary();
  report["arm_on_lateness_ms"] = lateness_[1].summary();
}

}  // namespace myelin
