// What a fork needs of a module besides its record: enough to rebuild the state at the start of a block, and
// to tell receivers the spikes that are under way there.
#pragma once

#include <map>
#include <optional>

#include "platform/files.h"
#include "protocol/run_context.h"
#include "store/module_files.h"
#include "store/tail.h"

namespace myelin {

struct Snapshot {
  CheckpointPtr checkpoint;      // no later than snapshot_base()
  std::vector<BlockPtr> blocks;  // from there to the snapshot's tick, or further
  PageSource pages;              // set by whoever has found it
  MYELIN_FIELDS(checkpoint, blocks)
};

inline Tick snapshot_base(const RunOptions& options, Tick tick) {
  return latest_base(options.first_tick, tick);
}

// From one of the tail's checkpoints, with the blocks up to `to`. Nothing if that is null or the tail ends
// too soon.
std::optional<Snapshot> snapshot_of(const Tail& tail, const CheckpointPtr& checkpoint, Tick tick, Tick to);
// Whether its pages, if it has any, are not removed as the run goes on.
bool is_kept(const RunOptions& options, const Checkpoint& checkpoint);

// `number` is the place in RunOptions::snapshots.
void write_snapshot(Files& files, RunId run, std::uint32_t number, const Snapshot& snapshot);
bool is_snapshot_file(ByteView file, RunId run, ModuleId module, std::uint32_t number);
// The same for the file at `path`, which is read a part at a time. Throws DiskError.
std::optional<CheckedFile> check_snapshot_file(Files& files, const std::string& path, RunId run,
                                               ModuleId module, std::uint32_t number);
// Nothing if it is damaged. Throws DecodeError.
std::optional<Snapshot> open_snapshot_file(ByteView file, const Setup& setup, ModuleId module,
                                           std::uint32_t number);
// What two damaged copies make together, which may not be whole.
Bytes mend_snapshot_file(ByteView one, ByteView other, RunId run, ModuleId module, std::uint32_t number);
// That one of the run's, if the tail has what is to be kept of it.
std::optional<Snapshot> snapshot_to_keep(const RunOptions& options, const Tail& tail, std::uint32_t number);

// For a user, of one that the setup has.
std::string describe_snapshot(const Setup& setup, ModuleId module, std::uint32_t number);
// Reads every snapshot on the disk, and adds a line for each that is damaged.
void note_damaged_snapshots(Files& files, const Setup& setup, std::vector<std::string>& problems);

// Those that the disk has, in files or in its module log, and with their pages. They have not been compared
// with the record. `modules` are in order. `error` is set if a file could not be read.
std::map<ModuleId, Snapshot> read_snapshots(Files& files, const Setup& setup, Tick tick,
                                            std::span<const ModuleId> modules, std::string& error,
                                            const TrustPage& trust = {});

}  // namespace myelin
