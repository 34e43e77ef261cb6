// Machines that are added and drained while no node restarts.
#include "client/connection.h"
#include "launch/added_nodes.h"
#include "launch/drain.h"
#include "launch/unlisted_nodes.h"
#include "sim/cluster/violation.h"
#include "sim/life_cycle/run_life.h"

namespace myelin::sim {

bool RunLife::add_without_restarts() {
  note("a machine is added without restarts");
  const std::vector<NodeId> before = site_.listed();
  for (const NodeId machine : before) {
    if (has_slips_ && random().chance(0.8)) site_.own_files.try_emplace(machine, before);
  }
  site_.add_without_restarts();
  return site_.listed() != before;
}

void RunLife::cluster_up() {
  write_cluster_file();
  const auto command = [&] {
    const ClusterFile cluster = read_cluster_file(home_ / "cluster.toml");
    if (has_slips_) {
      introduce_nodes(cluster);
      retire_unlisted_nodes(cluster);
    }
    offer_added_nodes(cluster);
  };
  report("cluster up", {}, terminal_.run(command, {.kill = 120 * kSecond}));
}

void RunLife::put_into_service(NodeId machine) {
  const auto command = [&] { undo_drain(read_cluster_file(home_ / "cluster.toml"), Site::name_of(machine)); };
  for (int attempt = 0; attempt < 3; ++attempt) {
    site_.start(machine);
    if (report("drain --undo", {}, terminal_.run(command, {.kill = 120 * kSecond})).done()) return;
  }
}

// A machine that has been drained goes with its disk, and that does not count as a loss.
void RunLife::drain(NodeId machine) {
  const std::string name = Site::name_of(machine);
  note("drain", name);
  const auto command = [&] { drain_node(read_cluster_file(home_ / "cluster.toml"), name); };
  if (!report("drain", {}, terminal_.run(command, any_interruption())).done() || site_.listed().size() == 3 ||
      machine == victim_ || random().chance(0.2))
    return put_into_service(machine);
  note("a drained machine is removed", name);
  if (has_slips_) site_.own_files.try_emplace(removed_.emplace_back(machine), site_.listed());
  site_.remove_without_restarts(machine);
  cluster_up();
}

// With no fault beside it, that costs no tick its time and no sample its deadline.
void RunLife::replace_all_undisturbed() {
  const Path& folder = folders_.front();
  const auto surely = [&](const std::function<void()>& command) {
    const Exit exit = terminal_.run(command, {.kill = 120 * kSecond});
    require(exit.done(), "an undisturbed replacement fails: {}", exit.complaint);
  };
  Progress progress;
  const auto look = [&] {
    world_.run_for(500 * kMillisecond);
    surely([&] { progress = connect(folder).progress(); });
    return progress.totals;
  };
  end_ += 200'000;
  resume(folder, {.kill = 3 * kSecond});
  std::optional<RunFolder> opened;
  surely([&] { opened = RunFolder::open(folder); });
  start_follower(*opened);
  const Totals before = look();
  for (const NodeId machine : std::vector(site_.listed())) {
    site_.add_without_restarts();
    cluster_up();
    surely([&] { drain_node(read_cluster_file(home_ / "cluster.toml"), Site::name_of(machine)); });
    site_.remove_without_restarts(machine);
  }
  cluster_up();
  const Totals replaced = look();
  const Totals after = look();
  note("every machine is replaced");
  require(after.overrun_ticks == before.overrun_ticks && after.inputs_late == before.inputs_late,
          "replacing the machines makes {} ticks and {} samples late",
          after.overrun_ticks - before.overrun_ticks, after.inputs_late - before.inputs_late);
  require(!follower_->done() && (progress.sealed.empty() || after.inputs_accepted > replaced.inputs_accepted),
          "a client does not follow the run onto added machines");
  stop(folder, {.kill = 120 * kSecond});
  end_ = given_.saved();
}

void RunLife::replace_machines() {
  if (random().chance(0.7)) turn_all_on();
  if (random().chance(0.7)) {
    end_ += random().between(3000, 8000);
    resume(any_folder(), {.kill = random().between(1000, 3000) * kMillisecond});
  }
  for (auto machines = random().between(1, 3); machines > 0; --machines) {
    if (random().chance(0.3))
      world_.after(random().spread(1, 3000) * kMillisecond, [this] { shuffle_power(); });
    if (random().chance(0.8)) {
      add_without_restarts();
      cluster_up();
    }
    drain(any_machine());
  }
}

}  // namespace myelin::sim
