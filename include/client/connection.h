// A program's way into a run, whether it is live or over. It may be used from any thread. To read spikes,
// probes or the input log, give folder() to a reader: see spike_reader.h and its neighbours.
#pragma once

#include <future>
#include <mutex>

#include "client/client.h"
#include "client/folder/run_folder.h"
#include "client/interventions.h"
#include "client/steps/step_call.h"

namespace myelin {

enum class Lane : std::uint8_t;
class ActuatorLookup;
class LastStep;
class NewestSample;
class RefusalWatch;
class Session;
class Steps;

// The input log's answer to one sample.
class Receipt {
 public:
  enum class Outcome : std::uint8_t { kAccepted, kLate };

  // Nothing if the time runs out. Throws InputError for a sample that the run refuses, and RunError if the
  // outcome is unknown: the run ended, the connection closed, or no node answers.
  std::optional<Outcome> result(Nanos timeout = kNever) const;
  bool done() const;

 private:
  friend class Connection;
  bool await_answer(Nanos timeout) const;

  std::shared_future<std::optional<msg::Answer>> answer_;
  std::weak_ptr<Session> session_;
  std::shared_ptr<std::atomic<bool>> read_ = std::make_shared<std::atomic<bool>>();
};

class ActuatorReader {
 public:
  // Each tick as it is computed, which is up to the run's lead before it is due. Nothing once the run has
  // ended, or if the time runs out: finished() tells which. Throws RunError.
  std::optional<ActuatorValue> next(Nanos timeout = kNever);
  bool finished() const;

  // The next two take nothing from next(), and give nothing only if the time runs out. They throw RunError.
  // This waits until the tick is computed. It throws InputError if the run is to have no such tick.
  std::optional<ActuatorValue> at(Tick tick, Nanos timeout = kNever);
  // The newest that is due by the clock and has come. It waits for a first, but not for a run that is late.
  std::optional<ActuatorValue> now(Nanos timeout = kNever);

 private:
  friend class Connection;
  std::shared_ptr<Session> session_;
  std::shared_ptr<ActuatorStream> stream_;
  std::shared_ptr<ActuatorLookup> lookup_;
};

class Connection {
 public:
  // Returns at once: the nodes need not be listening yet.
  explicit Connection(RunFolder folder);
  Connection(Connection&&) = default;
  // Closes, with a flush unless an exception is on its way. It writes to standard error what that throws.
  ~Connection();

  // Waits for the answers to all input so far, and until the steps are saved, for as long as the run gets on
  // with them. Then it warns of the rest. Throws RunError if a step lost a sample, or may have.
  // `pause` passes a moment, and may throw.
  void flush(const std::function<void()>& pause);
  // The same, with no handler called any more, and then close_now().
  void close();
  // Whatever still waits on the connection throws RunError.
  void close_now();

  const RunFolder& folder() const { return folder_; }
  const Setup& setup() const { return *folder_.setup(); }

  // These wait for the first word from the run. They throw RunError if no node of a cluster answers.
  Progress progress();
  // The same, never from a stale node. Throws RunError if too few answer to be sure of that.
  Progress certain_progress();
  // The tick that the run's clock is in now. In lock-step, the first of the next step.
  Tick tick();
  // False if the run ended, or the time ran out, first.
  bool wait_until_running(Nanos timeout = kNever);
  // How long it is until `tick` begins on the run's clock; negative after that. Nothing unless the run is
  // paced and running.
  std::optional<Nanos> time_until(Tick tick);
  bool ended();
  // It is being prepared or is running, and is not halted.
  bool goes_on();
  // Those answer from the run's latest word, which may be 25 ms old. This waits for a new one, if one comes.
  // False if the run is not known to have ended, and no node answers.
  bool catch_up();
  // The run was at rest on its disks, and has been started again since. That takes a new connection.
  bool outdated();
  // Before any input: its steps follow those of that connection, and may repeat its last.
  void go_on_from(Connection& outdated);

  // Never blocks. Throws InputError for an unknown sensor, a malformed sample, or a run that takes none.
  Receipt send(const std::string& sensor, Tick tick, std::vector<float> values);
  // A sample for the present moment of a paced run. Of those that are offered during a tick, the newest is
  // sent. It never blocks, and throws as send() does.
  void offer(const std::string& sensor, std::vector<float> values);
  // How long that sensor's offers have gone without one being accepted. It is 0 once the newest is.
  Nanos unaccepted_for(const std::string& sensor);
  // Leaves every check to the input log, and so every error to the receipt.
  Receipt send_unchecked(const std::string& sensor, Tick tick, std::vector<float> values);
  // Logs a change that acts from `tick` plus its module's delay on. Like send(), it never blocks and throws
  // InputError. Those for one tick act in the order of the calls.
  Receipt intervene(Tick tick, Intervention intervention);
  // Samples and interventions without an answer.
  std::size_t unanswered();
  // When samples keep being refused, or an intervention or a lock-step sample is lost and its receipt is not
  // read, the next call that supplies input says so on standard error, or else the destructor. `warn` takes
  // that over from those calls, and must be given before the first.
  void on_warning(std::function<void(const std::string&)> warn) { warn_ = std::move(warn); }
  // Gives it now what the next such call, or the destructor, would say.
  void give_warnings();
  void give_last_warnings();

