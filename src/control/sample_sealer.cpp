#include "control/sample_sealer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/padding.h"
#include "protocol/sample_check.h"

namespace myelin {
namespace {

using Kind = msg::Offer::Kind;
using Outcome = msg::Answer::Outcome;

// Each chunk ends with a snapshot of the recent samples, which a chunk should outweigh.
constexpr std::size_t kBytesForEachPosition = 8192;
constexpr Tick kUnpacedStride = 1024;
constexpr std::size_t kMaxWaiters = 64;
// A backlog goes through the log a little at a time, or it would drown the heartbeats and depose each leader.
constexpr std::size_t kValuesUnderWay = 1 << 17;
// With slow commits that would not keep up with the clock, so more may follow at twice the clock's speed.
constexpr std::size_t kMaxValuesUnderWay = 1 << 22;
// Held for a log that has fallen behind the clock.
constexpr std::size_t kMaxValuesOverdue = 1 << 25;
constexpr std::size_t kMaxValuesForwarded = 1 << 15;
// Longer than a take-over.
constexpr Tick kMaxWitnessedTicks = 64;

// What it counts for against the limits on values.
std::size_t weight(const msg::Offer& offer) { return std::max<std::size_t>(offer.sample.values.size(), 1); }

// Among offers for an open tick the highest wins, whichever came first.
int rank(const msg::Offer& offer) {
  return offer.kind == Kind::kNothing ? 0 : 1 + static_cast<int>(offer.of_step);
}

}  // namespace

SampleSealer::SampleSealer(RunContext& context, const Ledger& ledger, ReplicatedLog& log,
                           std::uint32_t sensor)
    : context_(context),
      ledger_(ledger),
      log_(log),
      sensor_(sensor),
      spec_(context.run->model.sensors[sensor]),
      mode_(context.run->options.sensor_modes[sensor]),
      // Both cost a little of the sensor's slack. Fewer seals mean fewer messages and syncs.
      stride_(std::clamp<Tick>((spec_.delay - spec_.deadline) / 3, 1, 4)),
      grace_(std::min<Tick>((spec_.delay - spec_.deadline) / 5, 3)) {}

bool SampleSealer::paced_now() const { return context_.run->options.paced && context_.running(); }

// A run that waits for its sensor may skip no tick, in case it is extended.
Tick SampleSealer::offers_end() const {
  const Tick end = ledger_.progress().end;
  return mode_ == SensorMode::kLive ? end : inputs_end(context_.run->options, spec_, end);
}

Tick SampleSealer::current_tick() const {
  // A sender may have heard of a seal from another member before this one has applied it.
  if (!paced_now()) return std::max(sealed(), proposed_);
  const Progress& progress = context_.progress;
  return progress.hold +
         std::max<Nanos>(context_.run_time() - progress.start_of(progress.hold), 0) / kTickLength;
}

bool SampleSealer::takes(Kind kind) const {
  if (kind == Kind::kSample) return true;
  if (kind == Kind::kLate) return mode_ == SensorMode::kReplay || spec_.takes_interventions();
  return mode_ != SensorMode::kLive && (kind == Kind::kNothing || (kind == Kind::kRepeat && spec_.holds()));
}

std::string SampleSealer::malformed(const msg::Offers& offers, const msg::Offer& offer) const {
  const Sample& sample = offer.sample;
  if (offers.replayed != (mode_ == SensorMode::kReplay))
    return "a replay takes its inputs from the input log only";
  if (!takes(offer.kind)) return "not a sample";
  if (offer.of_step && !context_.run->options.lockstep) return "only a run in lock-step takes steps";
  if (offer.kind == Kind::kSample || offer.kind == Kind::kLate) {
    if (std::string fault = fault_in_sample(context_.run->model, spec_, sample.values); !fault.empty())
      return fault;
  } else if (!sample.values.empty()) {
    return "a tick without a sample has no channels";
  }
  if (sample.tick < context_.run->options.first_tick)
    return fmt::format("tick {} is before the run", sample.tick);
  return {};
}

bool SampleSealer::is_intervention(const msg::Offer& offer) const {
  return spec_.takes_interventions() && offer.kind != Kind::kNothing;
}

std::string SampleSealer::out_of_range(const msg::Offer& offer) const {
  const Tick tick = offer.sample.tick;
  const Progress& progress = ledger_.progress();
  if (tick < oldest()) return fmt::format("tick {} is over {} ticks old", tick, msg::kMaxTicksBehind);
  if (is_intervention(offer) && interventions_.overfull_with(offer.sample))
    return "too many interventions wait for their ticks";
  if (tick < sealed()) return {};
  if (!is_intervention(offer) && tick > current_tick() + msg::kMaxTicksAhead)
    return fmt::format("tick {} is more than 10 s ahead", tick);
  if (tick >= offers_end() || progress.over()) return fmt::format("the run ends before tick {}", tick);
  return {};
}

// What is held for an open tick may have been refused by the leader, for lying past the old end.
void SampleSealer::follow_clock() {
  const std::uint64_t before = std::exchange(clock_, ledger_.progress().clock);
  if (before == 0 || before == clock_) return;
  pending_.erase(pending_.lower_bound(sealed()), pending_.end());
  overdue_.clear();
  witnessed_ = 0;
}

void SampleSealer::receive(Peer from, msg::Offers& offers) {
  follow_clock();
  for (msg::Offer& offer : offers.offers) {
    const Waiter waiter{from, fingerprint_of(offer)};
    const Tick tick = offer.sample.tick;
    if (std::string error = malformed(offers, offer); !error.empty()) {
      refuse(waiter, tick, std::move(error));
    } else if (error = out_of_range(offer); !error.empty()) {
      // Another member's view of the run may be out of date.
      if (log_.leadership() != 0) refuse(waiter, tick, std::move(error));
    } else if (is_intervention(offer)) {
      hold_intervention(from, std::move(offer));
    } else if (decided(offer)) {
      answer(waiter, offer);
    } else if (tick < sealed() || offers.clock == 0 || offers.clock == clock_) {
      hold(from, std::move(offer), offers.witnessed && !is_client(from));
    }
  }
}

void SampleSealer::hold(Peer from, msg::Offer offer, bool witnessed) {
  const Tick tick = offer.sample.tick;
  // Without the clock this member cannot tell whether the sample is on time. Its sender will try again.
  if (context_.run->options.paced && context_.progress.phase == Phase::kRunning && !context_.has_clock())
    return;
  // The leader may have seen it a moment earlier, and refused it as too far ahead. If not, it comes again.
  if (log_.leadership() == 0 && tick > current_tick() + msg::kMaxTicksAhead / 2) return;
  // The log has stalled, or cannot take so much. The sample comes again, and is then marked as late.
  const Tick behind = std::min(tick, current_tick()) - sealed();
  if (behind >= std::min<Tick>(msg::kMaxTicksBehind, kMaxValuesOverdue / weight(offer))) return;
  const Waiter waiter{from, fingerprint_of(offer)};
  const auto [held, is_first] = pending_.try_emplace(tick);
  Pending& pending = held->second;
  if (is_first) {
    pending = {std::move(offer), context_.now};
    if (paced_now()) {
      // The longer this member has heard no timekeeper, the more its clock may have fallen behind.
      const Nanos at_most = context_.clock.at_most(context_.now);
      pending.on_time =
          meets_deadline(tick, std::max(context_.run_time(), at_most - context_.clock.round_trip() / 2));
      pending.certain = *pending.on_time && meets_deadline(tick, at_most);
    }
  } else if ((witnessed && !pending.on_time.value_or(false)) ||
             (rank(offer) > rank(pending.offer) && pending.proposed_under == 0)) {
    pending.offer = std::move(offer);
  }
  if (witnessed) pending.on_time = true;
  pending.forwarded = false;
  if (pending.waiters.size() < kMaxWaiters &&
      std::ranges::find(pending.waiters, waiter) == pending.waiters.end()) {
    pending.waiters.push_back(waiter);
  }
  offered_ = true;
}

void SampleSealer::hold_intervention(Peer from, msg::Offer offer) {
  const bool timed = context_.run->options.paced && context_.progress.phase == Phase::kRunning;
  if (timed && !context_.has_clock()) return;
  const bool on_time =
      offer.kind == Kind::kSample && (!timed || meets_deadline(offer.sample.tick, context_.run_time()));
  interventions_.hold(from, std::move(offer.sample), on_time);
  offered_ = true;
}

bool SampleSealer::meets_deadline(Tick tick, Nanos run_time) const {
  return run_time <= context_.progress.start_of(tick + spec_.deadline);
}

bool SampleSealer::decided(const msg::Offer& offer) const {
  const Tick tick = offer.sample.tick;
  return tick < sealed() && (offer.kind == Kind::kNothing || ledger_.outcome(sensor_, tick) != kNoSample);
}

void SampleSealer::answer(const Waiter& waiter, const msg::Offer& offer) {
  const Tick tick = offer.sample.tick;
  const std::uint32_t outcome =
      waiter.fingerprint == kFingerprintOfNothing ? kNoSample : ledger_.outcome(sensor_, tick);
  if (outcome > kLateSample && outcome != waiter.fingerprint) {
    return refuse(waiter, tick, fmt::format("tick {} already has another sample", tick));
  }
  answers_[waiter.peer].answers.push_back(
      {tick, outcome == kLateSample ? Outcome::kLate : Outcome::kAccepted, waiter.fingerprint});
}

void SampleSealer::refuse(const Waiter& waiter, Tick tick, std::string error) {
  answers_[waiter.peer].clock = clock_;
  answers_[waiter.peer].answers.push_back({tick, Outcome::kError, waiter.fingerprint, std::move(error)});
}

void SampleSealer::resolve() {
  if (ledger_.progress().over()) pending_.erase(pending_.lower_bound(sealed()), pending_.end());
  pending_.erase(pending_.begin(), pending_.lower_bound(oldest()));
  interventions_.resolve(oldest(), [this](Peer peer, msg::Answer answer) {
    answers_[peer].answers.push_back(std::move(answer));
  });
  std::size_t values = 0;
  msg::Offers missed{.sensor = sensor_, .replayed = mode_ == SensorMode::kReplay};
  for (auto next = pending_.begin(); next != pending_.end() && next->first < sealed();) {
    Pending& pending = next->second;
    if (decided(pending.offer)) {
      for (const Waiter& waiter : pending.waiters) answer(waiter, pending.offer);
      next = pending_.erase(next);
      continue;
    }
    // The leader may never have got it, and it needs a marker.
    if (values < kMaxValuesForwarded && !std::exchange(pending.forwarded, true))
      values += weight(missed.offers.emplace_back(pending.offer));
    ++next;
  }
  const NodeId leader = log_.leader();
  if (!missed.offers.empty() && leader != kNoNode && leader != context_.self)
    context_.send(leader, std::move(missed));
}

// The whole strides before it are past their deadlines.
Tick SampleSealer::overdue() const {
  return round_down(std::max<Tick>(current_tick() - spec_.deadline + 1, 0), stride_);
}

// The grace is counted in ticks in which this member ran, so after a stall it first reads its sockets.
void SampleSealer::watch_deadlines() {
  const Tick tick = current_tick();
  const bool begun = context_.run_time() >= context_.progress.start_of(tick);
  if (leadership_ != 0 || !pending_.empty())
    context_.wake_at(context_.clock.local(context_.progress.start_of(begun ? tick + 1 : tick)));
  if (!begun || (watched_ == tick && !overdue_.empty())) return;
  catching_up_to_ = proposed_ + 2 * std::clamp<Tick>(tick - std::exchange(watched_, tick), 1, kBlockTicks);
  overdue_.push_back(overdue());
  if (std::ssize(overdue_) > grace_ + 1) overdue_.pop_front();
}

// A leader that has every sample seals ahead of the deadlines, so this is seldom needed.
void SampleSealer::bear_witness() {
  const NodeId leader = log_.leader();
  if (grace_ == 0 || overdue_.empty() || leader == kNoNode || leader == context_.self) return;
  if (std::exchange(witnessed_to_, leader) != leader) witnessed_ = 0;
  const Tick from = std::max({witnessed_, sealed(), overdue_.back() - kMaxWitnessedTicks});
  witnessed_ = overdue_.back();
  msg::Offers offers{.sensor = sensor_, .clock = clock_, .witnessed = true};
  std::size_t values = 0;
  for (auto next = pending_.lower_bound(from); next != pending_.end() && next->first < witnessed_; ++next) {
    if (values < kMaxValuesForwarded && next->second.certain)
      values += weight(offers.offers.emplace_back(next->second.offer));
  }
  if (!offers.offers.empty()) context_.send(leader, std::move(offers));
}

Tick SampleSealer::sealable(std::optional<Tick> sensed) {
  const Progress& progress = ledger_.progress();
  if (progress.phase != Phase::kRunning || !context_.running()) return proposed_;
  // A paced run's seal follows the clock however late the modules are. Any other has no reason to run away.
  const Tick limit = std::min(offers_end(), (paced_now() ? sealed() : progress.saved) + kMaxUnsavedTicks);
  const auto past_offers = [&](Tick tick, Tick stop) {
    for (auto next = pending_.find(tick); next != pending_.end() && next->first == tick && tick < stop;
         ++next, ++tick) {
      if (!next->second.on_time.value_or(true)) break;
    }
    return tick;
  };
  Tick to = limit;
  Tick stride = kUnpacedStride;
  if (paced_now()) {
    if (overdue_.empty()) return proposed_;
    stride = stride_;
    // A tick that has its sample need not wait for its deadline.
    to = past_offers(std::max(proposed_, std::min(overdue_.front(), overdue())), current_tick() + 1);
  } else if (mode_ != SensorMode::kLive) {
    stride = 1;
    to = spec_.takes_interventions() && sensed ? *sensed : past_offers(proposed_, limit);
  }
  to = std::min(to, limit);
  return std::max(proposed_, to < offers_end() ? round_down(to, stride)
                                               : inputs_end(context_.run->options, spec_, progress.end));
}

void SampleSealer::propose(Tick to) {
  entry::Seal seal{.sensor = sensor_, .from = proposed_, .to = to};
  std::size_t values = 0;
  for (auto next = pending_.lower_bound(oldest()); next != pending_.end() && next->first < seal.to; ++next) {
    auto& [tick, pending] = *next;
    if (pending.offer.kind == Kind::kNothing) continue;
    if (values >= (tick >= sealed() && tick < catching_up_to_ ? kMaxValuesUnderWay : kValuesUnderWay)) {
      seal.to = std::max(seal.from, tick);
      break;
    }
    values += weight(pending.offer);
    if (std::exchange(pending.proposed_under, leadership_) == leadership_) continue;
    const bool accepted =
        tick >= seal.from && pending.offer.kind != Kind::kLate &&
        pending.on_time.value_or(!paced_now() || meets_deadline(tick, context_.clock.time(pending.arrived)));
    (accepted ? seal.accepted : seal.late).push_back(pending.offer.sample);
  }
  interventions_.propose(seal, oldest(), leadership_);
  if (seal.to == seal.from && seal.accepted.empty() && seal.late.empty()) return;
  proposed_ = seal.to;
  propose_padded(log_, std::move(seal), kBytesForEachPosition);
}

void SampleSealer::poll(bool may_seal, std::optional<Tick> sensed) {
  follow_clock();
  const bool offered = std::exchange(offered_, false);
  const bool changed = resolved_at_entry_ != ledger_.progress().entries;
  resolved_at_entry_ = ledger_.progress().entries;
  if (offered || changed) resolve();
  if (leadership_ != log_.leadership()) proposed_ = sealed();
  leadership_ = log_.leadership();
  if (paced_now()) {
    watch_deadlines();
    bear_witness();
  }
  if (leadership_ != 0) {
    const Tick to = may_seal ? sealable(sensed) : proposed_;
    if (to > proposed_ || offered || changed) propose(to);
  }
  for (auto& [peer, answers] : answers_) {
    answers.sensor = sensor_;
    // A step asks the leader what is supplied, so no receipt may be ahead of the leader's ledger.
    if (is_client(peer) && (leadership_ != 0 || !context_.run->options.lockstep))
      context_.send(peer, std::move(answers));
  }
  answers_.clear();
}

}  // namespace myelin
