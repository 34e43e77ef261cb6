#include "store/log_segments.h"

#include <charconv>
#include <functional>

#include "base/codec.h"
#include "platform/record_file.h"
#include "protocol/checks.h"
#include "store/layout.h"

namespace myelin {
namespace {

struct Found {
  std::map<Tick, BlockPtr> blocks;
  std::map<Tick, CheckpointPtr> checkpoints;
  Tick last_written = -1;  // a block's first tick
};

// The chain through `base`, if its blocks are there from the start of its chunk.
std::optional<Tail> chain_through(const CheckpointPtr& base, const Found& found) {
  // Earlier whole chunks may not be archived yet, so they stay in the chain.
  Tick start = base->tick;
  while (found.blocks.contains(start - kBlockTicks)) start -= kBlockTicks;
  start = round_up(start, kChunkTicks);
  if (start > base->tick) return std::nullopt;

  Tail tail(start, base);
  for (auto next = found.blocks.find(start);
       next != found.blocks.end() && next->first == tail.end() && tail.continues_with(*next->second);
       ++next) {
    tail.extend(next->second);
  }
  if (tail.end() < base->tick) return std::nullopt;
  for (const auto& [tick, checkpoint] : found.checkpoints) tail.add(checkpoint);
  return tail;
}

// Leaves what links the chain, and the record from that tick on.
LogRecord strip(const LogRecord& record, Tick record_from) {
  if (const auto* checkpoint = std::get_if<CheckpointPtr>(&record))
    return std::make_shared<Checkpoint>(
        Checkpoint{(*checkpoint)->module, (*checkpoint)->tick, (*checkpoint)->digest});
  const Block& block = *std::get<BlockPtr>(record);
  return std::make_shared<Block>(Block{block.module, block.from, block.previous, block.digest,
                                       block.from < record_from ? Bytes() : block.record});
}

// Reads a part at a time, since a segment may have hundreds of megabytes. False unless it is whole or torn.
bool read_segment(Files& files, const std::string& path, RunId run,
                  const std::function<void(ByteView)>& visit) {
  constexpr std::size_t kPartBytes = 4 << 20;
  const std::size_t header = file_header(FileKind::kModuleLog, run).size();
  Bytes window;  // the header, and what follows the last whole record
  for (std::size_t offset = 0;; offset += kPartBytes) {
    const Bytes part = files.read_part(path, offset, kPartBytes);
    append(window, part);
    const ScannedFile scanned = scan_records(window, FileKind::kModuleLog, run);
    for (const ByteView record : scanned.records) visit(record);
    if (!scanned.whole && !scanned.torn) return false;
    if (part.size() < kPartBytes) return true;
    if (scanned.records.empty()) continue;
    const ByteView last = scanned.records.back();
    window.erase(window.begin() + static_cast<std::ptrdiff_t>(header),
                 window.begin() + (last.data() + last.size() - window.data()));
  }
}

void collect(const LogRecord& record, std::map<ModuleId, Found>& found) {
  if (const auto* block = std::get_if<BlockPtr>(&record)) {
    found[(*block)->module].blocks.emplace((*block)->from, *block);
    found[(*block)->module].last_written = (*block)->from;
  } else {
    const auto& checkpoint = std::get<CheckpointPtr>(record);
    found[checkpoint->module].checkpoints.emplace(checkpoint->tick, checkpoint);
  }
}

}  // namespace

std::string segment_path(RunId run, SegmentNumber segment) {
  return fmt::format("{}/{:010}", layout::module_log(run), segment);
}

void append_to_segment(Files& files, RunId run, SegmentNumber segment, bool is_new,
                       const std::vector<LogRecord>& records) {
  constexpr std::size_t kWriteBytes = 1 << 20;
  const std::string path = segment_path(run, segment);
  Bytes bytes = is_new ? file_header(FileKind::kModuleLog, run) : Bytes{};
  for (const LogRecord& record : records) {
    append_record(bytes, encode(record), run);
    if (bytes.size() < kWriteBytes) continue;
    files.append(path, bytes);
    bytes.clear();
  }
  if (!bytes.empty()) files.append(path, bytes);
  files.sync(path);
}

RecoveredLog recover_log(Files& files, const Setup& setup, std::optional<Tick> only_record_from) {
  RecoveredLog log;
  std::map<ModuleId, Found> found;
  const auto take = [&](ByteView bytes) {
    const auto record = decode<LogRecord>(bytes);
    std::visit([&](const auto& logged) { check_logged(setup, logged); }, record);
    collect(only_record_from ? strip(record, *only_record_from) : record, found);
  };
  for (const std::string& name : files.list(layout::module_log(setup.id))) {
    SegmentNumber segment = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), segment).ptr != name.data() + name.size())
      continue;
    log.next_segment = std::max(log.next_segment, segment + 1);
    const std::string path = segment_path(setup.id, segment);
    try {
      // Nothing in a segment shows where its last sync ended, and unsynced pages are written in any order.
      if (!read_segment(files, path, setup.id, take))
        log.problems.push_back(path + " is damaged, or a power cut left a gap in its last write");
      log.segments.push_back(segment);
    } catch (const DecodeError&) {
      log.problems.push_back(path + " is damaged");
      log.segments.push_back(segment);
    } catch (const DiskError& error) {
      // A running node may have pruned it since the listing.
      if (files.exists(path)) log.problems.emplace_back(error.what());
    }
  }
  for (const auto& [module, pieces] : found) {
    std::optional<Tail> best;
    for (const auto& [tick, checkpoint] : pieces.checkpoints) {
      // A chain further on is one that the node gave up for starting too late.
      if (best && pieces.last_written >= best->start() && pieces.last_written < best->end()) break;
      if (best && tick <= best->end()) continue;
      if (auto tail = chain_through(checkpoint, pieces)) best = std::move(tail);
    }
    if (best) log.tails.emplace(module, std::move(*best));
  }
  return log;
}

}  // namespace myelin
