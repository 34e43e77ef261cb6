#include "sim/life_cycle/run_life.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

#include "client/cluster/key_file.h"
#include "control/founding/generation_files.h"
#include "sim/cluster/violation.h"
#include "sim/cluster/zones.h"

namespace myelin::sim {
namespace {

namespace fs = std::filesystem;

const Terminal::Interruptions kUndisturbed{.kill = 120 * kSecond};

constexpr const char* kSensor =
    R"(sensor = [{name = "eye", to = "a", channels = 1, gain = 5, deadline = 10, delay = 30}])";
constexpr const char* kModules = R"(
projection = [{from = "a", to = "b", connect = {fixed_outdegree = 2}, weight = 2.0, delay = 20}]
[[module]]
name = "a"
population = [{name = "p", size = 4, cell = "IF_curr_exp", params = {i_offset = 0.8}}]
[[module]]
name = "b"
population = [{name = "p", size = 4, cell = "IF_curr_exp"}]
)";

Scenario empty_cluster(std::uint64_t seed) {
  Random random(~seed);
  Setup setup;
  setup.nodes.resize(random.one_of({3, 4, 4, 5, 5, 6}));
  return {.setup = std::make_shared<const Setup>(std::move(setup)),
          .wires = {.delay = random.spread(20, 1000) * kMicrosecond, .jitter = 100 * kMicrosecond},
          .speed = {.sync = random.spread(200, 3000) * kMicrosecond}};
}

}  // namespace

// A fork's setup has its parent's path, whose length must not change what a seed does.
RunLife::RunLife(std::uint64_t seed, Tally& tally)
    : tally_(tally),
      has_zones_(has_zones(seed)),
      has_slips_(seed / 1'000'000 == 51),
      replaces_machines_(seed / 1'000'000 == 50 || has_slips_),
      site_(seed, empty_cluster(seed)),
      home_(fs::temp_directory_path() / fmt::format("myelin-sim-{:010}-{}", getpid(), seed)) {
  fs::create_directories(home_);
}

RunLife::~RunLife() {
  follower_machine_.kill();
  std::error_code ignored;
  fs::remove_all(home_, ignored);
}

void RunLife::note(const std::string& event, const std::string& detail) {
  ++tally_.counts[event];
  spdlog::info("** {} ms: {} {}", world_.now() / kMillisecond, event, detail);
  if (spdlog::should_log(spdlog::level::debug)) print_changed_logs();
}

void RunLife::print_changed_logs() {
  for (const NodeId machine : site_.listed()) {
    Disk disk = world_[machine].files().durable();
    const ReplicaState log = read_replica(disk, run_);
    const std::string line = fmt::format(
        "kind {}, generation {:x} of {:x}, position {}, epoch from {}, commit {}, known {}, readable {}, "
        "members {}",
        static_cast<int>(log.log), log.generation, log.founded, log.position, log.epoch_start, log.commit,
        log.entries, log.readable, log.members);
    if (std::exchange(printed_logs_[machine], line) != line)
      spdlog::debug("the log of {}: {}", Site::name_of(machine), line);
  }
}

void RunLife::live() {
  begin();
  if (replaces_machines_ && !has_slips_ && !has_zones_ && random().chance(0.3)) replace_all_undisturbed();
  for (auto steps = random().between(4, has_slips_ ? 6 : 20); steps > 0; --steps) {
    tend_follower();
    if (has_zones_ && random().chance(0.3)) random().chance(0.5) ? turn_zone_off() : lose_zone();
    if (replaces_machines_ && random().chance(0.25)) replace_machines();
    if (has_slips_) slip();
    take_step();
    if (has_slips_) check_nothing_set_aside();
  }
  finish();
  if (has_slips_ && random().chance(0.5)) delete_in_progress();
}

void RunLife::kill_once_begun() {
  if (RunFolder::holds_run(folders_.front()))
    return terminal_.kill_within(random().spread(300, 2000) * kMillisecond);
  world_.after(10 * kMillisecond, [this] { kill_once_begun(); });
}

void RunLife::begin() {
  write_new_key(home_ / "key");
  write_cluster_file();
  std::ofstream(home_ / "model.toml") << (random().chance(0.5) ? kSensor : "") << kModules;
  for (NodeId machine = 0; machine < Site::kMachines; ++machine)
    backups_.emplace(machine, world_[machine].files());
  const Path& folder = folders_.emplace_back(home_ / "run");
  end_ = (random().chance(0.1) ? kChunkTicks : 0) + random().between(300, 2000);
  kill_once_begun();
  const Exit exit =
      terminal_.run({"run", home_ / "model.toml", "--cluster", home_ / "cluster.toml", "--out", folder,
                     "--ticks", std::to_string(end_), "--copies", std::to_string(random().between(1, 2))},
                    kUndisturbed);
  require(exit.done() || exit.status == Exit::Status::kKilled, "`run` fails: {}", exit.complaint);
  report("run", folder, exit);
  run_ = RunFolder::open(folder).setup()->id;
}

