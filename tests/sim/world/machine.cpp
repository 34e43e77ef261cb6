#include "sim/world/machine.h"

#include <utility>

#include "base/errors.h"
#include "sim/world/network.h"

namespace myelin::sim {
namespace {

constexpr Nanos kLongestSleep = 3600 * kSecond;

}  // namespace

Machine::Machine(Timeline& timeline, Network& network, std::uint32_t id)
    : timeline_(timeline), network_(network), id_(id), clock_(timeline), disk_(timeline) {}

Machine::~Machine() {
  running_ = false;
  switch_to(nullptr);
  actor_.reset();
  ticks_.end_process();
}

void Machine::start(const std::function<std::unique_ptr<Actor>(Host&)>& make) {
  MYELIN_CHECK(!running_);
  running_ = powered_ = true;
  started_ = timeline_.now();
  ++life_;
  cpu_ = 0;
  times_ = {};
  stolen_until_ = started_;
  link_ = {};
  switch_to(this);
  actor_ = make(*this);
  switch_to(nullptr);
  wake();
}

void Machine::end_process() {
  running_ = paused_ = false;
  ++life_;
  for (auto& lane : lanes_) {
    if (!lane.empty() && lane.front().work) {
      disk_.interrupt_after(static_cast<int>(timeline_.random().spread(1, 8)) - 1);
      run_disk_job(lane.front());
    }
    lane.clear();
  }
  call_off_strike();
  next_turn_ = kNever;
  inbox_.clear();
  frozen_.clear();
  actor_.reset();
  ticks_.end_process();
}

void Machine::kill() {
  if (!running_) return;
  end_process();
  network_.close_all(*this, true);
}

void Machine::lose_power() {
  if (running_) end_process();
  network_.close_all(*this, false);
  powered_ = false;
  disk_.lose_power();
  clock_.reboot();
}

void Machine::resume() {
  paused_ = false;
  for (auto& step : std::exchange(frozen_, {})) later(0, std::move(step));
  wake();
}

void Machine::strike_mid_write(int changes, std::function<void()> fault, std::string folder) {
  disk_.interrupt_after(changes, std::move(folder));
  strike_ = std::move(fault);
}

void Machine::call_off_strike() { strike_mid_write(-1, nullptr); }

void Machine::switch_to(Machine* machine, bool own_thread) {
  current_ = machine;
  if (on_switch) on_switch(machine, own_thread);
}

Nanos Machine::vary(Nanos mean) {
  const Nanos time = timeline_.random().between(mean / 2, mean * 3 / 2) * speed.slowdown;
  return static_cast<Nanos>(static_cast<double>(time) / (1 - speed.stolen));
}

void Machine::count_awake(Nanos time) {
  times_.awake += time;
  times_.ran += static_cast<Nanos>(static_cast<double>(time) * (1 - speed.stolen));
}

MachineTimes Machine::machine_times() {
  const Nanos passed = timeline_.now() - std::exchange(stolen_until_, timeline_.now());
  times_.at = now();
  times_.cores = speed.compute_threads;
  times_.stolen += static_cast<Nanos>(static_cast<double>(passed * times_.cores) * speed.stolen);
  return times_;
}

Nanos Machine::sync_time() {
  return vary(timeline_.random().chance(speed.long_sync_chance) ? speed.long_sync : speed.sync);
}

void Machine::later(Nanos delay, std::function<void()> step) {
  timeline_.after(delay, [this, life = life_, step = std::move(step)]() mutable {
    if (life != life_) return;
    if (paused_) return frozen_.push_back(std::move(step));
    switch_to(this);
    step();
    switch_to(nullptr);
  });
}

void Machine::take(Input input) {
  if (!running_) return;
  inbox_.push_back(std::move(input));
  turn_at(timeline_.now());
}

void Machine::take_datagram(Input input) {
  if (is_client(input.over->ends[1].peer)) {
    input.arrived = timeline_.now();
    return take(std::move(input));
  }
  ticks_.take([this, input = std::move(input)]() mutable {
    read(input, [&] {
      if (ticks_.actor() != nullptr && ticks_.actor()->receive(input.peer, input.message)) return;
      input.over->end_at(*this).unread += input.message.size();
      take(std::move(input));
    });
  });
}

void Machine::wake() {
  turn_at(timeline_.now());
  ticks_.wake_receiver();
}

void Machine::turn_at(Nanos time) {
  time = std::max(time, busy_until_);
  if (!running_ || time >= next_turn_) return;
  next_turn_ = time;
  timeline_.at(time, [this] {
    if (next_turn_ != timeline_.now()) return;
    next_turn_ = kNever;
    if (!paused_) turn();
  });
}

Nanos Machine::spend_turn(std::size_t inputs) {
  const Nanos cost = vary(speed.turn + speed.message * static_cast<Nanos>(inputs)) + 1;
  cpu_ += cost;
  return timeline_.now() + cost;
}

Nanos Machine::true_time_of(Nanos wake) {
  return clock_.when(std::clamp(wake, now(), now() + kLongestSleep));
}

void Machine::turn() {
  busy_until_ = spend_turn(inbox_.size());
  switch_to(this, true);
  for (Input& input : std::exchange(inbox_, {})) handle(input);
  const Nanos next = actor_->poll();
  switch_to(nullptr);
  turn_at(true_time_of(next));
}

void Machine::handle(Input& input) {
  if (input.done) return input.done();
  if (!input.over) return actor_->disconnected(input.peer);
  unread_for_ = timeline_.now() - input.arrived.value_or(timeline_.now());
  read(input, [&] { actor_->receive(input.peer, input.message); });
  unread_for_ = 0;
}

void Machine::read(Input& input, const std::function<void()>& receive) {
  if (!network_.read(*input.over, *this, input.message.size())) return;
  try {
    receive();
  } catch (const DecodeError& error) {
    network_.refuse(*input.over, *this, error);
  }
}

void Machine::send(Peer to, Channel channel, Bytes message) {
  if (running_) network_.send(*this, to, channel, std::move(message));
}

void Machine::send_ahead(NodeId to, ByteView message) {
  if (running_) network_.send_ahead(*this, to, message);
}

std::size_t Machine::backlog(Peer to, Channel channel) { return network_.backlog(*this, to, channel); }

void Machine::impair_links(const LinkConditions& conditions) { link_ = conditions; }

void Machine::compute(std::int64_t /*rank*/, std::function<void(Parallel&)> work,
                      std::function<void()> done) {
  ticks_.run_job(std::move(work), [this, done = std::move(done)] { take({.done = done ? done : [] {}}); });
}

Nanos Machine::spend_step(std::size_t parts) {
  return timeline_.now() + ticks_.spend(vary(speed.step) / static_cast<Nanos>(parts));
}

void Machine::disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) {
  if (!running_) return;
  auto& jobs = lanes_.at(static_cast<std::size_t>(lane));
  jobs.push_back({std::move(work), done ? std::move(done) : [] {}});
  if (jobs.size() == 1) start_disk(jobs);
}

