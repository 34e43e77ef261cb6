#pragma once

#include <nlohmann/json.hpp>

#include "client/reports/histogram.h"
#include "client/reports/spell_finder.h"

namespace myelin {

// Sums up a run's spells and their critical paths.
class LateSpells {
 public:
  explicit LateSpells(const Setup& setup) : finder_(setup, [this](const Spell& spell) { count(spell); }) {}
  LateSpells(const LateSpells&) = delete;

  void add(const Entry& entry);
  // Adds "spells", "late_because", "critical_path_percent" and "longest_spells", if a tick was late.
  void describe(nlohmann::ordered_json& report);

 private:
  void count(const Spell& spell);

  SpellFinder finder_;
  Histogram lengths_;
  std::array<std::int64_t, Spell::kReasons.size()> late_ticks_{};
  std::array<double, PathStage::kNames.size()> path_us_{};
  std::multimap<std::int64_t, nlohmann::ordered_json, std::greater<>> longest_;  // by late ticks
};

}  // namespace myelin
