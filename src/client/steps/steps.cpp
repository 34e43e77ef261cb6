#include "client/steps/steps.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "protocol/step_repeat.h"

namespace myelin {
namespace {

using Kind = msg::Offer::Kind;
using AnswerOutcome = msg::Answer::Outcome;

// A long step goes out as the log takes it.
constexpr Tick kMostTicksUnderWay = 4096;
constexpr std::size_t kMostValuesUnderWay = 1 << 21;
static_assert(kMostTicksUnderWay < msg::kMaxTicksAhead / 2);
// The members must still know the sample that a repeat stands for.
constexpr Tick kMostRepeats = msg::kMaxTicksBehind / 2;
// For the input log's answers.
constexpr Nanos kUsualWait = 6 * kMillisecond;

bool is_logged(const std::optional<msg::Answer>& answer) {
  return answer && (answer->outcome == AnswerOutcome::kAccepted || answer->outcome == AnswerOutcome::kLate);
}

// It may be in the input log, or not.
bool is_in_doubt(const std::optional<msg::Answer>& answer) {
  return !answer || (!is_logged(answer) && answer->outcome != AnswerOutcome::kError);
}

bool has_samples(const Steps::Supply& supply) { return supply.same || !supply.each.empty(); }

bool has_sample(const Steps::Supply& supply, Tick offset) {
  return supply.same || (!supply.each.empty() && supply.each[offset]);
}

// Empty if there is none.
std::string loss_of(const Sensor& sensor, Tick tick, const std::optional<msg::Answer>& answer) {
  if (answer && answer->outcome == AnswerOutcome::kAccepted) return {};
  std::string cause = answer ? answer->error : "the run ended before the input log answered";
  if (cause.empty()) cause = "another connection stepped at the same time";
  return fmt::format("the step {} its sample for tick {} of sensor {}: {}",
                     is_in_doubt(answer) ? "may have lost" : "lost", tick, sensor.name, cause);
}

}  // namespace

void Steps::Input::add(Tick tick) {
  if (tick >= supplied) later.insert(tick);
  while (later.erase(supplied) > 0) ++supplied;
}

void Steps::offer(std::uint32_t sensor, Sample sample, SensorSender::Done done) {
  const auto answered = [this, done = std::move(done)](const std::optional<msg::Answer>& answer) {
    --open_offers_;
    done(answer);
  };
  ++open_offers_;
  msg::Offer offer{std::move(sample)};
  calls_.emplace_back(Offer{sensor, std::move(offer), answered});
}

std::size_t Steps::held_back() const {
  std::size_t count = calls_.size() + (stage_ == Stage::kRunning && offered_ < end_ ? 1 : 0);
  for (const Input& input : inputs_) count += input.early.size();
  return count;
}

void Steps::begin(Tick ticks, std::vector<Supply> supplies, bool confirm, std::optional<CutStep> again) {
  if (under_way() && stage_ != Stage::kOwed) throw InputError("the last step has not ended");
  stage_ = Stage::kNone;
  report_loss();
  stage_ = Stage::kQueued;
  confirm_ = confirm;
  waiting_since_.reset();
  queued_ticks_ = ticks;
  calls_.emplace_back(Step{ticks, std::move(supplies), again});
}

// The end that this connection knows may have been moved by a resume.
bool Steps::needs_current_view(const Step* step) const {
  const ClusterView& cluster = client_.cluster();
  if (!placed_ || asked_ || (cluster.ended() && calls_asked_for_ == 0)) return true;
  return step != nullptr && (step->ticks > cluster.progress().end - end_ ||
                             (confirm_ && std::ranges::any_of(step->supplies, has_samples)));
}

bool Steps::take_next_call(Nanos now) {
  if (calls_.empty()) return false;
  Step* step = std::get_if<Step>(&calls_.front());
  Offer* offer = std::get_if<Offer>(&calls_.front());
  if (needs_current_view(step)) {
    if (!asked_) calls_asked_for_ = calls_.size();
    if (!view_is_current(asked_, now)) return false;
  }
  if (!placed_) take_place();
  // Nothing overtakes a step.
  if (offer != nullptr && !supplied() && !inputs_[offer->sensor].supply.elsewhere &&
      (stage_ == Stage::kRunning || offer->offer.sample.tick < std::min(unconfirmed_end_, end_)))
    return false;
  step != nullptr ? admit(std::move(*step)) : accept(std::move(*offer));
  calls_.pop_front();
  if (calls_asked_for_ > 0) --calls_asked_for_;
  return true;
}

void Steps::accept(Offer call) {
  const Tick tick = call.offer.sample.tick;
  if (setup_.model.sensors[call.sensor].takes_interventions()) {
    // The log may not have sealed the tick yet.
    bool closed = true;
    for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor)
      closed = closed && (!is_awaited(setup_, sensor) || tick < inputs_[sensor].supplied);
    if (closed || tick < end_) call.offer.kind = Kind::kLate;
  } else if (tick < client_.cluster().progress().end) {
    inputs_[call.sensor].add(tick);
    inputs_[call.sensor].sent = true;
    if (place_) place_->sent_to[call.sensor] = std::max(place_->sent_to[call.sensor], tick + 1);
    inputs_[call.sensor].early.emplace(tick, std::move(call));
    return;
  }
  send(std::move(call));
}

