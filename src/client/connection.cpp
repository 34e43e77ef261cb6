#include "client/connection.h"

#include <fmt/core.h>
#include <unistd.h>

#include <random>

#include <thread>

#include "base/default_float_mode.h"
#include "base/errors.h"
#include "client/actuators/actuator_lookup.h"
#include "client/cluster/unheard_leader.h"
#include "client/inputs/newest_sample.h"
#include "client/inputs/refusal_watch.h"
#include "client/names.h"
#include "client/reading/certain_progress.h"
#include "client/session.h"
#include "client/standstill.h"
#include "client/steps/last_step.h"
#include "client/steps/steps.h"
#include "model/limits.h"
#include "protocol/sample_check.h"

namespace myelin {

enum class Lane : std::uint8_t { kWideSensors, kInterventions };

namespace {

template <class Look>
auto once_known(Session& session, Look look) {
  const auto known = [](Client& client, Nanos) { return client.cluster().known(); };
  if (!session.look(known)) session.wait([&](Client& client) { return known(client, 0); });
  return session.look([&](Client& client, Nanos now) { return look(client.cluster(), now); });
}

void log_warning(const std::string& warning) {
  std::fputs(fmt::format("myelin: {}\n", warning).c_str(), stderr);
}

// Refuses what is certain to have no effect, since a loop seldom reads its receipts.
void check_sample(const Setup& setup, std::uint32_t sensor, Tick tick, std::span<const float> values) {
  if (const std::string fault = fault_in_given_sample(setup.model, setup.model.sensors[sensor], values);
      !fault.empty()) {
    throw InputError(fault);
  }
  if (tick < setup.options.first_tick) throw InputError(fmt::format("tick {} is before the run", tick));
  if (tick >= kMaxTick) throw InputError(fmt::format("tick {} is past the end of any run", tick));
  const SensorMode mode = setup.options.sensor_modes[sensor];
  if (mode == SensorMode::kReplay) throw InputError("a replay takes its inputs from the input log only");
  if (mode == SensorMode::kLive && !setup.options.paced) {
    throw InputError(
        "an unpaced run waits for no sample, so all would be late: to close a loop as fast as possible, "
        "start the run with pace=\"lockstep\" or --pace lockstep");
  }
}

bool is_wide(const Sensor& sensor) { return sensor.channels > limits::kSensorChannels; }

// Input that may be large gets connections and a thread of its own, so that no other misses its deadline
// behind it. Small interventions go with the large, since those of a tick act in the order of their arrival.
std::optional<Lane> lane_of(const Setup& setup, const Sensor& sensor) {
  if (!setup.options.paced) return std::nullopt;
  if (is_wide(sensor)) return Lane::kWideSensors;
  const auto is_narrow = [](const Sensor& other) { return !other.takes_interventions() && !is_wide(other); };
  if (sensor.takes_interventions() && std::ranges::any_of(setup.model.sensors, is_narrow))
    return Lane::kInterventions;
  return std::nullopt;
}

// The session owns it.
NewestSample* add_newest_sample(Session& session, const Setup& setup, std::uint32_t sensor,
                                const std::shared_ptr<RefusalWatch>& refusals) {
  const auto newest =
      std::make_shared<NewestSample>(sensor, [refusals, name = setup.model.sensors[sensor].name](
                                                 const auto& answer) { refusals->note(name, answer); });
  session.after_events([newest](Client& client, Nanos now) { return newest->poll(client, now); });
  return newest.get();
}

std::uint64_t next_stamp() {
  static std::mutex mutex;
  static pid_t sender = 0;  // a forked process is another
  static std::uint64_t last = 0;
  const std::lock_guard lock(mutex);
  if (std::exchange(sender, getpid()) != getpid())
    last = std::uint64_t{std::random_device()()} << kStampCountBits;
  return ++last;
}

}  // namespace

bool Receipt::done() const { return answer_.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }

// The session knows how long the nodes have been silent. If it is gone, so is the promise.
bool Receipt::await_answer(Nanos timeout) const {
  const std::shared_ptr<Session> session = done() ? nullptr : session_.lock();
  try {
    return !session || session->wait([&](Client&) { return done(); }, timeout);
  } catch (const RunError&) {
    if (!done()) throw;
    return true;
  }
}

std::optional<Receipt::Outcome> Receipt::result(Nanos timeout) const {
  if (!await_answer(timeout)) return std::nullopt;
  *read_ = true;
  try {
    const std::optional<msg::Answer>& answer = answer_.get();
    if (!answer) throw RunError("the run ended before the input log answered for this sample");
    if (answer->outcome == msg::Answer::Outcome::kError) throw InputError(answer->error);
    if (answer->outcome == msg::Answer::Outcome::kUnknown) throw RunError(answer->error);
    return answer->outcome == msg::Answer::Outcome::kLate ? Outcome::kLate : Outcome::kAccepted;
  } catch (const std::future_error&) {
    throw RunError("the connection closed before the input log answered for this sample");
  }
}

std::optional<ActuatorValue> ActuatorReader::next(Nanos timeout) {
  const auto has_next = [&](Client& client) {
    if (stream_->ready() || stream_->finished()) return true;
    lookup_->check_can_come(client.cluster(), stream_->wanted());
    return false;
  };
  session_->wait(has_next, timeout);
  return session_->change([&](Client&) { return stream_->take(); });
}

bool ActuatorReader::finished() const {
  return session_->look([&](Client&, Nanos) { return stream_->finished(); });
}

std::optional<ActuatorValue> ActuatorReader::at(Tick tick, Nanos timeout) {
  return lookup_->at(tick, timeout);
}

std::optional<ActuatorValue> ActuatorReader::now(Nanos timeout) { return lookup_->now(timeout); }

Connection::Connection(RunFolder folder)
    : folder_(std::move(folder)),
      session_(std::make_shared<Session>(folder_)),
      refusals_(std::make_shared<RefusalWatch>()),
      newest_(setup().model.sensors.size()),
      last_step_(std::make_shared<LastStep>()),
      warn_(log_warning) {
  for (const Sensor& sensor : setup().model.sensors) {
    if (const auto lane = lane_of(setup(), sensor); lane && !lanes_.contains(*lane))
      lanes_.emplace(*lane, std::make_shared<Session>(folder_));
  }
}

Connection::~Connection() {
  if (!session_) return;
  try {
    std::uncaught_exceptions() == 0 ? close() : close_now();
  } catch (const std::exception& error) {
    log_warning(error.what());
  }
  std::ranges::for_each(refusals_->take_warnings(true), log_warning);
}

void Connection::flush(const std::function<void()>& pause) {
  session_->change([&](Client&) { steps_ ? steps_->watch_saving() : void(); });
  Standstill standstill(setup().options);
  std::size_t left = 0;
  const auto waits = [&](Client& client, Nanos now) {
    const bool mid_step = steps_ && !steps_->ready() && steps_->unlogged_from();
    return (left > 0 || (steps_ && !steps_->saved())) &&
           !standstill.too_long(client.cluster(), mid_step ? steps_->open_offers() : left, mid_step, now);
  };
  for (left = unanswered(); session_->look(waits); left = unanswered()) pause();
  if (left > 0) {
    warn_(fmt::format("closing with {} samples unanswered, which the input log may or may not have", left));
  }
  if (const auto tick =
          session_->look([&](Client&, Nanos) { return steps_ ? steps_->unlogged_from() : std::nullopt; }))
    warn_(fmt::format("a step has not returned, and the input log may lack it from tick {} on", *tick));
  if (const std::string shortfall = unsaved_steps(); !shortfall.empty()) warn_(shortfall);
  session_->look([&](Client&, Nanos) {
    if (steps_ == nullptr) return;
    steps_->report_loss();
    if (!steps_->answered()) throw RunError("the last steps may be lost: the input log has not answered");
  });
}

void Connection::close() {
  try {
    if (!closing_->exchange(true)) flush([] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); });
  } catch (...) {
    close_now();
    throw;
  }
  close_now();
}

