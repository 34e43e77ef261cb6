#include "client/steps/step_lease.h"

#include <utility>

namespace myelin {
namespace {

constexpr Tick kLeaseTicks = 128;
constexpr Nanos kLeaseRetry = 25 * kMillisecond;

}  // namespace

void StepLease::follow_clock() {
  if (asked_.clock != cluster_.progress().clock) asked_ = {.clock = cluster_.progress().clock};
}

bool StepLease::ask_for(Tick end, Tick reached) {
  follow_clock();
  if (reached < end - kLeaseTicks || asked_.to >= end + kLeaseTicks / 2) return false;
  asked_.to = end + kLeaseTicks;
  sent_at_ = INT64_MIN;
  return true;
}

bool StepLease::ask_to_go_ahead(Tick end) {
  if (asked_.ahead >= end) return false;
  asked_.ahead = end;
  sent_at_ = INT64_MIN;
  return true;
}

bool StepLease::report_failure_reached() {
  follow_clock();
  return !std::exchange(asked_.reaches_failure, true);
}

void StepLease::receive(const msg::KeepSteps& grant) {
  if (grant.clock == asked_.clock && (grant.clock != granted_.clock || grant.fields() > granted_.fields()))
    granted_ = grant;
}

void StepLease::poll(Outbox& out) {
  const Progress& progress = cluster_.progress();
  if (cluster_.ended() || asked_.clock != progress.clock) return;
  const bool settled = progress.saved >= asked_.to || (covers(asked_.to) && lets_go_ahead(asked_.ahead));
  if ((settled && !asked_.reaches_failure) || !out.due(sent_at_ + kLeaseRetry)) return;
  sent_at_ = out.now;
  out.due(sent_at_ + kLeaseRetry);
  out.send(cluster_.members(), asked_);
}

}  // namespace myelin