// If not, the refusal says why.
bool Steps::may_take(const Step& step) {
  const Progress& progress = client_.cluster().progress();
  const Tick from = step.again ? step.again->begin : end_;
  if (step.ticks > progress.end - from) {
    refusal_ = fmt::format("a step of {} ticks from tick {} passes the run's end, at tick {}", step.ticks,
                           from, progress.end);
    return false;
  }
  // The log takes the same samples again, and tells if it has others.
  if (step.again) return true;
  for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor) {
    const Supply& supply = step.supplies[sensor];
    const Input& input = inputs_[sensor];
    // The step may be endless.
    const Tick free =
        std::max(input.later.empty() ? input.supplied : *input.later.rbegin() + 1, progress.sealed[sensor]);
    for (Tick tick = end_; has_samples(supply) && tick < std::min(free, end_ + step.ticks); ++tick) {
      const bool taken = input.has(tick) || tick < progress.sealed[sensor];
      if (!taken || !has_sample(supply, tick - end_)) continue;
      refusal_ =
          fmt::format("tick {} of sensor {} has already been supplied, by send() or by another connection",
                      tick, setup_.model.sensors[sensor].name);
      move_past_others(step, sensor, tick);
      return false;
    }
  }
  return true;
}

// Its own samples never move a connection on, since it may yet step through their ticks.
void Steps::move_past_others(const Step& step, std::uint32_t sensor, Tick tick) {
  const std::vector<Tick>& sealed = client_.cluster().progress().sealed;
  const Tick open = first_open_tick(setup_, client_.cluster());
  bool overtaken = false;
  Tick free = std::max(open, end_);
  for (std::uint32_t each = 0; each < inputs_.size(); ++each) {
    overtaken = overtaken || (open > end_ && is_awaited(setup_, each) && !inputs_[each].has(end_));
    if (has_samples(step.supplies[each]) && !inputs_[each].sent) free = std::max(free, sealed[each]);
  }
  // A step that was cut short leaves some sensors further on than others, and the log may still be at it.
  const bool left_over = !inputs_[sensor].sent && (tick < inputs_[sensor].found || stepped_ != end_);
  if (overtaken || left_over) {
    const Tick from = std::max(overtaken ? open : 0, skipped_from_.value_or(end_));
    start_at(from);
    skipped_from_ = from;
    begin_ = offered_ = end_ = free;
    remember_place(free, free);
    refusal_ += fmt::format(": the next step begins at tick {}", free);
  } else if (tick < sealed[sensor]) {
    refusal_ += fmt::format(": its first open tick is {}", sealed[sensor]);
  }
}