void Connection::close_now() {
  *closing_ = true;
  session_->close();
  for (const auto& [lane, session] : lanes_) session->close();
}

void Connection::give_last_warnings() { std::ranges::for_each(refusals_->take_warnings(true), warn_); }

void Connection::give_warnings() { std::ranges::for_each(refusals_->take_warnings(false), warn_); }

Progress Connection::progress() {
  return once_known(*session_, [](const ClusterView& cluster, Nanos) { return cluster.progress(); });
}

Progress Connection::certain_progress() {
  Progress progress = myelin::certain_progress(*session_, RunClaim::stands(folder_.path()));
  // The record tells of saved ticks sooner than the next status does.
  session_->look(
      [&](Client&, Nanos) { progress.saved = std::max(progress.saved, steps_ ? steps_->seen_saved() : 0); });
  return progress;
}

Tick Connection::tick() {
  return once_known(*session_, [&](const ClusterView& cluster, Nanos now) {
    if (!setup().options.lockstep) return cluster.tick(now);
    return steps_ ? steps_->next()
                  : std::max(Steps::first_open_tick(setup(), cluster), cluster.inherited_ticks());
  });
}

bool Connection::ended() {
  return once_known(*session_, [](const ClusterView& cluster, Nanos) { return cluster.ended(); });
}

