// Mistakes and passing faults, none of which counts as the loss of a disk.
#include <fmt/ranges.h>

#include <fstream>

#include "base/members.h"
#include "client/cluster/cluster_file.h"
#include "client/connection.h"
#include "control/founding/generation_files.h"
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
  const auto use_any_file = [&] {
    std::vector<NodeId> machines = random().pick(files_);
    while (machines.size() > kMembers && random().chance(0.4))
      std::erase(machines, NodeId(random().pick(machines)));
    if (random().chance(0.5)) shuffle_power();
    use_file(machines);
  };
  do_one_of({{10, use_any_file},
             {20, [&] { leave_out_those_that_know_most(); }},
             {15, [&] { set_back_beside_an_added_member(); }},
             {10, [&] { bring_former_machine_back(); }},
             {20, [&] { fail_reads(); }},
             {25, crash}});
}

// An earlier version of the cluster file, or a part of one.
void RunLife::use_file(const std::vector<NodeId>& machines) {
  note("an old cluster file", fmt::format("{}", fmt::join(machines, " ")));
  std::ofstream(home_ / "cluster.toml") << cluster_file_text(site_.specs_of(machines), "key");
  const Path folder = any_folder();
  do_one_of({{25, [&] { read(folder, given_, false, {.kill = 15 * kSecond}); }},
             {25, [&] { resume(folder, any_interruption()); }},
             {50, [&] { stop(folder, any_interruption()); }}});
  write_cluster_file();
}

// Its command is killed. Gives the members, or none if the run does not go on.
std::vector<NodeId> RunLife::set_going(Tick ticks) {
  end_ += ticks;
  resume(folders_.front(),
         {.kill = (site_.off.empty() ? 1 : 15) * kSecond});  // it waits a while for silent nodes
  std::vector<NodeId> members;
  const auto look = [&] {
    connect(folders_.front())
        .wait_until(
            [&](const ClusterView& view) {
              if (view.leader() == kNoNode || view.progress().phase != Phase::kRunning) return false;
              for (const NodeId member : view.members())
                members.push_back(Site::machine_named(view.specs()[member].name));
              return true;
            },
            kSecond);
  };
  terminal_.run(look, {.kill = 10 * kSecond});
  return members;
}

// Clients get ticks that it has missed, and then the power is cut.
void RunLife::halt_without(NodeId member) {
  turn_off(member);
  world_.run_for(random().spread(100, 1500) * kMillisecond);
  read(folders_.front(), given_, false, {.kill = 3 * kSecond});
  for (const NodeId machine : site_.listed()) turn_off(machine);
}

void RunLife::leave_out_those_that_know_most() {
  turn_all_on();
  std::vector<NodeId> members = set_going(3000);
  if (members.empty()) return;
  const NodeId stale = random().pick(members);
  halt_without(stale);
  std::erase(members, stale);
  while (site_.listed().size() < kMembers + members.size() && add_without_restarts()) {
  }
  std::vector<NodeId> file = site_.listed();
  for (const NodeId machine : members) std::erase(file, machine);
  for (const NodeId machine : site_.listed()) {
    if (std::ranges::count(file, machine) > 0 || random().chance(0.3)) turn_on(machine);
  }
  note("the file lacks two members");
  if (file.size() >= kMembers) use_file(file);
}

// The other two know it only from `cluster up`, and one of them has an old disk.
void RunLife::set_back_beside_an_added_member() {
  turn_all_on();
  std::vector<NodeId> members = set_going(5000);
  if (members.empty()) return;
  const NodeId added = random().pick(members);
  std::erase(members, added);
  for (const NodeId machine : members) {
    std::erase(site_.own_files[machine] = site_.listed(), added);
    site_.start(machine);
    cluster_up();
  }
  world_.run_for(kSecond);
  if (!verify(folders_.front(), {.kill = 30 * kSecond}).done()) return;
  any_loss_ = true;
  back_up(victim_ = members[0]);
  halt_without(members[1]);
  note("loss: an old image beside an added member", Site::name_of(victim_));
  renew(victim_, backups_.at(victim_));
  for (const NodeId machine : members) turn_on(machine);
  world_.run_for(3 * kSecond);
  stop(any_folder(), {.kill = 40 * kSecond});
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

// Taking a member of a halted run out of the file does not give it up. No other machine may be waited for.
void RunLife::settle_missed_member() {
  if (std::ranges::count(retired_, victim_) == 0) return;
  const std::string name = Site::name_of(victim_);
  const std::string doubt = "all three members of the input log, and there is no answer from " + name + ";";
  if (read(folders_.front(), given_, false, {.kill = 120 * kSecond}).complaint.find(doubt) ==
      std::string::npos)
    return;
  const auto is_halted_with_it = [&](NodeId machine) {
    Disk disk = world_[machine].files().durable();
    const ReplicaState log = read_replica(disk, run_);
    return log.has_log() && !log.over_at_end && std::ranges::count(log.members, name) > 0;
  };
  require(std::ranges::any_of(site_.listed(), is_halted_with_it), "readers wait for {} needlessly", name);
  const Exit exit = stop(folders_.front(), {.kill = 120 * kSecond}, {name});
  require(exit.done(), "`stop --without {}` fails: {}", name, exit.complaint);
}

// `cluster up` retires no member of a halted run until the operator has given it up.
void RunLife::settle_retirements() {
  world_.run_for(kSecond);
  if (std::ranges::count(retired_, victim_) > 0)
    stop(folders_.front(), {.kill = 120 * kSecond}, {Site::name_of(victim_)});
  cluster_up();
}

// Those that answer may know only of the run's last end.
void RunLife::delete_in_progress() {
  const Path& folder = folders_.front();
  const Path old_folder = any_folder();
  std::vector<NodeId> stale = by_log_size();
  stale.erase(stale.begin(), stale.begin() + kMembers);
  for (const NodeId machine : stale) turn_off(machine);
  if (set_going(100'000).empty()) return;
  for (const NodeId machine : site_.listed()) {
    turn_off(machine);
    if (random().chance(std::ranges::count(stale, machine) > 0 ? 0.9 : 0.2)) turn_on(machine);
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
