#include "store/snapshot_writer.h"

#include <spdlog/spdlog.h>

namespace myelin {

Tick SnapshotWriter::poll(const Tail& tail, Tick confirmed) {
  const RunOptions& options = context_.run->options;
  for (; next_ < options.snapshots.size(); ++next_) {
    const Tick tick = options.snapshots[next_];
    if (tail.base() > snapshot_base(options, tick)) continue;
    if (confirmed < tick) return snapshot_base(options, tick);
    auto snapshot = snapshot_of(tail, tail.checkpoint_by(snapshot_base(options, tick)), tick, tick);
    if (snapshot && is_kept(options, *snapshot->checkpoint)) write(std::move(*snapshot));
  }
  return kMaxTick;
}

void SnapshotWriter::write(Snapshot snapshot) {
  ++writing_;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run->id, number = next_, snapshot = std::move(snapshot)](Files& files) {
        write_snapshot(files, run, number, snapshot);
        return true;
      },
      [this](bool written, const std::string& error) {
        --writing_;
        if (!written) spdlog::error("cannot keep a snapshot: {}", error);
      });
}

}  // namespace myelin
