#include "launch/supervision.h"

#include <iostream>

#include "launch/life_cycle.h"

namespace myelin {
namespace {

void found_anew(RunFolder& folder, Tick end, const NeedsFounding& reason) {
  std::cerr << reason.what() << '\n';
  folder = folder.as_it_is_now();
  fit_to_nodes(folder, reason.attempt.gone, end, true);
}

}  // namespace

bool supervise_resumed(RunFolder& folder, Tick end, Supervisor::Attempt attempt, const CallOffWatch* stops,
                       const std::function<void()>& on_root) {
  for (;;) {
    try {
      Supervisor supervisor(folder.as_it_is_now(), Supervisor::Mode::kResume, end);
      if (stops != nullptr) supervisor.heed(*stops);
      supervisor.follow_on(attempt);
      return supervisor.run(on_root);
    } catch (const NeedsFounding& reason) {
      found_anew(folder, end, reason);
      attempt = reason.attempt;
    }
  }
}

bool supervise_founded_anew(RunFolder folder, Tick end, const NeedsFounding& reason) {
  found_anew(folder, end, reason);
  return supervise_resumed(folder, end, reason.attempt, nullptr, [] {});
}

}  // namespace myelin
