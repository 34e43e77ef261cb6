#include "client/inputs/newest_sample.h"

#include "client/inputs/refusal_watch.h"

namespace myelin {
namespace {

// A sample leaves a tick after its own began, and is to have two more for delays on the machines.
constexpr Tick kLeastOfferDeadline = 3;
constexpr std::size_t kMostOffersUnanswered = 10'000;  // bounds memory while the input log has no quorum

}  // namespace

void NewestSample::replace(std::vector<float> values, Client& client, Nanos now) {
  // The session's thread may not have woken yet. A later clock is left to it, since it drops the old offers.
  if (clock_ == 0) follow_clock(client, now);
  send_if_due(client, now);
  values_ = std::move(values);
  ++version_;
  refusals_ = 0;
  refused_ = false;
  unaccepted_since_ = std::min(unaccepted_since_, now);
  waiting_since_ = std::min(waiting_since_, now);
  if (waiting_since_ == now && client.cluster().time(now)) waiting_in_ = client.cluster().tick(now);
}

// After an outage the run does its last ticks again, and must not get what the robot saw meanwhile.
void NewestSample::follow_clock(Client& client, Nanos now) {
  const std::uint64_t clock = client.cluster().progress().clock;
  if (std::exchange(clock_, clock) == clock) return;
  client.sensor(sensor_).keep_to_present_clock(now);
  last_sent_ = -1;
  waiting_in_.reset();
}

Nanos NewestSample::poll(Client& client, Nanos now) {
  follow_clock(client, now);
  const bool again = std::exchange(refused_, false);
  if (client.cluster().ended()) {
    if (std::exchange(waiting_since_, kNever) != kNever) done_(std::nullopt);
    return kNever;
  }
  if (again) waiting_since_ = std::min(waiting_since_, now);
  return send_if_due(client, now);
}

// The tick that has just ended, or the first after it whose deadline can be made.
Tick NewestSample::tick_for(const ClusterView& cluster, Nanos now) const {
  const Nanos way = cluster.knows_round_trip() ? cluster.round_trip() / 2 : 0;
  const Tick needed = kLeastOfferDeadline + way / kTickLength;
  return cluster.tick(now) - 1 + std::max<Tick>(needed - cluster.setup().model.sensors[sensor_].deadline, 0);
}

Nanos NewestSample::send_if_due(Client& client, Nanos now) {
  const ClusterView& cluster = client.cluster();
  const Progress& progress = cluster.progress();
  const std::optional<Nanos> time = cluster.time(now);
  if (waiting_since_ == kNever || !time || progress.clock != clock_) return kNever;
  if (client.sensor(sensor_).unanswered() >= kMostOffersUnanswered) return kNever;
  const Tick tick = tick_for(cluster, now);
  if (!waiting_in_) waiting_in_ = cluster.tick(waiting_since_);
  if (cluster.tick(now) == *waiting_in_ || tick <= last_sent_ || tick >= progress.end) {
    const Nanos wait = progress.start_of(cluster.tick(now) + 1) - *time;
    return wait > 0 ? now + wait : kNever;  // no tick follows the last
  }
  waiting_since_ = kNever;
  waiting_in_.reset();
  last_sent_ = tick;
  // A value that holds is still true after it was late, and the next may be long in coming.
  const bool holds = cluster.setup().model.sensors[sensor_].holds();
  const auto answered = [this, holds, now, version = version_](const std::optional<msg::Answer>& answer) {
    if (answer) done_(answer);
    const bool accepted = answer && answer->outcome == msg::Answer::Outcome::kAccepted;
    // Any newer offer came after this one left.
    if (accepted) unaccepted_since_ = version == version_ ? kNever : std::max(unaccepted_since_, now);
    if (!accepted && holds && version == version_) refused_ = ++refusals_ < RefusalWatch::kRefusalsInARow;
  };
  client.offer_live(sensor_, {Sample{tick, values_}}, answered);
  return now;
}

}  // namespace myelin
