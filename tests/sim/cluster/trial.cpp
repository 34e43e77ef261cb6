#include "sim/cluster/trial.h"

#include <numeric>

#include "consensus/log_file.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/violation.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin::sim {
namespace {

// Once everything is healed. The first covers an operator who has to vouch for the disks.
constexpr Nanos kLongestStall = 10 * kSecond;
constexpr Nanos kLongestRepair = 30 * kSecond;

}  // namespace

Trial::Trial(std::uint64_t seed, Mode mode, Scenario scenario, Plant plant, Tally& tally)
    : mode_(mode),
      scenario_(std::move(scenario)),
      cluster_(seed, scenario_, plant, tally),
      operator_(add_user<Operator>()) {}

Trial::~Trial() {
  for (const auto& user : users_) user->machine().kill();
}

void Trial::run() {
  cluster_.start_all();
  add_users();
  if (mode_ == Mode::kStorm) weather_storms();
  if (mode_ == Mode::kFailover) measure_failovers(1);
  if (mode_ == Mode::kSeries) measure_failovers(30);
  if (mode_ == Mode::kNoise) endure_noise();
  if (mode_ == Mode::kDrift) follow_drift();
  if (mode_ == Mode::kLate) fall_behind();
  if (mode_ == Mode::kBurst) catch_up_after_burst();
  if (mode_ == Mode::kWeather) ride_out_weather();
  if (mode_ == Mode::kLostPair) lose_a_pair();
  if (mode_ == Mode::kRuin) ruin_every_copy();
  if (mode_ == Mode::kDiverge) diverge();
  cluster_.tally().counts["ticks saved"] += cluster_.history().saved() - cluster_.setup().options.first_tick;
}

std::vector<StreamId> Trial::all_streams() const {
  std::vector<StreamId> streams(cluster_.setup().model.part_count());
  std::iota(streams.begin(), streams.end(), 0);
  streams.push_back(kLogStream);
  return streams;
}

void Trial::add_users() {
  Random& random = cluster_.random();
  const Model& model = cluster_.setup().model;
  for (auto readers = random.between(1, 2); readers > 0; --readers) {
    std::vector<StreamId> streams = all_streams();
    std::erase_if(streams, [&](StreamId) { return random.chance(0.4); });
    add_user<Reader>(streams);
  }
  for (std::uint32_t sensor = 0; sensor < model.sensors.size(); ++sensor) {
    const RunOptions& options = cluster_.setup().options;
    if (model.sensors[sensor].takes_interventions()) {
      add_user<Intervener>(sensor);
      // Only there does somebody have to say that a tick has no more.
      if (options.lockstep || options.sensor_modes[sensor] == SensorMode::kLive) continue;
    }
    add_user<Sender>(sensor, !is_timed(mode_) && random.chance(0.7)).straggles =
        mode_ == Mode::kLate && sensor == 1;
  }
  for (std::uint32_t actuator = 0; actuator < model.actuators.size(); ++actuator) {
    add_user<Motor>(actuator);
  }
}

bool Trial::finished() const {
  return cluster_.progress().phase == Phase::kFinished && cluster_.progress().saved >= operator_.wanted;
}

// However slow the scenario, the saved mark must keep moving.
void Trial::await_ticks(Tick saved) {
  const auto reached = [&] {
    return cluster_.progress().saved >= saved || cluster_.progress().phase == Phase::kFailed;
  };
  while (!reached()) {
    const Tick before = cluster_.progress().saved;
    cluster_.await("a saved tick", kLongestStall,
                   [&] { return reached() || cluster_.progress().saved > before; });
  }
}

void Trial::await_redundancy() {
  // The leader may still go by a report from before a disk was lost.
  cluster_.await("every node to rejoin", kLongestRepair, [&] { return cluster_.all_heard(); });
  operator_.doubt();
  cluster_.await("two copies of everything", kLongestRepair, [&] { return operator_.sees_redundancy(); });
  const NodeId degraded = std::exchange(cluster_.degraded, kNoNode);
  Audit audit(cluster_);
  audit.check_saved(false);
  audit.check_archive();
  // With two machines left, the log cannot have three members again.
  if (cluster_.machines_left() < 3) cluster_.degraded = degraded;
}

void Trial::await_users() {
  for (const auto& user : users_)
    cluster_.await(user->name(), kLongestRepair, [&] { return user->satisfied(); });
}

void Trial::wait_for_next_storm() {
  Random& random = cluster_.random();
  const Tick saved = cluster_.progress().saved;
  const Tick checkpoint = round_up(saved + 1, kChunkTicks);
  if (checkpoint <= operator_.wanted && random.chance(0.5))
    return await_ticks(checkpoint - random.spread(1, 300));
  if (random.chance(0.15)) return world().run_for(random.between(0, 20 * kMillisecond));
  await_ticks(random.between(saved, std::min(operator_.wanted, saved + 2000)));
}

