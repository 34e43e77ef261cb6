#include "launch/keepers.h"

#include <map>
#include <set>

namespace myelin {
namespace {

// Also while it is undecided, just after a restart or during a founding.
bool names_its_keeper(const msg::Occupancy& answer) {
  return answer.occupant.is_a_run() || (answer.occupant.kind == msg::Occupant::Kind::kUndecided &&
                                        answer.open_run != 0 && answer.occupant.run == answer.open_run);
}

}  // namespace

void Keepers::hear(std::span<const std::optional<msg::Occupancy>> answers) {
  keepers_.resize(answers.size());
  left_.resize(answers.size());
  was_silent_.resize(answers.size());
  // A node that a run has let go speaks for that run's silent nodes, which may never answer again. One that
  // was silent itself may only have lost its disk, so it takes two of those.
  std::set<RunId> ended;
  for (NodeId node = 0; node < answers.size(); ++node) {
    const std::optional<msg::Occupancy>& answer = answers[node];
    const bool returns = was_silent_[node];
    was_silent_[node] = !answer;
    if (!answer) continue;
    if (answer->open_run == left_[node]) left_[node] = 0;
    if (const RunId run = keepers_[node].run; run != 0 && answer->open_run != run) {
      left_[node] = run;
      if (!returns || std::ranges::count(left_, run) >= 2) ended.insert(run);
    }
    keepers_[node] = names_its_keeper(*answer) ? answer->occupant : msg::Occupant();
  }
  std::map<RunId, msg::Occupant> runs;
  for (NodeId node = 0; node < answers.size(); ++node) {
    if (!answers[node] && ended.contains(keepers_[node].run)) keepers_[node] = {};
    if (keepers_[node].run != 0) runs.emplace(keepers_[node].run, keepers_[node]);
  }
  for (NodeId node = 0; node < answers.size(); ++node) {
    const std::optional<msg::Occupancy>& answer = answers[node];
    if (answer && keepers_[node].run == 0 && runs.contains(answer->open_run))
      keepers_[node] = runs.at(answer->open_run);
  }
}

}  // namespace myelin
