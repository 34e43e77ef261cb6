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
  kept_.reaches_failure |= request.reaches_failure;
}

bool ReturnedSteps::is_logged(const msg::KeepSteps& request) const {
  return progress_.leased >= std::min(request.to, progress_.end) &&
         progress_.returned_at_most() >= std::min(request.ahead, progress_.end);
}

void ReturnedSteps::propose(const entry::Lease& lease, ReplicatedLog& log) {
  const std::tuple proposal(log.leadership(), progress_.clock, lease);
  if (std::exchange(proposed_, proposal) != proposal) log.propose(encode_entry(lease));
}

void ReturnedSteps::grant(Peer robot, const msg::KeepSteps& request, ReplicatedLog& log) {
  ungranted_[robot] = request;
  if (is_logged(request)) return send_grants();
  propose({std::clamp<Tick>(request.to, 0, progress_.end), std::clamp<Tick>(request.ahead, 0, progress_.end)},
          log);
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

void ReturnedSteps::note_new_clock() {
  supplied_before_ = std::min(progress_.returned_at_most(), progress_.savable());
  failure_due_since_ = kNever;
}

bool ReturnedSteps::puts_off_failure(Tick failing, ReplicatedLog& log) {
  if (failing >= kMaxTick || failing < progress_.saved) return false;
  if (progress_.over()) return true;
  if (failing < progress_.failing) propose({.failing = failing}, log);
  // A robot that makes no steps may wait for that tick's value before it supplies the tick.
  const Tick last_harmless = progress_.leased > 0 ? failing : failing - 1;
  // A step that is ahead waits for it too, and its program may be the one that would step the other. The
  // seals do not tell such a step from samples that were sent in advance.
  const bool is_awaited_ahead =
      kept_.clock == progress_.clock && kept_.reaches_failure && !progress_.sealed.empty();
  const Tick supplied = is_awaited_ahead ? std::ranges::max(progress_.sealed) : progress_.stepped();
  if (std::min(supplied, progress_.end) <= last_harmless) return true;
  failure_due_since_ = std::min(failure_due_since_, context_.now);
  return progress_.saved < failing &&
         context_.now - std::max(failure_due_since_, moved_at_) < kWaitForReturnedSteps;
}

Tick ReturnedSteps::savable() const { return std::max(sealed_, progress_.savable_ahead); }

bool ReturnedSteps::lacks(Tick to) const {
  // The stop of a halted run finds for itself what is lacking.
  return context_.has_clock() && progress_.saved < std::min(to, progress_.end);
}

// Any step that is supplied and leased counts, also while its lease is being committed.
Tick ReturnedSteps::returned() const {
  const Tick leased = std::max(progress_.leased, kept_.clock == progress_.clock ? kept_.to : 0);
  return std::max(std::min(leased, sealed_), progress_.ahead);
}

bool ReturnedSteps::lacks_earlier_steps() const {
  return context_.run->options.lockstep && context_.has_clock() && progress_.saved < supplied_before_;
}

bool ReturnedSteps::awaited() const {
  const Nanos stalled = context_.now - moved_at_;
  if (lacks_earlier_steps()) return stalled < kWaitForReturnedSteps;
  if (!context_.run->options.lockstep || !context_.running()) return false;
  if (lacks(std::min(returned(), savable()))) return stalled < kWaitForReturnedSteps;
  return !progress_.sealed.empty() && progress_.saved < std::min(sealed_, progress_.end) &&
         context_.now - stop_began_ < kWaitForSuppliedTicks;
}

std::string ReturnedSteps::shortfall() const {
  const Tick to = std::max(lacks(returned()) ? returned() : 0, lacks_earlier_steps() ? supplied_before_ : 0);
  if (to == 0) return {};
  return fmt::format("{}, up to tick {}; `myelin resume` computes them again{}", msg::kStepsNotSaved, to,
                     to > savable() ? ", once every sensor is supplied for them" : "");
}

}  // namespace myelin
