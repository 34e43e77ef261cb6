#include "client/inputs/refusal_watch.h"

#include <fmt/core.h>

#include <utility>

namespace myelin {
namespace {

using AnswerOutcome = msg::Answer::Outcome;

std::string cause_of(const std::optional<msg::Answer>& answer) {
  if (!answer) return "the run had ended";
  return answer->outcome == AnswerOutcome::kLate ? "it was late" : answer->error;
}

}  // namespace

void RefusalWatch::note_single(const std::string& what, const std::optional<msg::Answer>& answer, Read read) {
  if (answer && answer->outcome == AnswerOutcome::kAccepted) return;
  const bool known = answer && answer->outcome != AnswerOutcome::kUnknown;
  const std::lock_guard lock(mutex_);
  singles_.emplace_back(fmt::format("{} {}, because {}", what, known ? "has no effect" : "may have no effect",
                                    cause_of(answer)),
                        std::move(read));
}

void RefusalWatch::note(const std::string& sensor, const std::optional<msg::Answer>& answer) {
  const std::lock_guard lock(mutex_);
  Tally& tally = sensors_[sensor];
  if (answer && answer->outcome == AnswerOutcome::kAccepted) {
    ++tally.accepted;
    tally.in_a_row = 0;
    return;
  }
  if (answer && answer->outcome == AnswerOutcome::kUnknown) return void(++tally.unknown);
  ++tally.refused;
  tally.last_cause = cause_of(answer);
  if (++tally.in_a_row != kRefusalsInARow) return;
  tally.warned = true;
  warnings_.push_back(
      fmt::format("the loop is open: sensor {} had {} samples in a row refused, the last because {}", sensor,
                  kRefusalsInARow, tally.last_cause));
}

std::vector<std::string> RefusalWatch::take_warnings(bool closing) {
  const std::lock_guard lock(mutex_);
  std::erase_if(singles_, [](const auto& single) { return single.second->load(); });
  if (!singles_.empty()) {
    const std::string others =
        singles_.size() > 1 ? fmt::format("; nor do {} more", singles_.size() - 1) : "";
    warnings_.push_back(singles_.front().first + others);
    singles_.clear();
  }
  if (closing) {
    for (auto& [sensor, tally] : sensors_) {
      if (const std::int64_t unknown = std::exchange(tally.unknown, 0)) {
        warnings_.push_back(
            fmt::format("the input log could no longer tell whether it took {} of the samples of sensor {}",
                        unknown, sensor));
      }
      if (tally.refused <= tally.accepted || std::exchange(tally.warned, true)) continue;
      warnings_.push_back(fmt::format("sensor {} had {} of {} samples refused, the last because {}", sensor,
                                      tally.refused, tally.refused + tally.accepted, tally.last_cause));
    }
  }
  return std::exchange(warnings_, {});
}

}  // namespace myelin
