#include "client/steps/step_lease.h"

namespace myelin {
namespace {

constexpr Tick kLeaseTicks = 128;
constexpr Nanos kLeaseRetry = 25 * kMillisecond;

}  // namespace

bool StepLease::ask_for(Tick end, Tick reached) {
  if (asked_.clock != cluster_.progress().clock) asked_ = {.clock = cluster_.progress().clock};
  if (reached < end - kLeaseTicks || asked_.to >= end + kLeaseTicks / 2) return false;
  asked_.to = end + kLeaseTicks;
  sent_at_ = INT64_MIN;
  return true;
}

void StepLease::receive(const msg::KeepSteps& grant) {
  if (grant.clock == asked_.clock && (grant.clock != granted_.clock || grant.to > granted_.to))
    granted_ = grant;
}

void StepLease::poll(Outbox& out) {
  const Progress& progress = cluster_.progress();
  if (cluster_.ended() || asked_.clock != progress.clock || progress.saved >= asked_.to) return;
  if (covers(asked_.to) || !out.due(sent_at_ + kLeaseRetry)) return;
  sent_at_ = out.now;
  out.due(sent_at_ + kLeaseRetry);
  out.send(cluster_.members(), asked_);
}

}  // namespace myelin
