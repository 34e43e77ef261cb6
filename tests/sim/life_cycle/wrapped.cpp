// The linker sends these calls here (--wrap). Outside a terminal's command they are the real ones.
#include <pthread.h>

#include <chrono>
#include <random>

#include "base/background.h"
#include "client/cluster/roll_call.h"
#include "client/repair/record_check.h"
#include "fork/node_disk.h"
#include "launch/model_costs.h"
#include "platform/posix/pulse.h"
#include "sim/life_cycle/terminal.h"
#include "unit/placement/assumed_costs.h"

#define WRAP(name, symbol, ...)                           \
  using name##_type = __VA_ARGS__;                        \
  name##_type real_##name asm("__real_" symbol##_SYMBOL); \
  name##_type wrapped_##name asm("__wrap_" symbol##_SYMBOL)

namespace myelin::sim {

WRAP(open_host, OPEN_HOST, decltype(PosixHost::open));
WRAP(clock, CLOCK, std::chrono::steady_clock::time_point());
WRAP(date, DATE, std::time_t(std::time_t*));
WRAP(wait, WAIT, int(pthread_cond_t*, pthread_mutex_t*, clockid_t, const timespec*));
WRAP(sleep, SLEEP, int(const timespec*, timespec*));
WRAP(entropy, ENTROPY, unsigned(std::random_device*));
WRAP(catch_interrupts, CATCH_INTERRUPTS, void());
WRAP(interrupted, INTERRUPTED, bool());
WRAP(start_pulse, START_PULSE, decltype(start_pulse));
WRAP(call_roll, CALL_ROLL, decltype(call_roll));
WRAP(model_costs, MODEL_COSTS, decltype(model_costs));
WRAP(check_record, CHECK_RECORD, RecordCheck(const Setup&, Session&, Nanos, const WorkMeter&));
WRAP(in_background, IN_BACKGROUND, decltype(in_background));
WRAP(disks_of, DISKS_OF, decltype(disks_of));
WRAP(remote_disks, REMOTE_DISKS, decltype(remote_disks));

namespace {

Nanos nanos_of(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

class OnThisThread final : public NodeDisk {
 public:
  explicit OnThisThread(std::shared_ptr<NodeDisk> disk) : disk_(std::move(disk)) {}

  archive::ForkAnswer call(RunId run, const archive::ForkRequest& request) override {
    return disk_->call(run, request);
  }
  std::launch launch() const override { return std::launch::deferred; }

 private:
  std::shared_ptr<NodeDisk> disk_;
};

NodeDisks on_this_thread(NodeDisks disks) {
  for (std::shared_ptr<NodeDisk>& disk : disks) disk = std::make_shared<OnThisThread>(disk);
  return disks;
}

}  // namespace

std::unique_ptr<PosixHost> wrapped_open_host(const HostOptions& options) {
  MYELIN_CHECK(Terminal::current() != nullptr);  // the simulation opens no socket
  return Terminal::current()->open(options);
}

std::chrono::steady_clock::time_point wrapped_clock() {
  if (Terminal::current() == nullptr) return real_clock();
  return std::chrono::steady_clock::time_point(std::chrono::nanoseconds(Terminal::current()->now()));
}

std::time_t wrapped_date(std::time_t* copy) {
  return Terminal::current() == nullptr || copy != nullptr ? real_date(copy) : 0;
}

int wrapped_wait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  if (Terminal::current() == nullptr) return real_wait(condition, mutex, clock, until);
  pthread_mutex_unlock(mutex);
  Terminal::current()->await_session(nanos_of(*until));
  return pthread_mutex_lock(mutex);
}

int wrapped_sleep(const timespec* time, timespec* left) {
  if (Terminal::current() == nullptr) return real_sleep(time, left);
  Terminal::current()->sleep(nanos_of(*time));
  return 0;
}

unsigned wrapped_entropy(std::random_device* device) {
  return Terminal::current() == nullptr ? real_entropy(device) : Terminal::current()->random();
}

// A real Ctrl-C is for the simulation.
void wrapped_catch_interrupts() {}

bool wrapped_interrupted() { return Terminal::current() != nullptr && Terminal::current()->interrupted(); }

// It would go by the real clock. A simulated command's hold on its nodes lapses, as a paused one's does.
std::jthread wrapped_start_pulse(Nanos gap, std::function<void()> beat) {
  return Terminal::current() == nullptr ? real_start_pulse(gap, std::move(beat)) : std::jthread();
}

// A survey and a trial would time this machine.
std::vector<Presence> wrapped_call_roll(const ClusterFile& cluster, bool /*with_survey*/) {
  return real_call_roll(cluster, false);
}

Costs wrapped_model_costs(const Model& model, float /*usual_speed*/) {
  Costs costs = assumed_costs(model);
  costs.activity.events.resize(model.projections.size());
  return costs;
}

RecordCheck wrapped_check_record(const Setup& setup, Session& session, Nanos reading_time,
                                 const WorkMeter& meter) {
  RecordCheck check = real_check_record(setup, session, reading_time, meter);
  if (Terminal::current() != nullptr) Terminal::current()->checked_entries = check.progress.entries;
  return check;
}

std::future<void> wrapped_in_background(std::function<void()> work) {
  std::future<void> done = real_in_background(std::move(work));
  done.wait();
  return done;
}

NodeDisks wrapped_disks_of(const RunFolder& run) { return on_this_thread(real_disks_of(run)); }

NodeDisks wrapped_remote_disks(const std::vector<Address>& nodes, const Bytes& key) {
  return on_this_thread(real_remote_disks(nodes, key));
}

}  // namespace myelin::sim
