#include "control/input_log/sample_sealer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/input_log/offer_check.h"
#include "control/input_log/padding.h"
#include "model/limits.h"
#include "protocol/large_samples.h"
#include "protocol/step_repeat.h"

namespace myelin {
namespace {

using Kind = msg::Offer::Kind;
using AnswerOutcome = msg::Answer::Outcome;

constexpr Tick kUnpacedStride = 1024;
constexpr std::size_t kMaxWaiters = 64;
// Twice what a step has under way.
constexpr std::size_t kMostWithheld = 8192;
// A backlog goes through the log a little at a time, or it would drown the heartbeats and depose each leader.
constexpr std::size_t kValuesUnderWay = 1 << 17;
// With slow commits that would not keep up with the clock, so more may follow at twice the clock's speed.
constexpr std::size_t kMaxValuesUnderWay = 1 << 22;
// Held for a log that has fallen behind the clock.
constexpr std::size_t kMaxValuesOverdue = 1 << 25;
// Every member holds them, and every snapshot. All may be for one tick, which is one frame.
constexpr std::size_t kMaxInterventionValues = 8 * limits::kSampleValues;
// A sensor that gets less has no time to wait for word from a follower either.
constexpr Tick kMaxGrace = 3;
// One sample in 500.
constexpr std::size_t kTellingRefusals = 8;
constexpr Nanos kTimeForRefusals = 4 * kSecond;
// After the last deadline. Once the run is over, no sample gets a marker.
constexpr Tick kWaitForLastSample = 250;

// Among offers for an open tick the highest wins, whichever came first.
int rank(const msg::Offer& offer) {
  return offer.kind == Kind::kNothing ? 0 : 1 + static_cast<int>(offer.of_step);
}

// A take-over needs about three round trips of the sensor's slack, so a slower network gets shorter strides.
Tick seal_stride(const Sensor& sensor, const Plan& plan) {
  const Tick slack = sensor.delay - sensor.deadline;
  const double spare = static_cast<double>(slack) - 3 * 2 * plan.one_way_ms;
  return std::clamp<Tick>(slack / 3, 1, static_cast<Tick>(std::fmin(std::fmax(spare / 3, 2), 4)));
}

}  // namespace

SampleSealer::SampleSealer(RunContext& context, const Ledger& ledger, InputSearch& search, ReplicatedLog& log,
                           SampleBudget& budget, std::uint32_t sensor)
    : context_(context),
      ledger_(ledger),
      search_(search),
      log_(log),
      budget_(budget),
      sensor_(sensor),
      spec_(context.run->model.sensors[sensor]),
      mode_(context.run->options.sensor_modes[sensor]),
      // Both cost a little of the sensor's slack. Fewer seals mean fewer messages and syncs.
      stride_(seal_stride(spec_, context.run->plan)),
      grace_(std::min<Tick>((spec_.delay - spec_.deadline) / 5, kMaxGrace)) {}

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

// What is held may have been refused by the leader, for lying past the old end. The rest comes again.
void SampleSealer::follow_clock() {
  const std::uint64_t before = std::exchange(clock_, ledger_.progress().clock);
  if (before == 0 || before == clock_) return;
  for (auto& [key, pending] : pending_) {
    search_.drop({sensor_, key});
    set_offer(pending, {});
  }
  pending_.clear();
  withheld_.clear();
  awaited_ = {};
  wanted_.clear();
  overdue_.clear();
  witnessed_ = passed_ = {};
  hearing_.reset();
  sat_out_.clear();
  summons_ = {};
}

SampleSealer::Key SampleSealer::key_of(const msg::Offer& offer) const {
  const bool intervenes = spec_.takes_interventions() && offer.kind != Kind::kNothing;
  return intervenes ? InterventionBook::key_of(offer.sample) : Key{offer.sample.tick};
}

void SampleSealer::receive(Peer from, msg::Offers& offers) {
  follow_clock();
  watch_gaps();
  offered_at_ = context_.now;
  if (offers.asked != 0 && offers.clock == clock_) {
    answers_[from].asked = offers.asked;
    answers_[from].clock = clock_;
  }
  // Those that the log has taken since the last poll must not count twice against the limit.
  if (spec_.takes_interventions() && resolved_at_entry_ != ledger_.progress().entries) {
    resolve();
    offered_ = true;
  }
  for (msg::Offer& offer : offers.offers) take(from, offers, std::move(offer));
  watch_gaps();
  if (offers.asked != 0 && is_client(from)) gaps_.hear(from, offers.asked);
  if (!is_client(from) && offers.clock == clock_) {
    std::erase(sat_out_, from);
    if (!spec_.takes_interventions()) hear_mentions(from, offers);
    if (from == log_.leader()) wanted_.insert(offers.wanted.begin(), offers.wanted.end());
    if (offers.asked != 0) receive_in_hearing(from, offers);
  }
  if (offers.unreached != kNoNode && offers.unreached == log_.leader() && log_.leader() != context_.self)
    pass_on(offers.unreached);
}

std::optional<msg::Answer> SampleSealer::verdict(const Key& key, const Waiter& waiter) {
  return waiter.stands_for ? verdicts_.of_repeat(key.tick, *waiter.stands_for)
                           : verdicts_.answer(key, waiter.fingerprint);
}

// A refusal must hold for every copy of the offer, whichever member gets it and however late. So it is only
// for what the log has ruled out, at least under this clock. Anything else that is not held comes again.
void SampleSealer::take(Peer from, const msg::Offers& offers, msg::Offer offer) {
  std::vector<float> scratch;
  const std::span<const float> values = offer.sample.values.view(scratch);
  const Waiter waiter{from, offer.kind == Kind::kNothing ? kFingerprintOfNothing : fingerprint(values),
                      stands_for(offer)};
  const Tick tick = offer.sample.tick;
  if (std::string fault = fault_in_offer(*context_.run, offers, offer, values); !fault.empty())
    return refuse(waiter, tick, std::move(fault));
  const Key key = key_of(offer);
  if (auto answer = verdict(key, waiter)) return answers_[from].answers.push_back(std::move(*answer));
  if (offers.clock != 0 && offers.clock != clock_) return;
  const bool over = ledger_.progress().over();
  // The last seal may pass the end, and must not turn an earlier refusal into a marker.
  const bool sealed_before =
      tick < sealed() && tick >= inputs_end(context_.run->options, spec_, ledger_.progress().end);
  if (tick >= offers_end() && (over || !sealed_before)) {
    if (log_.leadership() != 0) refuse(waiter, tick, fmt::format("the run ends before tick {}", tick));
    return;
  }
  const bool was_awaited = awaited_.arrives({tick, waiter.fingerprint});
  if (over || !(is_intervention(key) || (has_room(offer) && fits_budget(offer)))) return;
  Pending& pending =
      hold(key, std::move(offer), waiter.fingerprint, was_awaited || (offers.witnessed && !is_client(from)));
  if (pending.waiters.size() < kMaxWaiters &&
      std::ranges::find(pending.waiters, waiter) == pending.waiters.end())
    pending.waiters.push_back(waiter);
  if (offers.asked != 0) answers_[from].held.emplace_back(tick, waiter.fingerprint);
}

// Interventions have their own limit, and travel whole.
bool SampleSealer::is_large(const msg::Offer& offer) const {
  return myelin::is_large(context_.host, offer.sample) && !spec_.takes_interventions();
}

std::size_t SampleSealer::budgeted_bytes(const msg::Offer& offer) const {
  return is_large(offer) ? offer.sample.values.bytes().size() : 0;
}

// Whatever else is held, there is room for the sample that the seal needs next.
bool SampleSealer::fits_budget(const msg::Offer& offer) const {
  constexpr Tick kDueSoon = 50;
  const Tick tick = offer.sample.tick;
  if (!is_large(offer) || tick == std::max(sealed(), proposed()) || pending_.empty() ||
      pending_.contains({tick}))
    return true;
  const bool can_wait = tick < sealed() || (paced_now() && tick > current_tick() + kDueSoon);
  return budget_.has_room(budgeted_bytes(offer), can_wait);
}

bool SampleSealer::admits(const msg::Offer& offer) const {
  return !is_large(offer) || budget_.admits(offer.sample.tick, budgeted_bytes(offer));
}

const PackedFloats* SampleSealer::held_values(Tick tick) const {
  const auto held = pending_.find({tick});
  return held == pending_.end() || held->second.offer.sample.values.empty()
             ? nullptr
             : &held->second.offer.sample.values;
}

bool SampleSealer::has_room(const msg::Offer& offer) const {
  const Tick tick = offer.sample.tick;
  // A client keeps to half of this, by its own reading of the clock.
  if (tick > current_tick() + 2 * msg::kMaxTicksAhead) return false;
  // The log may have stalled, or be unable to take so much.
  if (std::min(tick, current_tick()) - sealed() >= msg::kMaxTicksBehind) return false;
  // A sound log trails the clock by the deadline.
  const Tick behind = std::min(tick, current_tick() - spec_.deadline) - sealed();
  if (behind < static_cast<Tick>(kMaxValuesOverdue / weight(offer))) return true;
  // Later samples take no room from one that is due before them.
  std::size_t values = held_values_ + weight(offer);
  for (auto later = pending_.rbegin();
       values > kMaxValuesOverdue && later != pending_.rend() && later->first.tick >= tick; ++later)
    values -= later->second.offer.sample.values.size();
  return values <= kMaxValuesOverdue;
}

// Of the message that is being received. A stall of this process is not the sender's fault.
Nanos SampleSealer::arrival() const {
  const Nanos unread = paced_now() ? context_.host.unread_for() : 0;
  return std::min(context_.now, context_.host.now() - unread);
}

SampleSealer::Pending& SampleSealer::hold(const Key& key, msg::Offer offer, msg::Fingerprint fingerprint,
                                          bool witnessed) {
  const auto [held, is_first] = pending_.try_emplace(key);
  Pending& pending = held->second;
  const Nanos arrived = arrival();
  if (is_first) {
    if (is_intervention(key)) {
      const std::size_t waiting = ledger_.interventions(sensor_).waiting_values() + held_values_;
      pending.surplus = waiting + offer.sample.values.size() > kMaxInterventionValues;
      if (pending.surplus) offer = {{key.tick}};
    }
    set_offer(pending, std::move(offer), fingerprint);
    pending.arrived = arrived;
    pending.gaps = gaps_.total();
    paced_now() ? judge(pending) : void(unjudged_ = true);
  } else if (!is_intervention(key) && ((witnessed && !pending.on_time.value_or(false)) ||
                                       (rank(offer) > rank(pending.offer) && pending.proposed_under == 0))) {
    set_offer(pending, std::move(offer), fingerprint);
  } else if (arrived < pending.arrived && offer.sample.values == pending.offer.sample.values) {
    // The copy that was read first did not tell how long it had waited.
    pending.arrived = arrived;
    const bool was_on_time = std::exchange(pending.on_time, std::nullopt).value_or(false);
    judge(pending);
    if (was_on_time) pending.on_time = true;
  }
  if (pending.certain && arrived == pending.arrived) witnessed_ = std::min(witnessed_, key);
  if (witnessed) pending.on_time = pending.vouched = true;
  pending.forwarded = false;
  if (pending.certain && pending.passed_to != passed_to_) passed_ = std::min(passed_, key);
  offered_ = true;
  return pending;
}

void SampleSealer::set_offer(Pending& pending, msg::Offer offer, msg::Fingerprint fingerprint) {
  held_values_ -= pending.offer.sample.values.size();
  held_values_ += offer.sample.values.size();
  budget_.release(budgeted_bytes(pending.offer));
  budget_.hold(budgeted_bytes(offer));
  pending.fingerprint = fingerprint;
  pending.offer = std::move(offer);
}

Nanos SampleSealer::deadline_of(const Pending& pending) const {
  return context_.progress.start_of(pending.offer.sample.tick + spec_.deadline);
}

void SampleSealer::judge(Pending& pending) const {
  if (pending.on_time) return;
  const Nanos deadline = deadline_of(pending);
  const Nanos arrived = pending.arrived + gaps_.jumped_since(pending.gaps);
  // The longer this member has heard no timekeeper, the more its clock may have fallen behind.
  const Nanos at_most = context_.clock.at_most(arrived);
  pending.on_time =
      std::max(context_.clock.time(arrived), at_most - context_.clock.round_trip() / 2) <= deadline;
  pending.certain = *pending.on_time && at_most <= deadline && !pending.surplus;
}

// A follower judged by an estimate, which may since have moved forward. Its present one is now the run's
// clock.
void SampleSealer::judge_as_timekeeper() {
  for (auto& [key, pending] : pending_) {
    if (!pending.on_time.value_or(false) || pending.certain || pending.vouched) continue;
    pending.on_time = context_.clock.time(pending.arrived) <= deadline_of(pending);
  }
}

void SampleSealer::watch_gaps() {
  if (!unjudged_ || pending_.empty() || !context_.run->options.paced) return void(gaps_ = {});
  gaps_.look(context_.now);
  context_.wake_at(context_.now + ClockGaps::kLookPeriod);
}

void SampleSealer::refuse(const Waiter& waiter, Tick tick, std::string error) {
  answers_[waiter.peer].clock = clock_;
  answers_[waiter.peer].answers.push_back(
      {tick, AnswerOutcome::kError, waiter.fingerprint, std::move(error)});
}

// A leader whose machine takes packets in late misses the samples and the witnesses' word alike, yet it never
// falls silent. Waiting longer for them would make ticks late, so a member that has them in time asks to
// lead.
void SampleSealer::note_refusal(const Pending& pending) {
  ++refused_in_time_;
  const NodeId leader = log_.leader();
  // Then the leader was not slow, and another would refuse it too.
  if (!admits(pending.offer)) return;
  if (!pending.certain || pending.offer.sample.tick + kMaxWitnessedTicks < current_tick() ||
      leader == kNoNode || leader == context_.self)
    return;
  if (std::exchange(refused_by_, leader) != leader) refused_at_.clear();
  std::erase_if(refused_at_, [&](Nanos time) { return time + kTimeForRefusals < context_.now; });
  refused_at_.push_back(context_.now);
  if (refused_at_.size() < kTellingRefusals) return;
  refused_at_.clear();
  context_.send(leader, msg::HandOver{leader});
}

void SampleSealer::resolve() {
  resolved_at_entry_ = ledger_.progress().entries;
  resolved_at_search_ = search_.revision();
  std::size_t values = 0;
  msg::Offers missed{.sensor = sensor_, .replayed = mode_ == SensorMode::kReplay, .clock = clock_};
  const bool over = ledger_.progress().over();
  const Tick stop = spec_.takes_interventions() || over ? INT64_MAX : sealed();
  for (auto next = pending_.begin(); next != pending_.end() && next->first.tick < stop;) {
    auto& [key, pending] = *next;
    bool is_late = false;
    std::erase_if(pending.waiters, [&](const Waiter& waiter) {
      std::optional<msg::Answer> answer = verdict(key, waiter);
      is_late |= answer && answer->outcome == AnswerOutcome::kLate;
      if (answer) answers_[waiter.peer].answers.push_back(std::move(*answer));
      return answer.has_value();
    });
    if (is_late && pending.on_time.value_or(false) && pending.offer.kind == Kind::kSample)
      note_refusal(pending);
    if (pending.waiters.empty() || over) {
      set_offer(pending, {});
      search_.drop({sensor_, key});
      next = pending_.erase(next);
      continue;
    }
    if (ledger_.has_forgotten(sensor_, key)) search_.want({sensor_, key});
    // The leader may never have got it, and it needs a marker.
    if (key.tick < sealed() && !pending.surplus && values < kMaxValuesForwarded &&
        !std::exchange(pending.forwarded, true))
      values += tell_of(pending, missed);
    ++next;
  }
  const NodeId leader = log_.leader();
  if (missed.has_samples() && leader != kNoNode && leader != context_.self)
    context_.send(leader, std::move(missed));
}

// In that tick, the whole strides before it are past their deadlines.
Tick SampleSealer::overdue_in(Tick tick) const {
  return round_down(std::max<Tick>(tick - spec_.deadline + 1, 0), stride_);
}

// What is overdue by the time that a witness's word reaches the leader. A sample that comes later is not
// certain.
Tick SampleSealer::witness_end() const {
  return overdue_in(watched_ + context_.clock.round_trip() / 2 / kTickLength);
}

// The grace is counted in ticks in which this member ran, so after a stall it first reads its sockets.
void SampleSealer::watch_deadlines() {
  const Tick tick = current_tick();
  const bool begun = context_.run_time() >= context_.progress.start_of(tick);
  if (leadership_ != 0 || !pending_.empty())
    context_.wake_at(context_.clock.local(context_.progress.start_of(begun ? tick + 1 : tick)));
  if (!begun || (watched_ == tick && !overdue_.empty())) return;
  interrupted_ |= tick - watched_ > kOutageTicks;
  catching_up_to_ = proposed_ + 2 * std::clamp<Tick>(tick - std::exchange(watched_, tick), 1, kBlockTicks);
  overdue_.push_back(overdue());
  if (std::ssize(overdue_) > grace_ + 1) overdue_.pop_front();
  // What holds a sample up on its way here may hold up the witnesses too. Their word gets a tick to follow
  // the first message that comes through again.
  const Nanos heard_at = std::min(std::max(log_.heard_at(), offered_at_), context_.now);
  const Tick silence = (context_.now - heard_at) / kTickLength;
  heard_past_ = std::exchange(next_heard_past_, overdue_in(tick - silence + 1));
}

// The first tick from that one on that has no offer in time.
Tick SampleSealer::past_offers(Tick tick, Tick stop) const {
  for (auto next = pending_.lower_bound({tick}); next != pending_.end() && tick < stop; ++next) {
    if (is_intervention(next->first)) continue;
    if (next->first.tick != tick || !next->second.on_time.value_or(true)) break;
    ++tick;
  }
  return tick;
}

// No module needs the last tick's seal, so it can wait for a sender that is a little behind.
bool SampleSealer::awaits_last_sample() const {
  const Tick end = ledger_.progress().end;
  return context_.run->options.exact_end && !spec_.takes_interventions() && !pending_.contains({end - 1}) &&
         current_tick() < end + spec_.deadline + kWaitForLastSample;
}

Tick SampleSealer::sealable(std::optional<Tick> sensed) const {
  const Progress& progress = ledger_.progress();
  if (progress.phase != Phase::kRunning || !context_.running()) return proposed_;
  // A paced run's seal follows the clock however late the modules are. Any other has no reason to run away.
  Tick limit = std::min(offers_end(), (paced_now() ? sealed() : progress.saved) + kMaxUnsavedTicks);
  Tick to = limit;
  Tick stride = kUnpacedStride;
  if (paced_now()) {
    if (overdue_.empty()) return proposed_;
    stride = stride_;
    // A tick that has its sample need not wait for its deadline.
    const Tick past_grace = std::min(
        {overdue_.front(), overdue(), awaited_.first(), grace_ == kMaxGrace ? heard_past_ : kMaxTick});
    const Tick closed = hearing_ ? proposed_ : std::max(proposed_, past_grace);
    to = past_offers(closed, current_tick() + 1);
    if (limit == progress.end && awaits_last_sample()) --limit;
  } else if (mode_ != SensorMode::kLive) {
    stride = 1;
    to = spec_.takes_interventions() && sensed ? *sensed : past_offers(proposed_, limit);
  }
  to = std::min(to, limit);
  return std::max(proposed_, to < offers_end() ? round_down(to, stride)
                                               : inputs_end(context_.run->options, spec_, progress.end));
}

// A marker beside an accepted sample would contradict that one's receipt.
bool SampleSealer::awaits_search(const Key& key) const {
  return ledger_.has_forgotten(sensor_, key) && !search_.is_absent({sensor_, key});
}

bool SampleSealer::may_repeat(msg::Fingerprint fingerprint) {
  if (!last_proposed_) last_proposed_ = verdicts_.last_accepted().value_or(kNoSample);
  return is_same_sample(*last_proposed_, fingerprint);
}

void SampleSealer::add_samples(entry::Seal& seal) {
  std::size_t values = 0;
  for (auto next = pending_.begin(); next != pending_.end() && next->first.tick < seal.to; ++next) {
    const Tick tick = next->first.tick;
    Pending& pending = next->second;
    if (pending.offer.kind == Kind::kNothing || awaits_search(next->first)) continue;
    if (values >= (tick >= sealed() && tick < catching_up_to_ ? kMaxValuesUnderWay : kValuesUnderWay)) {
      seal.to = std::max(seal.from, tick);
      break;
    }
    values += weight(pending.offer);
    if (pending.proposed_under == leadership_) continue;
    const bool accepted = tick >= seal.from && pending.offer.kind != Kind::kLate &&
                          pending.on_time.value_or(true) && admits(pending.offer);
    if (const auto repeated = stands_for(pending.offer); repeated && !(accepted && may_repeat(*repeated))) {
      // Another's sample for the tick takes its place when it comes again, and gets the marker.
      set_offer(pending, {{tick}, Kind::kNothing});
      pending.proposed_under = 0;
      continue;
    }
    pending.proposed_under = leadership_;
    const PackedFloats& sample = pending.offer.sample.values;
    if (accepted && !sample.empty() && spec_.holds() && context_.run->options.lockstep)
      last_proposed_ = pending.fingerprint;
    (accepted ? seal.accepted : seal.late).push_back({tick, sample});
    if (accepted || !pending.offer.departure || !paced_now()) continue;
    const SampleDeparture& departure = *pending.offer.departure;
    const Nanos arrived = context_.clock.time(pending.arrived) - context_.progress.start_of(tick);
    // A departure by another clock says nothing of the transit.
    const bool is_comparable = pending.offer.kind != Kind::kLate;
    seal.traces.push_back({tick, departure, is_comparable ? trace_time(arrived) : departure.left_us});
  }
}

// One that is in time need not wait for its tick. One that seems late does, as a witness may yet speak for
// it.
void SampleSealer::add_interventions(entry::Seal& seal) {
  const bool lacks_clock =
      context_.run->options.paced && ledger_.progress().phase == Phase::kRunning && !paced_now();
  turns_.forget_before(seal.from);
  for (auto& [key, pending] : pending_) {
    if (!is_intervention(key) || pending.proposed_under == leadership_ || awaits_search(key)) continue;
    const bool open = key.tick >= seal.from && pending.offer.kind != Kind::kLate;
    const bool accepted = open && pending.on_time.value_or(!lacks_clock);
    if (open && !accepted && key.tick >= seal.to) continue;
    pending.proposed_under = leadership_;
    if (pending.surplus) {
      seal.refused.push_back(key);
      continue;
    }
    PackedSample& logged = (accepted ? seal.accepted : seal.late).emplace_back(pending.offer.sample);
    if (mode_ != SensorMode::kReplay) logged.turn = accepted ? turns_.give(key) : InterventionTurns::kNone;
  }
}

void SampleSealer::propose(Tick to, SilentSeals* silent) {
  entry::Seal seal{.sensor = sensor_, .from = proposed_, .to = to};
  spec_.takes_interventions() ? add_interventions(seal) : add_samples(seal);
  if (seal.to == seal.from && seal.is_silent()) return;
  proposed_ = seal.to;
  // One past the end must not come after the entry that ends the run.
  if (silent == nullptr || !seal.is_silent() || seal.from >= ledger_.progress().end) {
    Bytes outline = spec_.takes_interventions() ? Bytes() : outline_of(context_.host, seal);
    return propose_padded(log_, std::move(seal), budget_.bytes_for_each_position(), std::move(outline));
  }
  const auto [shared, is_first] = silent->try_emplace({seal.from, seal.to}, seal);
  if (is_first) return;
  auto& ranges = shared->second.silent;
  if (ranges.empty() || ranges.back().second != sensor_) ranges.emplace_back(sensor_, sensor_);
  ++ranges.back().second;
}

void SampleSealer::poll(bool may_log, std::optional<Tick> sensed, SilentSeals* silent) {
  follow_clock();
  bool changed = std::exchange(offered_, false) || resolved_at_entry_ != ledger_.progress().entries ||
                 resolved_at_search_ != search_.revision();
  if (changed) resolve();
  if (std::exchange(leadership_, log_.leadership()) != log_.leadership()) {
    proposed_ = sealed();
    last_proposed_.reset();
    turns_ = InterventionTurns(ledger_.interventions(sensor_).waiting());
    hearing_.reset();
    sat_out_.clear();
    awaited_ = {};
    interrupted_ = true;
    changed = true;
    if (leadership_ != 0 && paced_now()) judge_as_timekeeper();
  }
  watch_gaps();
  awaited_.give_up(context_.now);
  if (!wanted_.empty()) send_wanted();
  if (paced_now()) {
    if (std::exchange(unjudged_, false)) {
      for (auto& [key, pending] : pending_) judge(pending);
      passed_ = {};
      changed = true;
    }
    watch_deadlines();
    bear_witness();
    answer_summons();
    hold_hearing();
  }
  if (leadership_ != 0 && may_log) {
    const Tick to = sealable(sensed);
    if (to > proposed_ || changed) propose(to, silent);
  }
  send_answers();
}

// A step asks the leader what is supplied, so in lock-step no receipt may be ahead of the leader's ledger. A
// member that takes over gives those that the last leader may owe: the run may end before a client asks
// again.
void SampleSealer::send_answers() {
  const bool may_answer = leadership_ != 0 || !context_.run->options.lockstep;
  while (!withheld_.empty() &&
         (std::get<1>(withheld_.front()) < ledger_.progress().saved || withheld_.size() > kMostWithheld))
    withheld_.pop_front();
  for (; may_answer && !withheld_.empty(); withheld_.pop_front()) {
    const auto& [peer, tick, fingerprint] = withheld_.front();
    answers_[peer].answers.push_back({tick, AnswerOutcome::kAccepted, fingerprint});
  }
  for (auto& [peer, answers] : answers_) {
    if (!is_client(peer)) continue;
    answers.sensor = sensor_;
    if (may_answer) {
      context_.send(peer, std::move(answers));
      continue;
    }
    // Only an acceptance holds however late it comes.
    for (const msg::Answer& answer : answers.answers) {
      if (answer.outcome == AnswerOutcome::kAccepted)
        withheld_.emplace_back(peer, answer.tick, answer.fingerprint);
    }
  }
  answers_.clear();
}

}  // namespace myelin
