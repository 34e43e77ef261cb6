// What happens to the machines. Any number may be away, but only one's data is lost at a time.
#include <fstream>

#include "client/cluster/cluster_file.h"
#include "sim/life_cycle/run_life.h"
#include "store/layout.h"

namespace myelin::sim {

void RunLife::write_cluster_file() {
  std::ofstream(home_ / "cluster.toml") << cluster_file_text(site_.specs(), "key");
  files_.push_back(site_.listed());
}

// So those with a seat in the input log come first, as a rule.
std::vector<NodeId> RunLife::by_log_size() {
  std::vector<NodeId> machines = site_.listed();
  const auto log_size = [&](NodeId machine) {
    return world_[machine].files().size_of_folder(layout::input_log(run_));
  };
  std::ranges::stable_sort(machines, std::greater(), log_size);
  return machines;
}

NodeId RunLife::any_machine() {
  std::vector<NodeId> machines = by_log_size();
  if (random().chance(0.7)) machines.resize(3);
  return random().pick(machines);
}

void RunLife::turn_off(NodeId machine) {
  if (!site_.off.insert(machine).second) return;
  note("off", Site::name_of(machine));
  random().chance(0.7) ? world_[machine].lose_power() : world_[machine].kill();
}

void RunLife::turn_on(NodeId machine) {
  if (site_.off.erase(machine) == 0) return;
  note("on", Site::name_of(machine));
  site_.start(machine);
}

void RunLife::turn_all_on() {
  for (const NodeId machine : site_.listed()) turn_on(machine);
}

void RunLife::shuffle_power() {
  if (calm_) return;
  const double share = random().unit();
  if (share < 0.3) return turn_off(any_machine());
  if (share < 0.45) return turn_on(any_machine());
  if (share < 0.65) return turn_all_on();
  // A blackout, after which one or two stay away. Those that were away before are stale.
  const std::set<NodeId> away{any_machine(), share < 0.9 ? kNoNode : any_machine()};
  for (const NodeId machine : site_.listed()) turn_off(machine);
  for (const NodeId machine : site_.listed()) {
    if (!away.contains(machine)) turn_on(machine);
  }
}

// Those that were away come back to a blackout. Of the two that know most, one stays away, and the other may
// have lost its data.
void RunLife::swap_power() {
  std::vector<NodeId> knowing = by_log_size();
  std::erase_if(knowing, [&](NodeId machine) { return site_.off.contains(machine); });
  for (const NodeId machine : site_.listed()) turn_off(machine);
  knowing.resize(std::min<std::size_t>(knowing.size(), 3));
  if (!knowing.empty()) std::swap(knowing.front(), random().pick(knowing));
  if (knowing.size() > 2 && random().chance(0.7)) knowing.erase(knowing.begin() + random().between(1, 2));
  if (!knowing.empty() && random().chance(0.7)) {
    lose_data(knowing.front());
    knowing.erase(knowing.begin());
  }
  for (const NodeId machine : site_.listed()) {
    if (std::ranges::count(knowing, machine) == 0 && !(written_off_ && machine == victim_)) turn_on(machine);
  }
}

void RunLife::add_machine() {
  note("a machine is added");
  site_.add_machine();
}

void RunLife::edit_cluster() {
  if (victim_ != kNoNode && std::ranges::count(retired_, victim_) == 0 && random().chance(0.3))
    return retire(victim_);
  if (retired_.empty() || random().chance(0.3)) {
    add_machine();
  } else {
    const NodeId machine = random().pick(retired_);
    note("a machine is listed again", Site::name_of(machine));
    std::erase(retired_, machine);
    site_.list(machine);
  }
  write_cluster_file();
}

void RunLife::retire(NodeId machine) {
  if (site_.listed().size() == 3) add_machine();
  note("loss: retired", Site::name_of(machine));
  site_.off.erase(machine);
  site_.retire(machine);
  retired_.push_back(machine);
  write_cluster_file();
}

void RunLife::renew(NodeId machine, Disk disk) {
  world_[machine].lose_power();
  world_[machine].files() = std::move(disk);
  site_.start(machine);
}

void RunLife::damage(Disk& disk) {
  const std::string log = layout::input_log(run_) + "/input.log";
  if (disk.size(log) > 0 && random().chance(0.7)) {
    if (random().chance(0.6))
      return disk.damage(log, random().chance(0.6)
                                  ? Disk::Damage::kFlipBit
                                  : random().one_of({Disk::Damage::kTruncate, Disk::Damage::kRemove}));
    Bytes file = disk.read(log);
    std::fill(file.end() - random().spread(1, std::ssize(file)), file.end(), 0);
    return disk.replace(log, file);
  }
  for (auto files = random().spread(1, 8); files > 0 && !disk.sizes().empty(); --files) {
    const auto sizes = disk.sizes();
    const std::string& path = random().pick(sizes).first;
    const bool cut = random().chance(0.3);
    disk.damage(path, cut ? Disk::Damage::kTruncate
                          : random().one_of({Disk::Damage::kFlipBit, Disk::Damage::kRemove}));
  }
}

void RunLife::back_up(NodeId machine) {
  note("backup", Site::name_of(machine));
  backups_.insert_or_assign(machine, world_[machine].files().durable());
}

// Nothing tells any of these from a current disk.
void RunLife::set_back(NodeId machine) {
  Disk old = backups_.at(machine);
  const std::string name = Site::name_of(machine);
  if (random().chance(0.5) || old.sizes().empty()) {
    note("loss: an old image", name);
    return renew(machine, std::move(old));
  }
  const auto old_files = old.sizes();
  const bool folder = random().chance(0.6);
  const std::string part =
      folder ? random().one_of({layout::run_folder(run_), layout::input_log(run_), layout::module_log(run_)})
             : random().pick(old_files).first;
  note(folder ? "loss: an old folder" : "loss: an old file", name + " " + part);
  world_[machine].lose_power();
  Disk disk = world_[machine].files();
  disk.set_back(part, old);
  renew(machine, disk.durable());
}

void RunLife::give_up(NodeId machine) {
  any_loss_ = true;
  note("loss: given up", Site::name_of(machine));
  turn_off(victim_ = machine);
  written_off_ = true;
}

// Or once more that of the last one, if that has not been made good.
void RunLife::lose_data(NodeId machine) {
  any_loss_ = true;
  if (victim_ == kNoNode) victim_ = machine;
  if (std::ranges::count(retired_, victim_) > 0) return;
  const std::string name = Site::name_of(victim_);
  const double share = random().unit();
  if (share < 0.15) {
    note("loss: an empty disk", name);
    // The folder was only moved aside, and may be moved back later.
    if (random().chance(0.5)) back_up(victim_);
    renew(victim_, Disk(world_));
  } else if (share < 0.5) {
    set_back(victim_);
  } else if (share < 0.7) {
    note("loss: damage", name);
    const bool restarts = random().chance(0.7);
    if (restarts) world_[victim_].lose_power();
    damage(world_[victim_].files());
    if (restarts) site_.start(victim_);
  } else if (share < 0.85) {
    retire(victim_);
  } else {
    give_up(victim_);
  }
}

}  // namespace myelin::sim
