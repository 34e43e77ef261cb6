#include "client/steps.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace myelin {
namespace {

using Kind = msg::Offer::Kind;
using Outcome = msg::Answer::Outcome;

// A long step goes out as the log takes it.
constexpr Tick kMostTicksUnderWay = 4096;
constexpr std::size_t kMostValuesUnderWay = 1 << 21;
static_assert(kMostTicksUnderWay < msg::kMaxTicksAhead / 2);
// For the input log's answers.
constexpr Nanos kUsualWait = 6 * kMillisecond;

// The input log seals interventions along with the sensors, if there are any.
bool is_awaited(const Setup& setup, std::uint32_t sensor) {
  return !setup.model.sensors[sensor].takes_interventions() || setup.model.sensors[0].takes_interventions();
}

bool is_logged(const std::optional<msg::Answer>& answer) {
  return answer && (answer->outcome == Outcome::kAccepted || answer->outcome == Outcome::kLate);
}

// It may be in the input log, or not.
bool is_in_doubt(const std::optional<msg::Answer>& answer) {
  return !answer || (!is_logged(answer) && answer->outcome != Outcome::kError);
}

bool has_samples(const Steps::Supply& supply) { return supply.same || !supply.each.empty(); }

// Empty if there is none.
std::string loss_of(const Sensor& sensor, Tick tick, const std::optional<msg::Answer>& answer) {
  if (answer && answer->outcome == Outcome::kAccepted) return {};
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

Tick Steps::first_open_tick(const Setup& setup, const ClusterView& cluster) {
  const Progress& progress = cluster.progress();
  // Without inputs the run waits for nothing, and the steps only read it.
  if (progress.sealed.empty()) return std::max(progress.hold, setup.options.forked_at.value_or(0));
  Tick tick = cluster.ended() ? progress.saved : progress.end;
  for (std::uint32_t sensor = 0; sensor < progress.sealed.size(); ++sensor) {
    if (is_awaited(setup, sensor)) tick = std::min(tick, progress.sealed[sensor]);
  }
  return std::max(tick, progress.saved);
}

Tick Steps::next() const {
  return (placed_ ? end_ : first_open_tick(setup_, client_.cluster())) + queued_ticks_;
}

void Steps::offer(std::uint32_t sensor, Sample sample, SensorSender::Done done) {
  calls_.emplace_back(Offer{sensor, {std::move(sample)}, std::move(done)});
}

std::size_t Steps::held_back() const {
  std::size_t count = calls_.size() - (queued_ticks_ > 0 ? 1 : 0);
  for (const Input& input : inputs_) count += input.early.size();
  return count;
}

void Steps::begin(Tick ticks, std::vector<Supply> supplies, bool confirm) {
  if (under_way_) throw InputError("the last step has not ended");
  report_loss();
  under_way_ = true;
  confirm_ = confirm;
  waiting_since_.reset();
  queued_ticks_ = ticks;
  calls_.emplace_back(Step{ticks, std::move(supplies)});
}

// Only the leader answers offers, so its word has every sample that any connection has a receipt for.
bool Steps::view_is_current(Nanos now) {
  ClusterView& cluster = client_.cluster();
  if (!asked_) {
    asked_ = now;
    cluster.refresh_all();
    has_news_ = true;
  }
  const bool led =
      cluster.certain() && cluster.leader() != kNoNode && !cluster.halted() && cluster.progress().clock != 0;
  return cluster.stored() || ((led || cluster.ended()) && cluster.current_as_of(*asked_));
}

void Steps::start_at(Tick tick) {
  placed_ = true;
  begin_ = offered_ = end_ = tick;
  unconfirmed_end_ = 0;
  actuators_.clear();
  inputs_.resize(setup_.model.sensors.size());
  for (std::uint32_t sensor = 0; Input & input : inputs_) {
    input.sealed = std::max(tick, client_.cluster().progress().sealed[sensor++]);
    input.supplied = std::max(input.supplied, input.sealed);
    input.later.erase(input.later.begin(), input.later.lower_bound(input.supplied));
    input.add(input.supplied - 1);
  }
}

bool Steps::take_next_call(Nanos now) {
  if (calls_.empty()) return false;
  Step* step = std::get_if<Step>(&calls_.front());
  Offer* offer = std::get_if<Offer>(&calls_.front());
  if (!placed_ || (step != nullptr && confirm_ && std::ranges::any_of(step->supplies, has_samples))) {
    if (!view_is_current(now)) return false;
    asked_.reset();
  }
  if (!placed_) start_at(first_open_tick(setup_, client_.cluster()));
  // Nothing overtakes a step.
  if (offer != nullptr && !supplied() && !inputs_[offer->sensor].supply.elsewhere &&
      ((under_way_ && queued_ticks_ == 0) || offer->offer.sample.tick < unconfirmed_end_))
    return false;
  step != nullptr ? admit(std::move(*step)) : accept(std::move(*offer));
  calls_.pop_front();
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
    inputs_[call.sensor].early.emplace(tick, std::move(call));
    return;
  }
  send(std::move(call));
}

std::string Steps::refusal_of(const Step& step) const {
  const Progress& progress = client_.cluster().progress();
  if (step.ticks > progress.end - end_) {
    return fmt::format("a step of {} ticks from tick {} passes the run's end, at tick {}", step.ticks, end_,
                       progress.end);
  }
  for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor) {
    const Supply& supply = step.supplies[sensor];
    for (Tick tick = end_; has_samples(supply) && tick < end_ + step.ticks; ++tick) {
      const bool taken = inputs_[sensor].has(tick) || tick < progress.sealed[sensor];
      if (!taken || (!supply.same && !supply.each[tick - end_])) continue;
      return fmt::format("tick {} of sensor {} has already been supplied, by send() or by another connection",
                         tick, setup_.model.sensors[sensor].name);
    }
  }
  return {};
}

