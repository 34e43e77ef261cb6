// A rover drives on through ticks that may never be saved. So its figures carry marks:
// what they were at some ticks from the saved one on, in order.
#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/types.h"

namespace myelin {

inline constexpr const char* kMarksKey = "unsaved_marks";
inline constexpr const char* kMarkTickKey = "tick";
inline constexpr const char* kSentKey = "samples_sent";
inline constexpr const char* kBlockedKey = "blocked_ticks";
inline constexpr const char* kSideKey = "escape_side";

// To the last mark up to `tick`, or else the first. Drops the later ones.
inline void take_back(nlohmann::ordered_json& figures, Tick tick) {
  if (!figures.contains(kMarksKey)) return;
  nlohmann::ordered_json marks = figures[kMarksKey];
  const auto tick_of = [](const auto& mark) { return mark.at(kMarkTickKey).template get<Tick>(); };
  const auto later =
      std::find_if(marks.begin(), marks.end(), [&](auto& mark) { return tick_of(mark) > tick; });
  if (later == marks.end()) return;
  const nlohmann::ordered_json mark = later == marks.begin() ? *later : *std::prev(later);
  figures.erase(kBlockedKey);
  figures.erase(kSideKey);
  figures.update(mark);
  figures.erase(kMarkTickKey);
  // It sends one in each tick.
  figures[kSentKey] = std::min(later->at(kSentKey).get<Tick>(),
                               mark.at(kSentKey).get<Tick>() + std::max<Tick>(tick - tick_of(mark), 0));
  marks.erase(later, marks.end());
  figures[kMarksKey] = std::move(marks);
}

}  // namespace myelin