bool Connection::goes_on() {
  return once_known(*session_, [](const ClusterView& cluster, Nanos now) {
    return !cluster.ended() && is_clocked(cluster, now);
  });
}

bool Connection::catch_up() {
  const Nanos asked = session_->look([](Client&, Nanos now) { return now; });
  session_->change([](Client& client) { client.cluster().refresh_all(); });
  bool answered = false;
  const auto current = [&](const ClusterView& cluster) {
    answered = cluster.ended() || cluster.answered_since(asked);
    return answered && cluster.current_as_of(asked);
  };
  wait_until(current, kSecond);
  return answered;
}

bool Connection::outdated() {
  return session_->outdated() ||
         std::ranges::any_of(lanes_, [](const auto& lane) { return lane.second->outdated(); });
}

void Connection::go_on_from(Connection& outdated) {
  for (std::uint32_t sensor = 0; sensor < newest_.size(); ++sensor) {
    const Nanos unaccepted = outdated.unaccepted_for(setup().model.sensors[sensor].name);
    if (unaccepted == 0) continue;
    Session& session = *session_of(sensor);
    session.look([&](Client&, Nanos now) {
      newest_[sensor] = add_newest_sample(session, setup(), sensor, refusals_);
      newest_[sensor]->set_unaccepted_since(now - unaccepted);
    });
  }
  const Steps* earlier = outdated.session_->look([&](Client&, Nanos) { return outdated.steps_; });
  last_step_ = outdated.last_step_;
  if (earlier == nullptr) return;
  if (const auto cut = outdated.session_->look([&](Client&, Nanos) { return earlier->untaken_step(); }))
    last_step_->set_cut(cut);
  if (const auto place = outdated.session_->look([&](Client&, Nanos) { return earlier->place(); }))
    session_->change([&](Client& client) { steps(client).go_on_from(*place); });
}

std::optional<Nanos> Connection::time_until(Tick tick) {
  return once_known(*session_, [&](const ClusterView& cluster, Nanos now) -> std::optional<Nanos> {
    const std::optional<Nanos> time = cluster.time(now);
    if (!time) return std::nullopt;
    return cluster.progress().start_of(tick) - *time;
  });
}

bool Connection::wait_until_running(Nanos timeout) {
  // It may have been resumed since.
  if (wait_until(&ClusterView::ended, 0)) catch_up();
  bool running = false;
  const auto settled = [&](Client& client) {
    const ClusterView& cluster = client.cluster();
    const Nanos heard = cluster.last_contact();
    running = cluster.known() && !cluster.ended() && cluster.progress().phase == Phase::kRunning &&
              is_clocked(cluster, heard) && (!setup().options.paced || cluster.time(0));
    return running || cluster.ended();
  };
  session_->wait(settled, timeout);
  if (!running) return false;
  // They hear of it by themselves, and the first input would otherwise wait for that.
  for (const auto& [lane, session] : lanes_) session->wait(settled, std::min(timeout, kSecond));
  return true;
}

