#include "client/steps/step_losses.h"

#include <fmt/core.h>

namespace myelin {

void StepLosses::note(Step step, const std::string& loss) {
  if (step > told_ && !loss.empty()) untold_.try_emplace(step, loss);
}

std::string StepLosses::take(Step last) {
  const auto stop = untold_.upper_bound(last);
  const std::ptrdiff_t count = std::distance(untold_.begin(), stop);
  if (count == 0) return {};
  std::string text = untold_.begin()->second;
  if (count > 1) text += fmt::format("; so did {} more", count - 1);
  waive(std::prev(stop)->first);
  return text;
}

void StepLosses::waive(Step last) {
  untold_.erase(untold_.begin(), untold_.upper_bound(last));
  told_ = std::max(told_, last);
}

}  // namespace myelin
