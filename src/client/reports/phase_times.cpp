#include "client/reports/phase_times.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "protocol/timings.h"

namespace myelin {

void PhaseTimes::add(const Entry& entry) {
  if (const auto* start = std::get_if<entry::Start>(&entry); start != nullptr && !start_ && start->opened)
    start_ = *start;
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr) return;
  const auto nanos = [](std::int64_t us) {
    return std::clamp<std::int64_t>(us, 0, UINT32_MAX) * kMicrosecond;
  };
  for (Tick next = save->from; const Arrivals& before : save->finishes) {
    const Tick from = std::exchange(next, std::min(round_down(next, kBlockTicks) + kBlockTicks, save->to));
    if (from == next || before.half_us < 0) continue;
    tail_.add(nanos(before.most_us));
    const Tick index = sampled_tick(from, next) - save->from;
    if (index >= std::ssize(save->lateness_us)) continue;
    const Nanos last = save->lateness_us[index] * kMicrosecond;
    half_.add(last - nanos(before.half_us));
    most_.add(last - nanos(before.most_us));
    last_.add(last);
  }
}

void PhaseTimes::describe(nlohmann::ordered_json& report) const {
  if (const auto startup = report["startup_s"]; start_ && startup.is_number()) {
    const auto at = [&](std::int64_t before_us) {
      return startup.get<double>() - static_cast<double>(before_us) / 1e6;
    };
    for (const auto& [name, before] :
         {std::pair("opened_s", start_->opened), std::pair("built_s", start_->built)}) {
      if (before)
        report[name] = {
            {"half", at(before->half_us)}, {"p90", at(before->most_us)}, {"last", at(before->last_us)}};
    }
  }
  for (const auto& [name, times] :
       {std::pair("finish_half_ms", &half_), std::pair("finish_p90_ms", &most_),
        std::pair("finish_last_ms", &last_), std::pair("finish_tail_ms", &tail_)}) {
    if (times->count() > 0) report[name] = times->summary();
  }
}

}  // namespace myelin