void Steps::admit(Step step) {
  queued_ticks_ = 0;
  refusal_ = refusal_of(step);
  if (!refusal_.empty()) {
    // Its own samples never move a connection on, since it may yet step through their ticks.
    const Tick open = first_open_tick(setup_, client_.cluster());
    bool overtaken = false;
    for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor)
      overtaken = overtaken || (is_awaited(setup_, sensor) && !inputs_[sensor].has(end_));
    if (!overtaken || open <= end_ || step.ticks > client_.cluster().progress().end - end_) return;
    refusal_ += fmt::format(": the next step begins at tick {}", open);
    return start_at(open);
  }
  if (actuators_.empty()) {
    newest_.assign(setup_.model.actuators.size(), {.tick = end_ - 1});
    for (std::uint32_t actuator = 0; actuator < newest_.size(); ++actuator)
      actuators_.push_back(client_.actuator(actuator, end_));
  }
  begin_ = std::exchange(end_, end_ + step.ticks);
  stepped_ = end_;
  if (!confirm_) unconfirmed_end_ = end_;
  for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor)
    inputs_[sensor].supply = std::move(step.supplies[sensor]);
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
    if (seals && is_logged(answer)) inputs_[sensor].sealed = std::max(inputs_[sensor].sealed, tick + 1);
    if (is_in_doubt(answer) && tick >= begin_) in_doubt_ = std::min(in_doubt_, tick);
    done(answer);
  };
  client_.sensor(sensor).offer(std::move(call.offer), answered);
  has_news_ = true;
}