void Steps::admit(Step step) {
  queued_ticks_ = 0;
  std::vector<bool> elsewhere;
  elsewhere.reserve(step.supplies.size());
  for (const Supply& supply : step.supplies) elsewhere.push_back(supply.elsewhere);
  const Tick open = first_open_tick_but(elsewhere);
  // Earlier steps were lost too.
  if (step.again && !client_.cluster().ended() && open < step.again->closes_from) step.again.reset();
  stage_ = may_take(step) ? Stage::kRunning : Stage::kOver;
  if (stage_ == Stage::kOver) return;
  again_ = step.again.has_value();
  closes_from_ = std::exchange(skipped_from_, std::nullopt).value_or(end_);
  offered_ = std::min(offered_, closes_from_);
  if (step.again) {
    // Not from its beginning: the log cannot answer for old ticks, nor for any once the run is over.
    closes_from_ = step.again->closes_from;
    offered_ = std::max(closes_from_, std::min(step.again->logged_to, open));
    end_ = step.again->begin;
    actuators_.clear();
  }
  if (actuators_.empty()) {
    newest_.assign(setup_.model.actuators.size(), {.tick = end_ - 1});
    for (std::uint32_t actuator = 0; actuator < newest_.size(); ++actuator)
      actuators_.push_back(client_.actuator(actuator, end_));
  }
  ++admitted_;
  cut_step_.reset();
  unaccepted_ = kNoEnd;
  begin_ = std::exchange(end_, end_ + step.ticks);
  stepped_ = end_;
  remember_place(end_, end_);
  place_->elsewhere = std::move(elsewhere);
  if (!confirm_) unconfirmed_end_ = end_;
  for (std::uint32_t sensor = 0; Input & input : inputs_) {
    input.supply = std::move(step.supplies[sensor++]);
    if (input.supply.same) input.fingerprint = fingerprint(*input.supply.same);
  }
  last_tick_.reset();
  // Nothing else would keep the robot from running away from the brain.
  if (actuators_.empty()) watch_saving();
  has_news_ = true;
}

void Steps::send(Offer call) {
  const std::uint32_t sensor = call.sensor;
  const bool seals = !setup_.model.sensors[sensor].takes_interventions() || call.offer.kind == Kind::kNothing;
  const auto answered = [this, sensor, seals, place = unanswered_.insert(call.offer.sample.tick),
                         done = std::move(call.done)](const std::optional<msg::Answer>& answer) {
    const Tick tick = *place;
    unanswered_.erase(place);
    Input& input = inputs_[sensor];
    if (seals && is_logged(answer)) {
      input.sealed = std::max(input.sealed, tick + 1);
    } else if (seals && input.has(tick)) {
      input.refused = std::max(input.refused, tick);
      asked_for_holes_.reset();
    }
    if (is_in_doubt(answer) && tick >= begin_) in_doubt_ = std::min(in_doubt_, tick);
    done(answer);
  };
  client_.sensor(sensor).offer(std::move(call.offer), answered);
  has_news_ = true;
}

msg::Offer Steps::next_offer(std::uint32_t sensor) {
  Supply& supply = inputs_[sensor].supply;
  if (offered_ < begin_ || !has_sample(supply, offered_ - begin_)) return {{offered_}, Kind::kNothing};
  if (!supply.same) return {{offered_, std::move(*supply.each[offered_ - begin_])}, Kind::kSample, true};
  if (setup_.model.sensors[sensor].holds() && (offered_ - begin_) % kMostRepeats != 0)
    return step_repeat(offered_, inputs_[sensor].fingerprint);
  return {{offered_, *supply.same}, Kind::kSample, true};
}

bool Steps::has_room() const {
  for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor) {
    const Input& input = inputs_[sensor];
    if (is_awaited(setup_, sensor) && !input.supply.elsewhere &&
        offered_ >= input.sealed + kMostTicksUnderWay)
      return false;
  }
  return values_under_way_ < kMostValuesUnderWay;
}

void Steps::offer_more() {
  const ClusterView& cluster = client_.cluster();
  for (std::uint32_t sensor = 0; Input & input : inputs_) {
    input.sealed = std::max(input.sealed, cluster.progress().sealed[sensor++]);
    while (!input.early.empty() &&
           (cluster.ended() || input.early.begin()->first < input.sealed + kMostTicksUnderWay))
      send(std::move(input.early.extract(input.early.begin()).mapped()));
  }
  if (inputs_.empty()) offered_ = end_;
  for (; offered_ < end_ && has_room() && !ends_early(); ++offered_) {
    for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor) {
      Input& input = inputs_[sensor];
      if (!is_awaited(setup_, sensor) || input.supply.elsewhere) continue;
      if (input.has(offered_) &&
          !(again_ && offered_ >= begin_ && has_sample(input.supply, offered_ - begin_)))
        continue;
      msg::Offer offer = next_offer(sensor);
      const std::size_t values = offer.sample.values.size();
      const auto answered = [this, sensor, values, step = admitted_,
                             tick = offered_](const std::optional<msg::Answer>& answer) {
        values_under_way_ -= values;
        const std::string loss = loss_of(setup_.model.sensors[sensor], tick, answer);
        losses_.note(step, loss);
        if (step == admitted_ && !loss.empty()) unaccepted_ = std::min(unaccepted_, tick);
      };
      values_under_way_ += values;
      input.add(offered_);
      send({sensor, std::move(offer), answered});
    }
  }
}