Receipt Connection::send(const std::string& sensor, Tick tick, std::vector<float> values) {
  const DefaultFloatMode mode;
  const std::uint32_t index = index_by_name(setup().model.sensors, "sensor", sensor);
  check_sample(setup(), index, tick, values);
  give_warnings();
  return submit(index, {tick, std::move(values)}, setup().options.lockstep ? Route::kInTurn : Route::kDirect);
}

void Connection::offer(const std::string& sensor, std::vector<float> values) {
  const DefaultFloatMode mode;
  const std::uint32_t index = index_by_name(setup().model.sensors, "sensor", sensor);
  check_sample(setup(), index, setup().options.first_tick, values);
  if (!setup().options.paced)
    throw InputError("a run in lock-step has no clock to offer a sample by: give it to step() or send()");
  give_warnings();
  Session& session = *session_of(index);
  session.change([&](Client&) {
    if (newest_[index] == nullptr) newest_[index] = add_newest_sample(session, setup(), index, refusals_);
    session.look([&](Client& client, Nanos now) { newest_[index]->replace(std::move(values), client, now); });
  });
}

Nanos Connection::unaccepted_for(const std::string& sensor) {
  const std::uint32_t index = index_by_name(setup().model.sensors, "sensor", sensor);
  return session_of(index)->look(
      [&](Client&, Nanos now) { return newest_[index] ? newest_[index]->unaccepted_for(now) : 0; });
}

Receipt Connection::send_unchecked(const std::string& sensor, Tick tick, std::vector<float> values) {
  return submit(index_by_name(setup().model.sensors, "sensor", sensor), {tick, std::move(values)},
                Route::kDirect);
}

Receipt Connection::intervene(Tick tick, Intervention intervention) {
  const DefaultFloatMode mode;
  if (const std::string fault = fault_in(intervention, setup().model); !fault.empty())
    throw InputError(fault);
  snap_times(intervention, setup().model);
  const std::uint32_t sensor = sensor_for(intervention, setup().model);
  std::vector<float> packed = pack_intervention(intervention, next_stamp());
  check_sample(setup(), sensor, tick, packed);
  give_warnings();
  // A connection that only intervenes goes on following the others' steps.
  const bool supplies = session_->look([&](Client&, Nanos) { return steps_ != nullptr; });
  return submit(sensor, {tick, std::move(packed)}, supplies ? Route::kInTurn : Route::kDirect);
}

const std::shared_ptr<Session>& Connection::session_of(std::uint32_t sensor) const {
  const std::optional<Lane> lane = lane_of(setup(), setup().model.sensors[sensor]);
  return lane ? lanes_.at(*lane) : session_;
}

Receipt Connection::submit(std::uint32_t index, Sample sample, Route route) {
  const Sensor& sensor = setup().model.sensors[index];
  std::string single;
  if (sensor.takes_resets()) {
    single = fmt::format("the reset for tick {}", sample.tick);
  } else if (sensor.takes_interventions()) {
    single = fmt::format("the intervention in module {} for tick {}",
                         setup().model.modules[sensor.to.module].name, sample.tick);
  } else if (route == Route::kInTurn) {
    single = fmt::format("the sample for tick {} of sensor {}", sample.tick, sensor.name);
  }
  const auto promise = std::make_shared<std::promise<std::optional<msg::Answer>>>();
  Receipt receipt;
  receipt.answer_ = promise->get_future();
  const auto keep = [promise, refusals = refusals_, name = sensor.name, single,
                     read = receipt.read_](const std::optional<msg::Answer>& answer) {
    single.empty() ? refusals->note(name, answer) : refusals->note_single(single, answer, read);
    promise->set_value(answer);
  };
  const std::shared_ptr<Session>& session = session_of(index);
  receipt.session_ = session;
  session->change([&](Client& client) {
    route == Route::kInTurn ? steps(client).offer(index, std::move(sample), keep)
                            : client.offer_live(index, {std::move(sample)}, keep);
  });
  return receipt;
}