msg::Offer Steps::next_offer(std::uint32_t sensor) {
  Supply& supply = inputs_[sensor].supply;
  if (supply.same && setup_.model.sensors[sensor].holds() && offered_ > begin_)
    return {{offered_}, Kind::kRepeat, true};
  if (supply.same) return {{offered_, *supply.same}, Kind::kSample, true};
  if (supply.each.empty() || !supply.each[offered_ - begin_]) return {{offered_}, Kind::kNothing};
  return {{offered_, std::move(*supply.each[offered_ - begin_])}, Kind::kSample, true};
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
  for (; offered_ < end_ && has_room(); ++offered_) {
    for (std::uint32_t sensor = 0; sensor < inputs_.size(); ++sensor) {
      Input& input = inputs_[sensor];
      if (!is_awaited(setup_, sensor) || input.supply.elsewhere || input.has(offered_)) continue;
      msg::Offer offer = next_offer(sensor);
      const std::size_t values = offer.sample.values.size();
      const auto answered = [this, sensor, values,
                             tick = offered_](const std::optional<msg::Answer>& answer) {
        values_under_way_ -= values;
        if (loss_.empty()) loss_ = loss_of(setup_.model.sensors[sensor], tick, answer);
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
  if (!under_way_ || client_.cluster().ended() || (queued_ticks_ == 0 && supplied())) {
    waiting_since_.reset();
    return kNever;
  }
  if (!waiting_since_) {
    waiting_since_ = now;
    next_look_ = now + kUsualWait;
  } else if (now >= next_look_) {
    client_.cluster().look_for_leader();
    has_news_ = true;
    next_look_ = now + (now - *waiting_since_) / 4;
  }
  return next_look_;
}

Nanos Steps::advance(Nanos now) {
  const bool ended = client_.cluster().ended();
  // A stop refuses what was under way, so after a resume the log alone says what is supplied.
  if (std::exchange(seen_ended_, ended) && !ended) {
    for (Input& input : inputs_) input = {.early = std::move(input.early)};
    if ((under_way_ && queued_ticks_ == 0) || first_open_tick(setup_, client_.cluster()) < unconfirmed_end_)
      loss_ = "the run was stopped during the step";
    placed_ = false;
    stepped_.reset();
    in_doubt_ = kNoEnd;
    offered_ = end_;
  }
  do {
    offer_more();
  } while (take_next_call(now));
  collect();
  const Nanos next_look = watch_leader(now);
  return std::exchange(has_news_, false) ? now : next_look;
}

void Steps::watch_saving() {
  if (!last_tick_ && !saved())
    last_tick_ = client_.read({.from = *stepped_ - 1, .to = *stepped_, .ahead = true});
}

bool Steps::saved() const {
  if (!under_way_ && !answered_before(unconfirmed_end_)) return false;
  return saved_ >= stepped_.value_or(0) || client_.cluster().ended();
}

void Steps::report_loss() {
  if (!under_way_ && unconfirmed_end_ > 0 && !loss_.empty()) throw RunError(std::exchange(loss_, {}));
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

bool Steps::complete() const {
  const auto at_end = [&](const ActuatorValue& value) { return value.tick + 1 == end_; };
  return (confirm_ ? supplied() && sealed() : offered_ == end_) &&
         (actuators_.empty() ? saved_ >= end_ : std::ranges::all_of(newest_, at_end));
}

bool Steps::ready() const {
  const ClusterView& cluster = client_.cluster();
  return queued_ticks_ == 0 && (!refusal_.empty() || !placed_ || complete() ||
                                (cluster.ended() && cluster.progress().saved < end_));
}

Steps::Values Steps::take() {
  under_way_ = false;
  if (!refusal_.empty()) throw InputError(std::exchange(refusal_, {}));
  const std::string loss = std::exchange(loss_, {});
  if (placed_ && !complete()) {
    const Progress& progress = client_.cluster().progress();
    throw RunError(progress.failure.empty()
                       ? fmt::format("the run ended at tick {}, before the step did", progress.saved)
                       : progress.failure);
  }
  if (!loss.empty()) throw RunError(loss);
  if (in_doubt_ < end_) {
    throw RunError(fmt::format("the input log may lack what was sent for tick {}: it has not answered",
                               std::exchange(in_doubt_, kNoEnd)));
  }
  Values values;
  for (const ActuatorValue& value : newest_) values.push_back(value.values);
  return values;
}

}  // namespace myelin
