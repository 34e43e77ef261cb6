#include "control/returned_steps.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace myelin {
namespace {

// A stop must also end a run that cannot save. For ticks that no step is known to have returned:
constexpr Nanos kWaitForSuppliedTicks = kSecond;
// For the others, long enough for a lost holder to be replaced.
constexpr Nanos kWaitForReturnedSteps = 20 * kSecond;

}  // namespace

void ReturnedSteps::receive(const msg::KeepSteps& request, bool stopping) {
  if (kept_.clock != request.clock) kept_ = {.clock = request.clock};
  if (!stopping) kept_.to = std::max(kept_.to, request.to);
}

bool ReturnedSteps::is_logged(const msg::KeepSteps& request) const {
  return progress_.leased >= std::min(request.to, progress_.end);
}

void ReturnedSteps::grant(Peer robot, const msg::KeepSteps& request, ReplicatedLog& log) {
  ungranted_[robot] = request;
  if (is_logged(request)) return send_grants();
  const std::pair lease(log.leadership(), std::min(request.to, progress_.end));
  if (std::exchange(proposed_, lease) != lease) log.propose(encode_entry(entry::Lease{lease.second}));
}

void ReturnedSteps::send_grants() {
  std::erase_if(ungranted_, [&](const auto& asked) {
    const auto& [robot, request] = asked;
    if (is_logged(request)) context_.send(robot, request);
    return is_logged(request);
  });
}

void ReturnedSteps::poll(Tick sealed) {
  sealed_ = progress_.sealed.empty() ? kMaxTick : sealed;
  if (std::exchange(saved_, progress_.saved) != progress_.saved) moved_at_ = context_.now;
}

bool ReturnedSteps::lacks(Tick to) const {
  // The stop of a halted run finds for itself what is lacking.
  return context_.has_clock() && progress_.saved < std::min({to, sealed_, progress_.end});
}

// Any step that is supplied and leased counts, also while its lease is being committed.
Tick ReturnedSteps::returned() const {
  return std::min(std::max(progress_.leased, kept_.clock == progress_.clock ? kept_.to : 0), sealed_);
}

bool ReturnedSteps::lacks_earlier_steps() const {
  return context_.run->options.lockstep && context_.has_clock() && progress_.saved < supplied_before_;
}

bool ReturnedSteps::awaited() const {
  const Nanos stalled = context_.now - moved_at_;
  if (lacks_earlier_steps()) return stalled < kWaitForReturnedSteps;
  if (!context_.run->options.lockstep || !context_.running()) return false;
  if (lacks(returned())) return stalled < kWaitForReturnedSteps;
  return !progress_.sealed.empty() && progress_.saved < std::min(sealed_, progress_.end) &&
         context_.now - stop_began_ < kWaitForSuppliedTicks;
}

std::string ReturnedSteps::shortfall() const {
  const Tick to = std::max(lacks(returned()) ? returned() : 0, lacks_earlier_steps() ? supplied_before_ : 0);
  if (to == 0) return {};
  return fmt::format("{}, up to tick {}; `myelin resume` computes them again", msg::kStepsNotSaved, to);
}

}  // namespace myelin