// Now, or in the middle of the next command.
void RunLife::tend_follower() {
  std::optional<RunFolder> folder;
  const Path path = any_folder();
  if (random().chance(0.3) || !terminal_.run([&] { folder = RunFolder::open(path); }, kUndisturbed).done())
    return;
  const Nanos delay = random().chance(0.3) ? 0 : random().spread(50, 6000) * kMillisecond;
  world_.after(delay, [this, folder = *folder] {
    if (follower_ == nullptr || follower_->done() || random().chance(0.2)) start_follower(folder);
  });
}

// One that was there before a resume took hold may end where the run did before.
void RunLife::start_follower(const RunFolder& folder) {
  const auto ended = [this, resumes = resumes_, at_start = given_.saved()](Tick reached) {
    note("a follower ends", fmt::format("at tick {}", reached));
    const Tick owed = resumes == resumes_ && resumes % 2 == 0 ? given_.saved() : at_start;
    require(reached >= owed, "a follower ends with {} of {} saved ticks", reached, owed);
  };
  follower_machine_.kill();
  follower_ = &static_cast<Follower&>(Site::start_client(follower_machine_, *folder.setup(), [&](Host& host) {
    return std::make_unique<Follower>(host, folder, given_, ended);
  }));
}

void RunLife::take_step() {
  if (random().chance(0.25))
    world_.after(random().spread(1, 5000) * kMillisecond, [this] { shuffle_power(); });
  const auto copy_folder = [&] {
    folders_.push_back(new_path("copy"));
    note("copy of the folder", folders_.back().filename());
    fs::copy(folders_.front(), folders_.back(), fs::copy_options::recursive);
  };
  const auto make_good = [&] {
    turn_all_on();
    world_.run_for(random().spread(1, 20) * kSecond);
    verify(any_folder(), {.kill = 30 * kSecond});
  };
  const auto leave_one_behind = [&] {
    if (victim_ != kNoNode && random().chance(0.7)) make_good();
    const NodeId away = any_machine();
    if (victim_ == kNoNode && random().chance(0.5)) {
      give_up(away);
      resume(any_folder(), random().chance(0.5) ? any_interruption() : kUndisturbed);
      return;
    }
    // A resume needs every member to begin, so this one leaves while the run is going, if not before.
    world_.after(random().spread(1, 1500) * kMillisecond, [this, away] {
      if (calm_) return;
      turn_off(away);
      for (const NodeId machine : site_.listed()) {
        if (random().chance(0.5)) back_up(machine);
      }
    });
    resume(any_folder(), random().chance(0.5) ? any_interruption() : kUndisturbed);
  };
  const auto turn_to_the_stale = [&] {
    if (site_.off.empty() || random().chance(0.5)) leave_one_behind();
    swap_power();
    if (random().chance(0.3)) world_.run_for(random().spread(1, 20) * kSecond);
    for (auto commands = random().between(1, 3); commands > 0; --commands) give_command();
  };
  do_one_of({{11, [&] { shuffle_power(); }},
             {6, make_good},
             {8, [&] { lose_data(any_machine()); }},
             {8, [&] { edit_cluster(); }},
             {5, [&] { back_up(any_machine()); }},
             {4, copy_folder},
             {6, [&] { world_.run_for(random().spread(10, 20'000) * kMillisecond); }},
             {10, leave_one_behind},
             {12, turn_to_the_stale},
             {30, [&] { give_command(); }}});
}

void RunLife::give_command() {
  const Path folder = any_folder();
  do_one_of({{25, [&] { read(folder, given_, random().chance(0.3), {.kill = 15 * kSecond}); }},
             {30, [&] { resume(folder, any_interruption()); }},
             {22, [&] { stop(folder, any_interruption()); }},
             {15, [&] { verify(folder, {.kill = 30 * kSecond}); }},
             {4, [&] { gather(folder); }},
             {4, [&] { fork(folder); }}});
}

void RunLife::do_one_of(const std::vector<std::pair<int, std::function<void()>>>& percentages) {
  auto drawn = random().between(0, 99);
  std::ranges::find_if(percentages, [&](const auto& choice) {
    return (drawn -= choice.first) < 0;
  })->second();
}

// The repair may take a while.
void RunLife::insist(const char* what, const std::function<Exit()>& command) {
  const Nanos give_up = world_.now() + 90 * kSecond;
  for (Exit exit; !(exit = command()).done(); world_.run_for(3 * kSecond))
    require(world_.now() < give_up, "with all machines back, {} fails: {}", what, exit.complaint);
}

void RunLife::finish() {
  calm_ = true;
  written_off_ = false;
  turn_all_on();
  settle_missed_member();
  if (has_slips_) settle_retirements();
  stop_forks();
  const Path folder = any_folder();
  const auto read_all = [&] { return read(folder, given_, false, kUndisturbed); };
  insist("reading", read_all);
  const Exit resumed = resume(folder, kUndisturbed);
  require(resumed.done(), "with all machines back, `resume` fails: {}", resumed.complaint);
  const Exit exit = read_all();
  require(exit.done(), "the resumed run cannot be read: {}", exit.complaint);
  given_.check_receipts();
  insist("`verify`", [&] { return verify(folder, kUndisturbed); });
}

}  // namespace myelin::sim
