#include "client/reports/late_spells.h"

#include <numeric>

#include "client/reports/figures.h"

namespace myelin {

void LateSpells::add(const Entry& entry) {
  for (const PathStage& stage : finder_.add(entry))
    path_us_.at(static_cast<std::size_t>(stage.kind)) += static_cast<double>(stage.us);
}

void LateSpells::count(const Spell& spell) {
  constexpr std::size_t kListedSpells = 10;
  lengths_.add(spell.late_ticks * kMicrosecond);
  late_ticks_.at(static_cast<std::size_t>(spell.reason)) += spell.late_ticks;
  if (longest_.size() == kListedSpells) {
    if (spell.late_ticks <= longest_.rbegin()->first) return;
    longest_.erase(std::prev(longest_.end()));
  }
  longest_.emplace(spell.late_ticks, finder_.describe(spell));
}

void LateSpells::describe(nlohmann::ordered_json& report) {
  finder_.finish();
  if (lengths_.count() == 0) return;
  report["spells"] = {{"count", lengths_.count()},
                      {"p50", lengths_.percentile(0.5) / kMicrosecond},
                      {"p90", lengths_.percentile(0.9) / kMicrosecond},
                      {"max", lengths_.max() / kMicrosecond}};
  for (std::size_t reason = 0; reason < late_ticks_.size(); ++reason)
    report["late_because"][Spell::kReasons.at(reason)] = late_ticks_.at(reason);
  const double all_us = std::reduce(path_us_.begin(), path_us_.end());
  for (std::size_t kind = 0; all_us > 0 && kind < path_us_.size(); ++kind)
    report["critical_path_percent"][PathStage::kNames.at(kind)] = to_percent(path_us_.at(kind) / all_us);
  for (const auto& [ticks, figures] : longest_) report["longest_spells"].push_back(figures);
}

}  // namespace myelin
