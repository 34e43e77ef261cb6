// The invariant of `verify`: it passes in the end, and from that moment any one host or zone may be lost.
#include <spdlog/spdlog.h>

#include <set>

#include "base/codec.h"
#include "placement/placement.h"
#include "sim/archive/cluster_life.h"
#include "sim/cluster/violation.h"
#include "sim/fork/forking.h"
#include "store/layout.h"
#include "store/log_segments.h"
#include "unit/placement/assumed_costs.h"

namespace myelin::sim {

// In one module's records, and in another of them on each disk.
void ClusterLife::damage_every_module_log(RunId run) {
  spdlog::info("** damage to every module log");
  std::set<RecordKey> hit;
  for (const NodeId machine : working()) {
    Disk& disk = world_[machine].files();
    std::vector<std::tuple<RecordKey, std::string, std::size_t>> records;
    for (const std::string& name : disk.list(layout::module_log(run))) {
      const std::string path = layout::module_log(run) + '/' + name;
      read_segment(disk, path, run, [&](const SegmentRecord& record) {
        const RecordKey key = key_of(decode<LogRecord>(record.bytes));
        if (hit.empty() || (key.module == hit.begin()->module && !hit.contains(key)))
          records.emplace_back(key, path, record.end);
      });
    }
    if (records.empty()) continue;
    const auto& [key, path, end] = random().pick(records);
    spdlog::info("**   n{}: m{} from {} to {}", machine, key.module, key.tick, key.reach);
    hit.insert(key);
    Bytes file = disk.read(path);
    file[end - 1] ^= 1U;
    disk.replace(path, file);
  }
}

void ClusterLife::damage_every_snapshot(RunId run) {
  spdlog::info("** damage to every snapshot");
  site_.without_snapshots.insert(run);
  for (const NodeId machine : working()) {
    for (const auto& [path, size] : world_[machine].files().sizes()) {
      if (path.starts_with(layout::snapshots(run)) || path == layout::kCurrent)
        world_[machine].files().damage(path, Disk::Damage::kFlipBit);
    }
  }
}

void ClusterLife::await_go_ahead(const Setup& run) {
  site_.folder() = run;
  const Nanos give_up = world_.now() + kPatience;
  for (std::string problem; !(problem = site_.verify()).empty();) {
    require(world_.now() < give_up, "run {} never verifies: {}", layout::run_folder(run.id), problem);
    world_.run_for(random().spread(10, 2000) * kMillisecond);
  }
}

// It comes back with empty disks, or is taken out of the file.
void ClusterLife::lose_host(bool with_its_zone) {
  const NodeId one = any_machine();
  const std::vector<NodeId> machines = with_its_zone ? site_.in_zone_of(one) : site_.on_host_of(one);
  spdlog::info("** loss of the {} of n{}", with_its_zone ? "zone" : "host", one);
  for (const NodeId machine : machines) {
    world_[machine].lose_power();
    world_[machine].files() = Disk(world_);
  }
  if (random().chance(0.5)) return start_all();
  for (const NodeId machine : machines) retire(machine);
  start_all();
}

// From its end, where its state must be. The last command was about the parent.
void ClusterLife::fork_run(SavedRun parent) {
  const Tick at = parent.progress.saved;
  Setup fork = *parent.setup;
  fork.id = random().next() | 1U;
  fork.generation = 0;
  fork.nodes = site_.specs();
  fork.options.forked_at = at;
  fork.options.end = at + random().spread(1, 600);
  fork.options.snapshots.clear();
  fork.plan = plan_placement(fork.model, Wiring(fork.model), assumed_costs(fork.model), fork.nodes,
                             fork.options.copies);
  spdlog::info("** fork {} at tick {}", layout::run_folder(fork.id), at);

  std::vector<Files*> from;
  from.reserve(site_.setup()->nodes.size());
  for (NodeId node = 0; node < site_.setup()->nodes.size(); ++node)
    from.push_back(site_.setup()->nodes[node].retired ? nullptr : &world_[site_.machine_of(node)].files());
  std::vector<Files*> to;
  to.reserve(site_.listed().size());
  for (const NodeId machine : site_.listed()) to.push_back(&world_[machine].files());
  require(ForkSource(site_.setup(), from).bequeath(fork, to), "the state at tick {} is lost with one host",
          at);

  site_.folder() = fork;
  site_.found(fork.options.end);
  site_.await_end();
  SavedRun& run = runs_.emplace_back();
  note_end(run, site_.view().progress());
  // Whoever gives the fork's earlier blocks from now on must give the parent's.
  std::erase_if(parent.items, [&](const auto& item) {
    return item.first.first == kLogStream || item.first.second + kBlockTicks > at;
  });
  run.items = std::move(parent.items);
}

void ClusterLife::rely_on_verify() {
  if (site_.broken != kNoNode) retire(site_.broken);
  await_repair();
  SavedRun& run = random().pick(runs_);
  const std::size_t kind = random().below(5);
  if (kind == 0) damage_every_module_log(run.setup->id);
  if (kind == 1) damage_every_snapshot(run.setup->id);
  if (kind == 2) lose_data();
  if (kind >= 3) move_machine();
  if (random().chance(0.3)) site_.cut_power();
  if (site_.broken != kNoNode) retire(site_.broken);

  for (const SavedRun& other : runs_) {
    if (&other != &run) await_go_ahead(*other.setup);
  }
  await_go_ahead(*run.setup);
  lose_host(/*with_its_zone=*/!site_.named_a_zone);
  spdlog::info("** read {}", layout::run_folder(run.setup->id));
  site_.read_everything(std::bind_front(see_item, std::ref(run)));
  require(site_.view().progress().saved == run.progress.saved, "{} of {} saved ticks can be read",
          site_.view().progress().saved, run.progress.saved);
  site_.end_command();
  random().chance(0.6) ? resume_run(run) : fork_run(run);
}

}  // namespace myelin::sim
