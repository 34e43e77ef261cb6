#include "store/snapshots.h"

#include "base/codec.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "protocol/checks.h"
#include "store/file_numbers.h"
#include "store/layout.h"
#include "store/lean_recovery.h"
#include "store/module_files.h"

namespace myelin {
namespace {

Digest salt_of(RunId run, ModuleId module, std::uint32_t number) {
  return hash(bytes_of(std::vector{module, number}), run);
}

std::optional<Snapshot> read_file(Files& files, const Setup& setup, Tick tick, ModuleId module,
                                  const TrustPage& trust = {}) {
  const std::vector<Tick>& kept = setup.options.snapshots;
  const auto number = static_cast<std::uint32_t>(std::ranges::find(kept, tick) - kept.begin());
  if (number == kept.size()) return std::nullopt;
  auto snapshot = open_snapshot_file(files.read_if_there(layout::snapshot(setup.id, module, number)), setup,
                                     module, number);
  for (std::size_t page = 0; snapshot && page < snapshot->checkpoint->pages.size(); ++page) {
    const FileId id = page_of(setup.options, *snapshot->checkpoint, page);
    if (!(trust && trust(id)) && read_module_file(files, setup.id, id).empty()) return std::nullopt;
  }
  return snapshot;
}

}  // namespace

std::optional<Snapshot> snapshot_of(const Tail& tail, const CheckpointPtr& checkpoint, Tick tick, Tick to) {
  Snapshot snapshot{checkpoint};
  if (!snapshot.checkpoint || tail.end() < tick || tail.reach() < to) return std::nullopt;
  for (Tick from = snapshot.checkpoint->tick; from < to; from += kBlockTicks)
    snapshot.blocks.push_back(tail.block_at(from));
  return snapshot;
}

bool is_kept(const RunOptions& options, const Checkpoint& checkpoint) {
  return checkpoint.pages.empty() || page_of(options, checkpoint, 0).kind == FileId::Kind::kKeptPage;
}

void write_snapshot(Files& files, RunId run, std::uint32_t number, const Snapshot& snapshot) {
  const ModuleId module = snapshot.checkpoint->module;
  Bytes record;
  record.reserve(encoded_size(snapshot));
  append_encoded(record, snapshot);
  if (record.size() > UINT32_MAX) throw RunError("a snapshot holds 4 GiB of a module: cut it with --split");
  Bytes framing = file_header(FileKind::kSnapshot, salt_of(run, module, number));
  append_record_header(framing, record, salt_of(run, module, number));
  files.replace_with_parts(layout::snapshot(run, module, number), std::array<ByteView, 2>{framing, record});
}

bool is_snapshot_file(ByteView file, RunId run, ModuleId module, std::uint32_t number) {
  return single_record(file, FileKind::kSnapshot, salt_of(run, module, number)).has_value();
}

std::optional<CheckedFile> check_snapshot_file(Files& files, const std::string& path, RunId run,
                                               ModuleId module, std::uint32_t number) {
  const auto checked = check_records(files, path, FileKind::kSnapshot, salt_of(run, module, number));
  return checked && checked->records == 1 ? checked : std::nullopt;
}

std::optional<Snapshot> open_snapshot_file(ByteView file, const Setup& setup, ModuleId module,
                                           std::uint32_t number) {
  const auto record = single_record(file, FileKind::kSnapshot, salt_of(setup.id, module, number));
  if (!record) return std::nullopt;
  auto snapshot = decode<Snapshot>(*record);
  check_logged(setup, snapshot.checkpoint);
  return snapshot;
}

Bytes mend_snapshot_file(ByteView one, ByteView other, RunId run, ModuleId module, std::uint32_t number) {
  return mend_records(one, other, FileKind::kSnapshot, salt_of(run, module, number));
}

std::optional<Snapshot> snapshot_to_keep(const RunOptions& options, const Tail& tail, std::uint32_t number) {
  const Tick tick = options.snapshots[number];
  const CheckpointPtr checkpoint = tail.checkpoint_by(snapshot_base(options, tick));
  if (!checkpoint || !is_kept(options, *checkpoint)) return std::nullopt;
  return snapshot_of(tail, checkpoint, tick, tick);
}

std::string describe_snapshot(const Setup& setup, ModuleId module, std::uint32_t number) {
  return fmt::format("the snapshot of module {} at tick {}", setup.model.part_name(module),
                     setup.options.snapshots.at(number));
}

void note_damaged_snapshots(Files& files, const Setup& setup, std::vector<std::string>& problems) {
  for (const auto& [module, folder] : numbered_in(files, layout::snapshots(setup.id))) {
    for (const auto& [number, name] : numbered_in(files, layout::snapshots(setup.id) + '/' + folder)) {
      if (module >= setup.model.part_count() || number >= setup.options.snapshots.size()) continue;
      const Tick tick = setup.options.snapshots[number];
      files.evict(layout::snapshot(setup.id, module, number));
      try {
        if (read_file(files, setup, tick, module)) continue;
      } catch (const DiskError& error) {
        problems.emplace_back(error.what());
        continue;
      }
      problems.push_back(
          fmt::format("{} is damaged; remove {} from the node's folder, and forks recompute it",
                      describe_snapshot(setup, module, number), layout::snapshot(setup.id, module, number)));
    }
  }
}

std::map<ModuleId, Snapshot> read_snapshots(Files& files, const Setup& setup, Tick tick,
                                            std::span<const ModuleId> modules, std::string& error,
                                            const TrustPage& trust) {
  std::map<ModuleId, Snapshot> found;
  std::vector<ModuleId> lacking;
  for (const ModuleId module : modules) {
    try {
      if (auto snapshot = read_file(files, setup, tick, module, trust))
        found.emplace(module, std::move(*snapshot));
    } catch (const DiskError& failure) {
      error = failure.what();
    }
    if (!found.contains(module)) lacking.push_back(module);
  }
  if (!lacking.empty()) found.merge(snapshots_in_log(files, setup, tick, lacking, error, trust));
  return found;
}

}  // namespace myelin