void Steps::collect() {
  for (std::size_t index = 0; index < actuators_.size(); ++index) {
    while (newest_[index].tick + 1 < end_ && actuators_[index]->ready())
      newest_[index] = *actuators_[index]->take();
  }
  saved_ = std::max(saved_, client_.cluster().progress().saved);
  if (last_tick_ && last_tick_->ready()) saved_ = std::max(saved_, last_tick_->take()->to);
}

// A take-over takes a few milliseconds, and nobody tells a client of it. Long waits ask less and less often.
Nanos Steps::watch_leader(Nanos now) {
  if (client_.cluster().ended() ||
      !(stage_ == Stage::kQueued || (stage_ == Stage::kRunning && !supplied()))) {
    waiting_since_.reset();
    return kNever;
  }
  if (!waiting_since_) {
    waiting_since_ = now;
    next_look_ = now + kUsualWait;
  } else if (now >= next_look_) {
    client_.miss_leader();
    has_news_ = true;
    next_look_ = now + (now - *waiting_since_) / 4;
  }
  return next_look_;
}

Nanos Steps::watch_holders(Nanos now) {
  ClusterView& cluster = client_.cluster();
  const bool awaits_saving = stage_ == Stage::kRunning && actuators_.empty() && saved_ < end_;
  if (!awaits_saving || cluster.ended() || !supplied() || !sealed()) return kNever;
  const Nanos next = holders_.look(cluster, saved_, end_, now);
  const NodeId leader = cluster.leader();
  if (next == now && (leader == kNoNode || cluster.nodes()[leader].probed <= now - kUsualWait))
    client_.miss_leader();
  return next;
}

void Steps::cut_short(std::string failure) {
  failure_ = std::move(failure);
  cut_step_ = {closes_from_, begin_, logged_to()};
  remember_place(begin_, end_);
  stage_ = Stage::kOver;
  leave_place();
}

void Steps::conclude() {
  const Progress& progress = client_.cluster().progress();
  const bool whole = !losses_.has(admitted_) && in_doubt_ >= end_;
  if (complete() && (whole || !client_.cluster().ended())) {
    stage_ = Stage::kOver;
    if (in_doubt_ >= end_) return;
    losses_.note(admitted_,
                 fmt::format("the input log may lack what was sent for tick {}: it has not answered",
                             std::exchange(in_doubt_, kNoEnd)));
  } else if ((ends_early() || complete()) && answered_before(end_)) {
    // Not before its answers, or its offers could go on to a resumed run.
    const std::string ending =
        ends_early() ? "before the step did" : "and may lack some of the step's samples";
    cut_short(progress.failure.empty() ? fmt::format("the run ended at tick {}, {}", progress.saved, ending)
                                       : progress.failure);
  }
}

Nanos Steps::advance(Nanos now) {
  if (lost_place(now)) {
    leaves_place_ = true;
    if (stage_ == Stage::kRunning && !(supplied() && sealed()))
      cut_short("the run was stopped during the step");
  }
  if (leaves_place_ && stage_ != Stage::kRunning) leave_place();
  do {
    offer_more();
  } while (take_next_call(now));
  collect();
  const Nanos next_look_at_holders = watch_holders(now);
  if (stage_ == Stage::kRunning) {
    ask_for_lease();
    conclude();
    has_news_ = has_news_ || (stage_ == Stage::kOver && (leaves_place_ || !calls_.empty()));
  }
  const Nanos next_look = std::min(watch_leader(now), next_look_at_holders);
  return std::exchange(has_news_, false) ? now : next_look;
}

void Steps::watch_saving() {
  if (!last_tick_ && saved_ < stepped_.value_or(0) && !client_.cluster().ended())
    last_tick_ = client_.read({.from = *stepped_ - 1, .to = *stepped_, .ahead = true});
}

bool Steps::saved() const {
  return answered() && (saved_ >= std::min(taken_end_, stepped_.value_or(0)) || client_.cluster().ended());
}

void Steps::report_loss() {
  if (const std::string loss = losses_.take(taken_); !loss.empty()) throw RunError(loss);
}

std::string Steps::shortfall() const {
  const Progress& progress = client_.cluster().progress();
  if (!client_.cluster().ended() || std::max(saved_, progress.saved) >= confirmed_end_) return {};
  return fmt::format("the run ended at saved tick {}, though steps had returned up to tick {}{}{}",
                     progress.saved, confirmed_end_, progress.failure.empty() ? "" : ": ", progress.failure);
}

