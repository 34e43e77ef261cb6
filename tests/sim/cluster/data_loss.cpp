// The faults that lose one machine's data.
#include <spdlog/spdlog.h>

#include "sim/cluster/nemesis.h"
#include "store/layout.h"

namespace myelin::sim {

void Nemesis::take_snapshot() {
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    if (!snapshots_.contains(node) || random_.chance(0.3))
      snapshots_.insert_or_assign(node, world_[node].files());
  }
}

void Nemesis::set_back(NodeId node) {
  Disk& disk = world_[node].files();
  Disk old = snapshots_.at(node);
  old.full = old.syncs_fail = false;
  old.interrupt_after(-1);
  old.lose_power();
  const auto files = old.sizes();
  const RunId run = cluster_.setup().id;
  std::vector<std::string> parts;
  if (files.empty() || random_.chance(0.5)) {
    cluster_.note("old disk", node);
    disk = old;
  } else if (random_.chance(0.5)) {
    cluster_.note("old folder", node);
    parts.push_back(random_.one_of(
        {layout::run_folder(run), layout::input_log(run), layout::module_log(run), layout::record(run)}));
  } else {
    cluster_.note("old files", node);
    for (auto left = random_.spread(1, 8); left > 0; --left) parts.push_back(random_.pick(files).first);
  }
  for (const std::string& part : parts) {
    spdlog::info("** {} is set back", part);
    disk.set_back(part, old);
  }
}

// The run's folder was only moved aside. It returns over whatever the node has fetched since.
void Nemesis::move_back_later(NodeId node) {
  undo_after(a_while() + a_while(), [this, node, aside = world_[node].files()] {
    if (cluster_.gone(node)) return;
    cluster_.note("folder moved back", node);
    const bool was_running = world_[node].running();
    world_[node].lose_power();
    world_[node].files().set_back(layout::run_folder(cluster_.setup().id), aside);
    if (was_running) cluster_.start(node);
  });
}

void Nemesis::spoil_disk(NodeId node) {
  Disk& disk = world_[node].files();
  const auto files = disk.sizes();
  const std::size_t kind = random_.below(4);
  if (kind == 0 || files.empty()) {
    cluster_.note("empty disk", node);
    if (random_.chance(0.3)) move_back_later(node);
    disk = Disk(world_);
    cluster_.emptied = node;
  } else if (kind < 3) {
    set_back(node);
  } else {
    cluster_.note("damaged disk", node);
    for (auto left = random_.spread(1, 8); left > 0; --left) {
      const std::string& path = random_.pick(files).first;
      const auto damage = static_cast<Disk::Damage>(random_.below(3));
      spdlog::info("** damage {} to {}", static_cast<int>(damage), path);
      if (disk.exists(path)) disk.damage(path, damage);
    }
  }
}

// Entries reach only the leader and one member. That member forgets them, and then meets only the third.
void Nemesis::ambush_log() {
  cluster_.note("ambush on the log");
  const NodeId leader = cluster_.leader();
  std::vector<NodeId> others = operator_.members();
  std::erase(others, leader);
  if (random_.chance(0.5)) std::ranges::reverse(others);
  const NodeId forgetful = others[0];
  const NodeId ignorant = others[1];
  if (cluster_.gone(forgetful)) return;

  const Nanos behind = random_.between(40, 150) * kMillisecond;
  const Nanos apart = random_.between(100, 600) * kMillisecond;
  cut(leader, ignorant, behind + apart);
  world_.run_for(behind);
  for (NodeId node = 0; node < cluster_.nodes(); ++node) {
    cut(leader, node, apart);
    cut(node, leader, apart);
  }
  bring_down(forgetful, true, kMillisecond);
  cluster_.degraded = forgetful;
  spoil_disk(forgetful);
  // A new command hands the setup to a node that has lost it.
  operator_.machine().kill();
  operator_.start();
  world_.run_for(apart);
}

// One member is merely away, and is about to be replaced. Just then another is lost for good.
void Nemesis::lose_member_during_change() {
  std::vector<NodeId> members = operator_.members();
  const NodeId away = random_.pick(members);
  std::erase(members, away);
  const NodeId lost = random_.pick(members);
  cluster_.note("member lost during a change of members", lost);
  bring_down(away, false, 3 * kSecond);
  constexpr Nanos kReplacedAfter = 750 * kMillisecond;
  world_.run_for(kReplacedAfter + random_.between(-20 * kMillisecond, 50 * kMillisecond));
  cluster_.degraded = lost;
  cluster_.destroy(lost);
}

void Nemesis::lose_data() {
  if (random_.chance(0.05)) return lose_member_during_change();
  if (random_.chance(0.2)) return ambush_log();
  const NodeId node = victim();
  cluster_.degraded = node;
  if (random_.chance(0.2)) black_out();
  if (random_.chance(0.35)) {
    cluster_.destroy(node);
  } else {
    bring_down(node, true, a_while());
    spoil_disk(node);
  }
}

}  // namespace myelin::sim