std::size_t Connection::unanswered() {
  std::size_t count = 0;
  const auto add = [&](const std::shared_ptr<Session>& session) {
    session->look([&](Client& client, Nanos) {
      for (std::uint32_t sensor = 0; sensor < newest_.size(); ++sensor) {
        count += client.sensor(sensor).unanswered();
        if (session == session_of(sensor) && newest_[sensor] && newest_[sensor]->waiting()) ++count;
      }
      if (session == session_ && steps_) count += steps_->held_back();
    });
  };
  add(session_);
  for (const auto& [lane, session] : lanes_) add(session);
  return count;
}

Steps& Connection::steps(Client& client) {
  if (steps_ != nullptr) return *steps_;
  const auto steps = std::make_shared<Steps>(setup(), client);
  session_->after_events([steps](Client&, Nanos now) { return steps->advance(now); });
  return *(steps_ = steps.get());
}

NamedValues Connection::step(Tick ticks, NamedValues samples, NamedSeries series,
                             const std::vector<std::string>& elsewhere, bool confirm) {
  const std::lock_guard lock(*stepping_);
  StepCall call{ticks, std::move(samples), std::move(series), elsewhere};
  if (repeats_step(call)) {
    look_up_step(call);
  } else if (mid_step()) {
    try {
      finish_step();
    } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): it has supplied nothing
    }
  }
  begin_step(std::move(call), confirm);
  return finish_step().value();
}

bool Connection::repeats_step(const StepCall& call) { return last_step_->is_repeated_by(call); }

void Connection::look_up_step(const StepCall& call) {
  std::optional<CutStep> cut = last_step_->cut();
  if (!cut || mid_step()) return;
  const Tick end = cut->begin + call.ticks;
  if (cut->logged_to >= end || !ended()) return;
  catch_up();
  if (!ended() || certain_progress().saved < end || !log_has_rest(folder_, call, *cut)) return;
  cut->logged_to = end;
  last_step_->set_cut(cut);
}

void Connection::begin_step(StepCall call, bool confirm) {
  const DefaultFloatMode mode;
  const Digest digest = LastStep::digest_of(call);
  const bool repeated = repeats_step(call);
  if (repeated && mid_step()) return last_step_->began(digest, repeated);
  auto& [ticks, samples, series, elsewhere] = call;
  if (!setup().options.lockstep)
    throw InputError("only a run that was started with pace=\"lockstep\" or --pace lockstep takes steps");
  if (ticks < 1 || ticks > kMaxTick)
    throw InputError(fmt::format("a step has at least one tick and at most 2^42, not {}", ticks));
  std::vector<Steps::Supply> supplies(setup().model.sensors.size());
  std::set<std::string> named;
  const auto index_of = [&](const std::string& name) {
    if (!named.insert(name).second) throw InputError(fmt::format("the step names sensor {} twice", name));
    return index_by_name(setup().model.sensors, "sensor", name);
  };
  for (auto& [name, values] : samples) {
    const std::uint32_t sensor = index_of(name);
    check_sample(setup(), sensor, setup().options.first_tick, values);
    supplies[sensor].same = std::move(values);
  }
  for (auto& [name, each] : series) {
    const std::uint32_t sensor = index_of(name);
    if (std::ssize(each) != ticks) {
      throw InputError(
          fmt::format("sensor {} needs one flat sample, or one for each of the step's {} ticks, not {}", name,
                      ticks, each.size()));
    }
    for (const auto& values : each) {
      if (values) check_sample(setup(), sensor, setup().options.first_tick, *values);
    }
    supplies[sensor].each = std::move(each);
  }
  for (const std::string& name : elsewhere) supplies[index_of(name)].elsewhere = true;
  give_warnings();
  session_->change([&](Client& client) {
    steps(client).begin(call.ticks, std::move(supplies), confirm, last_step_->cut());
  });
  last_step_->began(digest, repeated);
}

bool Connection::mid_step() {
  return session_->look([&](Client&, Nanos) { return steps_ != nullptr && steps_->under_way(); });
}