// Its ticks may have been saved for another program's step.
bool Steps::ends_early() const {
  return client_.cluster().ended() && (client_.cluster().progress().saved < end_ ||
                                       (place_ && first_open_tick_but(place_->elsewhere) < end_));
}

Tick Steps::logged_to() const {
  return std::min({offered_, unaccepted_, unanswered_.empty() ? kNoEnd : *unanswered_.begin()});
}

std::optional<CutStep> Steps::untaken_step() const {
  if (!under_way() || stage_ == Stage::kQueued || !refusal_.empty()) return std::nullopt;
  return cut_step_ || !placed_ ? cut_step_ : CutStep{closes_from_, begin_, logged_to()};
}

std::optional<Tick> Steps::unlogged_from() const {
  if (stage_ == Stage::kQueued) return next() - queued_ticks_;
  if (!under_way() || !refusal_.empty() || !place_) return std::nullopt;
  const Tick tick = cut_step_ ? cut_step_->logged_to : placed_ ? logged_to() : unaccepted_;
  return tick < place_->most ? std::optional(tick) : std::nullopt;
}

bool Steps::answered_before(Tick tick) const { return unanswered_.empty() || *unanswered_.begin() >= tick; }

bool Steps::supplied() const {
  const auto waits = [&](const Input& input) {
    return !input.early.empty() && input.early.begin()->first < end_;
  };
  return offered_ == end_ && answered_before(end_) && std::ranges::none_of(inputs_, waits);
}

// Actuator values prove nothing, since the brain computes a sensor's delay ahead of its input.
bool Steps::sealed() const {
  for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor) {
    const Input& input = inputs_[sensor];
    if (is_awaited(setup_, sensor) && !input.supply.elsewhere && input.sealed < end_) return false;
  }
  return true;
}

bool Steps::is_ahead() const {
  return client_.cluster().progress().stepped() < end_ &&
         std::ranges::any_of(inputs_, [](const Input& input) { return input.supply.elsewhere; });
}

// Without actuators a step waits to be saved, unless a holder is lost.
void Steps::ask_for_lease() {
  if (end_ > client_.cluster().progress().failing && is_ahead())
    has_news_ |= client_.step_lease().report_failure_reached();
  if (saved_ >= end_ || (actuators_.empty() && !holders_.excuses(end_))) return;
  Tick reached = end_;
  for (const ActuatorValue& value : newest_) reached = std::min(reached, value.tick + 1);
  has_news_ |= client_.step_lease().ask_for(end_, reached);
  if (reached == end_ && is_ahead()) has_news_ |= client_.step_lease().ask_to_go_ahead(end_);
}

bool Steps::outlasts_a_stop() const {
  // One that does not wait for the input log learns of a stop from its next call.
  if (saved_ >= end_ || (!confirm_ && !inputs_.empty())) return true;
  const StepLease& lease = client_.step_lease();
  const Progress& progress = client_.cluster().progress();
  return (is_ahead() ? lease.lets_go_ahead(end_) : lease.covers(end_)) && !progress.over() &&
         end_ <= progress.failing;
}

bool Steps::complete() const {
  const auto at_end = [&](const ActuatorValue& value) { return value.tick + 1 == end_; };
  return (confirm_ ? supplied() && sealed() : offered_ == end_) && outlasts_a_stop() &&
         (actuators_.empty() ? saved_ >= end_ || holders_.excuses(end_)
                             : std::ranges::all_of(newest_, at_end));
}

Steps::Values Steps::take() {
  if (std::exchange(stage_, Stage::kNone) == Stage::kOver) {
    if (!refusal_.empty()) throw InputError(std::exchange(refusal_, {}));
    taken_ = admitted_;
    if (!failure_.empty()) {
      const std::string earlier = losses_.take(taken_ - 1);
      losses_.waive(taken_);
      throw RunError(std::exchange(failure_, {}) + (earlier.empty() ? "" : "; before it, " + earlier));
    }
    taken_end_ = stepped_.value_or(0);
    if (losses_.has(taken_)) report_loss();
    if (confirm_) confirmed_end_ = taken_end_;
    if (const std::string earlier = losses_.take(taken_); !earlier.empty()) {
      stage_ = Stage::kOwed;
      throw RunError("this step is supplied, but before it " + earlier);
    }
  }
  Values values;
  for (const ActuatorValue& value : newest_) values.push_back(value.values);
  return values;
}

}  // namespace myelin