// Faults on two members before they have a log look like two lost disks. `myelin run` then gives up, with
// nothing computed, as it does if a founder cannot store the run.
void Trial::repeat_failed_launch() {
  if (world().run_until([&] { return cluster_.progress().clock != 0; }, kLongestStall)) return;
  const Setup& setup = cluster_.setup();
  if (setup.options.forked_at) {
    cluster_.note("fork failed to start, and was resumed");
    operator_.machine().kill();
    return operator_.start();
  }
  const consensus::LogFile log(layout::input_log(setup.id), setup.id);
  bool unstored = false;
  int blank = 0;
  for (const NodeId node : setup.plan.members) {
    Files& files = world()[node].files();
    const auto state = log.load(files).state;
    unstored |= read_current_run(files) != setup.id;
    blank += !state || state->standing == consensus::Standing::kBlank ? 1 : 0;
  }
  require((unstored && operator_.was_refused()) || blank >= 2,
          "no founder has refused the run and two have a log, but none leads");
  cluster_.note("launch failed, and was repeated");
  operator_.machine().kill();
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    world()[node].kill();
    world()[node].files() = Disk(world());
  }
  // The second launch is another run, so readers that got the first one's opening entry do not go on into it.
  if (InputLog& seen = cluster_.history().log(); seen.size() > 0) {
    require(seen.size() == 1, "a launch that failed has logged {} entries", seen.size());
    seen = InputLog(setup);
    std::erase_if(users_, [](const std::unique_ptr<User>& user) {
      const bool reads = dynamic_cast<Reader*>(user.get()) != nullptr;
      if (reads) user->machine().kill();
      return reads;
    });
    add_user<Reader>(all_streams());
  }
  world().run_for(kSecond);
  cluster_.start_all();
  operator_.launch_anew();
}

void Trial::weather_storms() {
  Random& random = cluster_.random();
  const double audit_share = 100.0 / static_cast<double>(operator_.wanted - cluster_.progress().saved);
  cluster_.on_saved = [&, audit_share] {
    if (random.chance(audit_share)) Audit(cluster_).check_saved(random.chance(0.1));
  };
  Nemesis nemesis(cluster_, operator_, users_);
  const double loss_chance = cluster_.setup().options.forked_at ? 1 : random.one_of({0.0, 0.5, 1.0});
  for (auto storms = random.spread(1, 8); storms > 0 && !finished(); --storms) {
    wait_for_next_storm();
    nemesis.storm(random.spread(50, 2500) * kMillisecond,
                  cluster_.machines_left() >= 3 && random.chance(loss_chance));
    Audit(cluster_).check_saved(false);
    nemesis.heal();
    repeat_failed_launch();
    if (cluster_.degraded != kNoNode) await_redundancy();
    if (scenario_.has_zones && random.chance(0.4)) lose_zone();
    if (finished() && random.chance(0.3)) {
      cluster_.note("run extended");
      operator_.wanted += random.spread(1, 1000);
    }
  }
  finish();
}

void Trial::stop_and_finish() {
  operator_.wanted = 0;
  operator_.interrupt();
  cluster_.await("the stop", kSecond, [&] { return finished(); });
  operator_.wanted = cluster_.progress().saved;
  finish();
}

void Trial::finish() {
  await_ticks(operator_.wanted);
  cluster_.await("the end", kLongestStall, [&] { return finished(); });
  await_redundancy();
  await_spread();
  cluster_.await("every node to settle", kLongestRepair,
                 [&] { return cluster_.all_settled() && finished(); });
  add_user<Reader>(all_streams());
  await_users();
  require(cluster_.progress().saved == operator_.wanted, "the run saved {} ticks, not {}",
          cluster_.progress().saved, operator_.wanted);

  Audit(cluster_).check_saved(true);
  History& history = cluster_.history();
  require(history.saved() <= operator_.wanted, "the run ends before {} ticks that were saved",
          history.saved());
  history.check_against_oracle();
  history.check_sensors();
  history.check_totals(cluster_.progress().totals);

  for (Nanos waited = 0; waited < kLongestRepair && Audit(cluster_).awaits_pages(); waited += kSecond) {
    cluster_.world().run_for(kSecond);
    cluster_.await("every node to settle", kLongestRepair, [&] { return cluster_.all_settled(); });
  }
  Audit(cluster_).check_pruned();
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    require(world().run_until([&] { return !world()[node].has_temporary_files(); }, kLongestRepair),
            "n{} keeps a temporary file", node);
  }
}

}  // namespace myelin::sim