// The job runs at one instant, unless a strike on either disk ends the process in the middle of it.
void Machine::disk_elsewhere(std::function<void(Files&, const OpenFolder&)> work,
                             std::function<void()> done) {
  if (!running_) return;
  const bool hangs = share && share->hangs;
  later(hangs ? 100 * kMillisecond : 4 * sync_time(), [this, work = std::move(work), done = std::move(done)] {
    if (share && share->hangs) return disk_elsewhere(work, done);
    try {
      work(disk_, [&](const std::string& path) {
        if (!share || share->away) throw DiskError(path + ": No such file or directory");
        return std::shared_ptr<Files>(share, &share->disk);
      });
    } catch (const Disk::Interrupted&) {
      switch_to(nullptr);
      if (disk_.interrupted()) return std::exchange(strike_, nullptr)();
      share->disk.interrupt_after(-1);
      return share->strike(*this);
    }
    later(sync_time(), [this, done] { take({.done = done}); });
  });
}

bool Machine::run_disk_job(DiskJob& job) {
  try {
    std::exchange(job.work, nullptr)(disk_);
    return true;
  } catch (const Disk::Interrupted&) {
    return false;
  }
}

// A job runs at one instant, somewhere within the time of its first sync. A crash before that instant runs
// a part of it, and one after it finds the work done but not yet reported.
void Machine::start_disk(std::deque<DiskJob>& lane) {
  const Nanos first_sync = sync_time();
  const Nanos before = timeline_.random().between(0, first_sync);
  later(before, [this, &lane, rest = first_sync - before] {
    const std::uint64_t syncs = disk_.syncs();
    if (!run_disk_job(lane.front())) {
      switch_to(nullptr);
      std::exchange(strike_, nullptr)();
      MYELIN_CHECK(!running_);
      return;
    }
    Nanos left = 0;
    for (auto sync = syncs; sync < disk_.syncs(); ++sync) left += sync == syncs ? rest : sync_time();
    later(left, [this, &lane] {
      take({.done = std::move(lane.front().done)});
      lane.pop_front();
      if (!lane.empty()) start_disk(lane);
    });
  });
}

}  // namespace myelin::sim
