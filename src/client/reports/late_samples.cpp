#include "client/reports/late_samples.h"

namespace myelin {

void LateSamples::add(const entry::Seal& seal, Tick saved) {
  const Nanos deadline = model_.sensors.at(seal.sensor).deadline * kTickLength;
  for (const auto& [tick, departure, arrived_us] : seal.traces) {
    if (tick >= saved) continue;
    const Nanos left = departure.left_us * kMicrosecond;
    sent_late_ += left + departure.least_transit_us * kMicrosecond > deadline ? 1 : 0;
    leaving_.add(left);
    transit_.add(arrived_us * kMicrosecond - left);
  }
}

void LateSamples::add(const entry::Save& save) {
  for (const NodeUsage& usage : save.usage) {
    if (usage.refused_in_time > 0) refused_in_time_[{usage.node, usage.incarnation}] = usage.refused_in_time;
  }
}

void LateSamples::describe(nlohmann::ordered_json& report) const {
  if (leaving_.count() == 0) return;
  report["late_samples"] = {{"sent_late", sent_late_}, {"held_up", leaving_.count() - sent_late_}};
  std::uint64_t in_time = 0;
  for (const auto& [member, samples] : refused_in_time_) in_time = std::max(in_time, samples);
  if (in_time > 0) report["late_samples"]["at_a_member_in_time"] = in_time;
  report["late_leaving_ms"] = leaving_.summary();
  report["late_transit_ms"] = transit_.summary();
}

}  // namespace myelin