std::optional<NamedValues> Connection::finish_step(Nanos timeout) {
  if (!mid_step()) throw InputError("no step has begun");
  NamedValues named;
  try {
    if (!session_->wait([&](Client&) { return steps_->ready(); }, timeout)) return std::nullopt;
    for (std::size_t index = 0; auto& values : session_->look([&](Client&, Nanos) { return steps_->take(); }))
      named[setup().model.actuators[index++].name] = std::move(values);
  } catch (const InputError&) {
    last_step_->ended(LastStep::Ending::kRefused);
    throw;
  } catch (const RunError&) {
    last_step_->ended(LastStep::Ending::kFailed);
    if (!mid_step()) last_step_->set_cut(session_->look([&](Client&, Nanos) { return steps_->cut_step(); }));
    throw;
  }
  last_step_->ended(LastStep::Ending::kReturned);
  *stepped_ = stepped().value_or(0);
  return named;
}

std::optional<Tick> Connection::stepped() {
  return session_->look([&](Client&, Nanos) { return steps_ ? steps_->stepped() : std::nullopt; });
}

// A resume computes them again.
std::string Connection::unsaved_steps() {
  const std::string shortfall =
      session_->look([&](Client&, Nanos) { return steps_ ? steps_->shortfall() : ""; });
  return shortfall.empty() || outdated() ? "" : shortfall;
}

bool Connection::wait_until_steps_saved(Nanos timeout) {
  if (session_->look([&](Client&, Nanos) { return steps_ == nullptr; })) return true;
  session_->change([&](Client&) { steps_->watch_saving(); });
  if (!session_->wait([&](Client&) { return steps_->saved(); }, timeout)) return false;
  session_->look([&](Client&, Nanos) { steps_->report_loss(); });
  if (const std::string shortfall = unsaved_steps(); !shortfall.empty()) throw RunError(shortfall);
  return true;
}

ActuatorReader Connection::actuator(const std::string& name, Tick from) {
  const std::uint32_t index = index_by_name(setup().model.actuators, "actuator", name);
  if (from == msg::kFromNow && setup().options.lockstep) from = tick();
  ActuatorReader reader;
  reader.session_ = session_;
  reader.stream_ = session_->change([&](Client& client) { return client.actuator(index, from); });
  reader.lookup_ = actuator_lookup(name);
  return reader;
}

std::shared_ptr<ActuatorLookup> Connection::actuator_lookup(const std::string& name) {
  const std::uint32_t index = index_by_name(setup().model.actuators, "actuator", name);
  return std::make_shared<ActuatorLookup>(session_, index, stepped_);
}

void Connection::on_actuator(const std::string& name, std::function<void(const ActuatorValue&)> handle,
                             Tick from) {
  session_->after_events([stream = actuator(name, from).stream_, handle = std::move(handle),
                          closing = closing_](Client&, Nanos now) {
    if (*closing) return kNever;
    const bool any = stream->ready();
    while (const auto value = stream->take()) handle(*value);
    return any ? now : kNever;
  });
}

void Connection::on_tick(Tick from, std::function<bool(Tick)> handle) {
  session_->after_events(
      [tick = from, handle = std::move(handle), closing = closing_](Client& client, Nanos now) mutable {
        const Progress& progress = client.cluster().progress();
        const std::optional<Nanos> time = client.cluster().time(now);
        if (*closing || !time || tick >= progress.end) return kNever;
        if (*time < progress.start_of(tick)) return now + progress.start_of(tick) - *time;
        // After a stall the ticks that are due go together, or it would take long to be on time again.
        constexpr Tick kMostAtOnce = 256;
        const Tick first = tick;
        const Tick stop = std::min(progress.end, first + kMostAtOnce);
        while (tick < stop && progress.start_of(tick) <= *time && handle(tick)) ++tick;
        return tick > first ? now : kNever;
      });
}

void Connection::with_client(const std::function<void(Client&)>& action) { session_->change(action); }

bool Connection::wait_until(const std::function<bool(const ClusterView&)>& done, Nanos timeout) {
  return session_->wait([&](Client& client) { return done(client.cluster()); }, timeout,
                        Session::Silence::kIsEndured);
}

std::string Connection::connection_error(NodeId node) { return session_->connection_error(node); }

}  // namespace myelin
