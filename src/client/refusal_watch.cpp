#include "client/refusal_watch.h"

#include <fmt/core.h>

#include <utility>

namespace myelin {

void RefusalWatch::note(const std::string& sensor, const std::optional<msg::Answer>& answer) {
  using Outcome = msg::Answer::Outcome;
  const std::lock_guard lock(mutex_);
  Tally& tally = sensors_[sensor];
  if (answer && answer->outcome == Outcome::kAccepted) {
    ++tally.accepted;
    tally.in_a_row = 0;
    return;
  }
  ++tally.refused;
  if (!answer) {
    tally.last_cause = "the run had ended";
  } else {
    tally.last_cause = answer->outcome == Outcome::kLate ? "it was late for its deadline" : answer->error;
  }
  if (++tally.in_a_row != kRefusalsInARow) return;
  tally.warned = true;
  warnings_.push_back(
      fmt::format("the loop is open: sensor {} had {} samples in a row refused, the last because {}", sensor,
                  kRefusalsInARow, tally.last_cause));
}

std::vector<std::string> RefusalWatch::take_warnings(bool closing) {
  const std::lock_guard lock(mutex_);
  if (closing) {
    for (auto& [sensor, tally] : sensors_) {
      if (tally.refused <= tally.accepted || std::exchange(tally.warned, true)) continue;
      warnings_.push_back(fmt::format("sensor {} had {} of {} samples refused, the last because {}", sensor,
                                      tally.refused, tally.refused + tally.accepted, tally.last_cause));
    }
  }
  return std::exchange(warnings_, {});
}

}  // namespace myelin
