// Checks on the synced bytes of the disks: on what would be left if the power failed now.
#pragma once

#include <bitset>

#include "control/stored_run.h"
#include "sim/cluster/cluster.h"

namespace myelin::sim {

// Each check throws Violation. While a machine's data is lost, they ask for one copy less.
class Audit {
 public:
  // What two copies must not share.
  enum class Unit : std::uint8_t { kMachine, kZone };
  explicit Audit(Cluster& cluster, Unit unit = Unit::kMachine);

  // The disks show the saved mark, and two of them hold each module's state at it.
  void check_saved(bool rebuild);
  // Two of their input logs save the ticks before `to`, with or without a commit mark.
  void check_committed(Tick to) const;
  // Two of them hold every saved block and every entry of the log.
  void check_archive();
  // The same for the blocks before a tick only.
  void check_record(Tick saved);
  // What is no longer needed has been removed.
  void check_pruned() const;
  // That cannot be judged yet: a holder in a long run lacks pages of its newest saved checkpoint, and so
  // needs its log from an older one.
  bool awaits_pages() const;

  const Progress& progress() const { return stored_->progress(); }

 private:
  using Machines = std::bitset<64>;

  std::uint32_t machine_of(std::size_t disk) const { return units_[disk]; }
  bool holds_state(std::size_t disk, ModuleId module, bool rebuild);
  void keep_own_entries(std::size_t disk, std::int64_t from, std::vector<Bytes>& entries);
  void check_stream(StreamId stream, std::int64_t from, std::int64_t to);
  std::vector<CheckpointPtr> paged_checkpoints(NodeId node) const;
  void check_pruned(NodeId node, const std::string& path) const;

  Cluster& cluster_;
  std::vector<Disk> disks_;
  std::vector<std::uint32_t> units_;  // by disk: its machine, or the first of its zone
  std::optional<StoredRun> stored_;
  unsigned copies_;
};

}  // namespace myelin::sim
