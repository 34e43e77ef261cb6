#include <limits>

#include "sim/cluster/camera_scenario.h"
#include "sim/cluster/users.h"
#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

using Kind = msg::Offer::Kind;
using Outcome = msg::Answer::Outcome;

// Only these ticks ever get two different samples, so an error for any other valid one is wrong.
constexpr bool is_contested(Tick tick) { return tick % 8 == 3; }

}  // namespace

Sender::Sender(Cluster& cluster, std::uint32_t sensor, bool sloppy)
    : User(cluster, "a sensor's client"),
      sensor_(sensor),
      spec_(cluster.setup().model.sensors[sensor]),
      mode_(cluster.setup().options.sensor_modes[sensor]),
      sloppiness_(sloppy ? cluster.random().one_of({0.005, 0.02, 0.15}) : 0) {}

void Sender::forget() {
  next_ = 0;
  unanswered_ = 0;
}

Sample Sender::sample(Tick tick, int variant) const {
  Random random(cluster_.setup().id + static_cast<std::uint64_t>(tick) * 8 + sensor_ * 2 + variant);
  const bool bursts = spec_.channels == kCameraChannels && random.chance(0.2);
  Sample sample{tick, std::vector<float>(spec_.holds() ? spec_.channels : random.below(bursts ? 8000 : 6))};
  if (!spec_.holds()) {
    for (float& value : sample.values) value = static_cast<float>(random.below(spec_.channels));
    return sample;
  }
  for (float& value : sample.values) value = static_cast<float>(random.unit() * 2 - 1);
  return sample;
}

void Sender::send(Client& client, msg::Offer offer, bool valid) {
  if (valid) cluster_.history().see_offer(sensor_, unpacked_sample(offer.sample));
  ++unanswered_;
  const auto answered = [this, offer, valid](const std::optional<msg::Answer>& answer) {
    --unanswered_;
    if (!answer) return forget_unsealed();
    const Tick tick = offer.sample.tick;
    const bool error = answer->outcome == Outcome::kError;
    require(valid || error, "an invalid sample for tick {} was no error", tick);
    // Not for good: a resume may move the end.
    if (error && answer->error.starts_with("the run ends")) return forget_unsealed();
    const bool far_off =
        cluster_.stepped(cluster_.world().size()) > msg::kMaxTicksAhead * kTickLength * 9 / 10;
    if (error && answer->error.ends_with("ahead") && far_off) return;
    require(!valid || !error || is_contested(tick), "the sample for tick {} was refused: {}", tick,
            answer->error);
    if (valid && offer.kind != Kind::kNothing)
      cluster_.history().see_answer(sensor_, unpacked_sample(offer.sample), answer->outcome);
  };
  if (mode_ == SensorMode::kLive) return client.offer_live(sensor_, std::move(offer), answered);
  client.sensor(sensor_).offer(std::move(offer), answered, mode_ == SensorMode::kReplay);
}

void Sender::send_live(Client& client, Tick tick) {
  Random& random = cluster_.random();
  const auto slips = [&] { return random.chance(sloppiness_); };
  const auto nearby = [&] {
    return std::max(first_own_tick(cluster_.setup()), tick + random.between(-30, 10));
  };
  // A camera's frames are some ticks apart, so their seals wait for deadlines.
  if (spec_.holds() && spec_.channels == kCameraChannels && tick % 7 > 1) return;
  if (!random.chance(2 * sloppiness_)) send(client, {sample(tick)});
  if (slips()) send(client, {sample(nearby())});
  if (slips())
    send(client, {sample(std::max(first_own_tick(cluster_.setup()), tick - random.spread(1, 5000)))});
  if (const Tick other = nearby(); is_contested(other) && random.chance(2 * sloppiness_))
    send(client, {sample(other, 1)});
  if (slips() && random.chance(0.2)) {
    Sample nonsense = sample(tick);
    const std::size_t flaw = random.below(3);
    if (!spec_.holds()) nonsense.values.push_back(-1);
    if (flaw == 0) nonsense.values.push_back(0);
    if (flaw == 1) nonsense.values[0] = std::numeric_limits<float>::quiet_NaN();
    if (flaw == 2) nonsense.tick += 1000 * msg::kMaxTicksAhead;
    send(client, {std::move(nonsense)}, false);
  }
}

// The run waits for a word on every tick.
void Sender::send_in_step(Client& client) {
  const Progress& progress = client.cluster().progress();
  next_ = std::max(next_, progress.sealed[sensor_]);
  for (; unanswered_ < 64 && next_ < inputs_end(cluster_.setup().options, spec_, progress.end); ++next_) {
    const bool lockstep = cluster_.setup().options.lockstep;
    // A robot that reads the record before it goes on.
    if (lockstep && next_ % 53 == sensor_ && progress.saved < next_) break;
    Kind kind = spec_.takes_interventions() ? Kind::kNothing : kind_in_step(mode_, next_);
    if (lockstep && spec_.holds() && next_ % 3 != 0) kind = Kind::kRepeat;
    send(client, {kind == Kind::kNothing || kind == Kind::kRepeat ? Sample{next_} : sample(next_), kind});
  }
}

Nanos Sender::act(Client& client, Nanos now) {
  const ClusterView& view = client.cluster();
  if (!view.known() || view.ended()) return kNever;
  if (mode_ != SensorMode::kLive) {
    send_in_step(client);
    return now + 10 * kMillisecond;
  }
  if (view.progress().phase != Phase::kRunning) return kNever;
  if (straggles) {
    // It cannot keep up with a brain that is catching up.
    next_ = std::max({next_, cluster_.setup().options.first_tick, view.progress().saved - kChunkTicks});
    for (; next_ < view.progress().saved && unanswered_ < 64; ++next_) send(client, {sample(next_)});
    return now + 10 * kMillisecond;
  }
  const Tick tick = std::min(view.tick(now), view.progress().end - 1);
  next_ = std::max({next_, tick - 20, first_own_tick(cluster_.setup())});
  for (; next_ <= tick; ++next_) send_live(client, next_);
  const std::optional<Nanos> time = view.time(now);
  const Nanos until_next = time ? view.progress().start_of(next_) - *time : 0;
  return now + (until_next > 0 ? until_next : kTickLength);
}

}  // namespace myelin::sim