  // In lock-step: supplies the next `ticks`, with the same `samples` in each or a `series` of one or none for
  // each. Any other sensor gets what send() has given it and no more, unless it is supplied `elsewhere`.
  // Gives each actuator's values in the last tick. Throws RunError, or InputError and then changes nothing.
  // Without `confirm` it may return before its samples are logged, and a later call throws if one is lost.
  // After RunError the same call again finishes the step, also after a resume.
  NamedValues step(Tick ticks, NamedValues samples = {}, NamedSeries series = {},
                   const std::vector<std::string>& elsewhere = {}, bool confirm = true);
  // The same in two halves. The second gives nothing if the time runs out, and may be called again while
  // mid_step() holds, also after RunError.
  void begin_step(Tick ticks, NamedValues samples, NamedSeries series = {},
                  const std::vector<std::string>& elsewhere = {}, bool confirm = true) {
    begin_step({ticks, std::move(samples), std::move(series), elsewhere}, confirm);
  }
  void begin_step(StepCall call, bool confirm);
  std::optional<NamedValues> finish_step(Nanos timeout = kNever);
  bool mid_step();
  // Whether the last step had these arguments, and threw RunError. If not, it cannot be repeated any more.
  bool repeats_step(const StepCall& call);
  // Before such a repetition begins. A run at rest answers no offers, so this reads what its log has of them.
  void look_up_step(const StepCall& call);
  // Where this connection's steps have got to, if it has taken any.
  std::optional<Tick> stepped();
  // Until their ticks are saved and published, or the run has ended. False if the time runs out.
  bool wait_until_steps_saved(Nanos timeout = kNever);

  // Each tick once, in order. Throws InputError for an unknown actuator.
  ActuatorReader actuator(const std::string& name, Tick from = msg::kFromNow);
  // Only a reader's at() and now().
  std::shared_ptr<ActuatorLookup> actuator_lookup(const std::string& name);
  // A reader with less latency: `handle` runs on the connection's own thread until the connection closes.
  // It may send and ask for the time, but must not wait. What it throws ends the connection.
  void on_actuator(const std::string& name, std::function<void(const ActuatorValue&)> handle,
                   Tick from = msg::kFromNow);
  // Calls `handle` on that thread too, as each tick of a paced run begins, until the run ends: each tick
  // once, also if a restart sets the clock back. If it returns false, it gets the same tick a little later.
  void on_tick(Tick from, std::function<bool(Tick)> handle);

  // For those who start, watch and stop runs. `action` has the client to itself, and a poll follows it.
  void with_client(const std::function<void(Client&)>& action);
  Session& session() { return *session_; }
  // Until `done` holds, which is tested after every event and may copy from the view. False if the time
  // runs out. Silent nodes are no error here.
  bool wait_until(const std::function<bool(const ClusterView&)>& done, Nanos timeout = kNever);
  // Why the last connection to a node failed. Empty while it stands.
  std::string connection_error(NodeId node);

 private:
  enum class Route : std::uint8_t { kDirect, kInTurn };  // with this connection's steps
  Receipt submit(std::uint32_t sensor, Sample sample, Route route);
  const std::shared_ptr<Session>& session_of(std::uint32_t sensor) const;
  std::string unsaved_steps();
  Steps& steps(Client& client);

  RunFolder folder_;
  std::shared_ptr<Session> session_;
  std::map<Lane, std::shared_ptr<Session>> lanes_;  // for input that others must not queue behind
  std::shared_ptr<RefusalWatch> refusals_;
  Steps* steps_ = nullptr;             // belongs to the session, and ends with its client
  std::vector<NewestSample*> newest_;  // by sensor; likewise
  std::shared_ptr<LastStep> last_step_;
  std::shared_ptr<std::atomic<Tick>> stepped_ = std::make_shared<std::atomic<Tick>>();
  std::unique_ptr<std::mutex> stepping_ = std::make_unique<std::mutex>();
  std::function<void(const std::string&)> warn_;
  std::shared_ptr<std::atomic<bool>> closing_ = std::make_shared<std::atomic<bool>>();
};

// Throws InputError if `run` is not a run's folder.
inline Connection connect(const std::filesystem::path& run) { return Connection(RunFolder::open(run)); }

}  // namespace myelin
