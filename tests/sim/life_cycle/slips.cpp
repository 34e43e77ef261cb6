// Mistakes and passing faults, none of which counts as the loss of a disk.
#include <fmt/ranges.h>

#include <fstream>

#include "client/cluster/cluster_file.h"
#include "client/connection.h"
#include "control/founding/giving_up.h"
#include "sim/cluster/violation.h"
#include "sim/life_cycle/run_life.h"

namespace myelin::sim {

void RunLife::slip() {
  const auto crash = [&] {
    for (auto machines = random().between(1, 3); machines > 0; --machines)
      crash_between_writes(any_machine());
    give_command();
  };
  do_one_of({{20, [&] { use_old_file(); }},
             {10, [&] { bring_former_machine_back(); }},
             {15, [&] { fail_reads(); }},
             {20, crash},
             {35, [] {}}});
}

// An earlier version, or a part of one.
void RunLife::use_old_file() {
  constexpr std::size_t kLeastNodes = 3;
  std::vector<NodeId> machines = random().pick(files_);
  while (machines.size() > kLeastNodes && random().chance(0.4))
    std::erase(machines, NodeId(random().pick(machines)));
  note("an old cluster file", fmt::format("{}", fmt::join(machines, " ")));
  std::ofstream(home_ / "cluster.toml") << cluster_file_text(site_.specs_of(machines), "key");
  if (random().chance(0.5)) shuffle_power();
  const Path folder = any_folder();
  do_one_of({{30, [&] { read(folder, given_, false, {.kill = 15 * kSecond}); }},
             {30, [&] { resume(folder, any_interruption()); }},
             {40, [&] { stop(folder, any_interruption()); }}});
  write_cluster_file();
}

// With its disk and the file that it had.
void RunLife::bring_former_machine_back() {
  if (removed_.empty()) return;
  const NodeId machine = random().pick(removed_);
  if (!site_.own_files.contains(machine)) return;
  note("a former machine is back", Site::name_of(machine));
  site_.start(machine);
  world_.after(random().spread(1, 30) * kSecond, [this, machine] { world_[machine].lose_power(); });
}

// On any number of machines at once, which may restart meanwhile.
void RunLife::fail_reads() {
  const double share = random().one_of({0.1, 0.4, 1.0});
  for (const NodeId machine : site_.listed()) {
    if (random().chance(0.5)) continue;
    note("reads fail", Site::name_of(machine));
    Disk& disk = world_[machine].files();
    for (const auto& [path, size] : disk.sizes()) {
      if (random().chance(share)) disk.unreadable.insert(path);
    }
    if (random().chance(0.5)) site_.start(machine);
  }
  if (random().chance(0.7)) give_command();
  world_.run_for(random().spread(10, 10'000) * kMillisecond);
  for (const NodeId machine : site_.listed()) world_[machine].files().unreadable.clear();
}

void RunLife::crash_between_writes(NodeId machine) {
  if (!world_[machine].running()) return;
  world_[machine].strike_mid_write(random().spread(1, 60) - 1, [this, machine] {
    note("a crash between two writes");
    turn_off(machine);
    world_.after(random().spread(1, 3000) * kMillisecond, [this, machine] { turn_on(machine); });
  });
}

// Those that answer may know only of the run's last end.
void RunLife::delete_in_progress() {
  const Path& folder = folders_.front();
  const Path old_folder = any_folder();
  end_ += 100'000;
  resume(folder, {.kill = 3 * kSecond});
  bool goes_on = false;
  terminal_.run([&] { goes_on = !connect(folder).progress().over(); }, {.kill = 10 * kSecond});
  if (!goes_on) return;
  for (const NodeId machine : site_.listed()) {
    turn_off(machine);
    if (random().chance(0.5)) turn_on(machine);
  }
  bring_former_machine_back();
  world_.run_for(random().spread(1, 5000) * kMillisecond);
  const Exit exit =
      report("delete", old_folder, terminal_.run({"delete", old_folder, "--yes"}, {.kill = 60 * kSecond}));
  require(!exit.done(), "`delete` erases a run that has not ended");
  turn_all_on();
  insist("`stop`", [&] { return stop(folder, {.kill = 120 * kSecond}); });
  insist("reading", [&] { return read(folder, given_, false, {.kill = 120 * kSecond}); });
}

// Only a lost disk, or the operator's word, may make a node leave the history that it has.
void RunLife::check_nothing_set_aside() {
  if (any_loss_) return;
  for (const NodeId machine : site_.listed()) {
    for (const auto& [path, size] : world_[machine].files().sizes())
      require(path.find(kGivenUpInfix) == std::string::npos, "{} has set {} aside unasked",
              Site::name_of(machine), path);
  }
}

}  // namespace myelin::sim
