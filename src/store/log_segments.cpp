#include "store/log_segments.h"

#include <charconv>
#include <set>
#include <utility>

#include "base/codec.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "protocol/checks.h"
#include "store/inherited_blocks.h"
#include "store/layout.h"

namespace myelin {
namespace {

struct Found {
  std::map<Tick, BlockPtr> blocks;
  std::map<Tick, CheckpointPtr> checkpoints;
  std::map<Tick, FileExtent> places;  // of the blocks
  Tick last_written = -1;             // a block's first tick
};

// The chain through `base`, if its blocks are there from the start of its chunk.
std::optional<Tail> chain_through(const CheckpointPtr& base, const Found& found) {
  // Earlier whole chunks may not be archived yet, so they stay in the chain.
  Tick start = base->tick;
  const auto is_whole = [&](Tick from) {
    return found.blocks.contains(from) && !found.blocks.at(from)->is_stub();
  };
  while (is_whole(start - kBlockTicks)) start -= kBlockTicks;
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

std::optional<Tail> best_chain(const Found& found) {
  std::optional<Tail> best;
  for (const auto& [tick, checkpoint] : found.checkpoints) {
    // A chain further on is one that the node gave up for starting too late.
    if (best && found.last_written >= best->start() && found.last_written < best->reach()) break;
    if (best && tick <= best->end()) continue;
    if (auto tail = chain_through(checkpoint, found)) best = std::move(tail);
  }
  return best;
}

// Whether the disk loses no tick of the record by going on from `tail`.
bool supersedes(Files& files, RunId run, const Tail& tail, const Tail& other) {
  if (tail.reach() < other.reach()) return false;
  const ModuleId module = tail.checkpoints().front()->module;
  return tail.start() <= other.start() ||
         files.exists(layout::chunk(run, module, tail.start() - kChunkTicks));
}

// Nothing if the tail has every record. A file that is missing or has lost its end shows no damage, so any
// other record may be the last copy. The blocks are left out if the tail and the chunks have them all.
std::optional<Salvage> salvage_beside(Files& files, RunId run, const Tail& tail, Found& found) {
  const auto outside = [&](const auto& block) {
    return block.first < tail.start() || block.second->reach() > tail.reach();
  };
  if (std::ranges::none_of(found.blocks, outside) && found.checkpoints.begin()->first >= tail.start() &&
      found.checkpoints.rbegin()->first <= tail.end())
    return std::nullopt;
  std::erase_if(found.blocks, [&](const auto& block) {
    return block.first < tail.start() &&
           if_readable([&] { return files.exists(layout::chunk(run, block.second->module, block.first)); });
  });
  return std::ranges::any_of(found.blocks, outside) ? std::move(found.blocks) : Salvage();
}

// Leaves what links the chain, and the record from that tick on.
LogRecord strip(const LogRecord& record, Tick record_from) {
  if (const auto* checkpoint = std::get_if<CheckpointPtr>(&record))
    return std::make_shared<Checkpoint>(Checkpoint{
        (*checkpoint)->module, (*checkpoint)->tick, (*checkpoint)->digest, {}, (*checkpoint)->pages});
  const Block& block = *std::get<BlockPtr>(record);
  auto link = std::make_shared<Block>(Block{block.module, block.from, block.previous, block.digest,
                                            block.from < record_from ? Bytes() : block.record});
  link->tick_digests = block.tick_digests;
  return link;
}

// Kept tails were compared before they were copied, so they count before what this node wrote.
void collect(const LogRecord& record, const FileExtent& place, bool kept, std::map<ModuleId, Found>& found) {
  if (const auto* block = std::get_if<BlockPtr>(&record)) {
    Found& pieces = found[(*block)->module];
    BlockPtr& held = pieces.blocks[(*block)->from];
    if (!held || (*block)->reach() + (kept ? 1 : 0) > held->reach()) {
      held = *block;
      pieces.places[held->from] = place;
    }
    pieces.last_written = kept ? std::max(pieces.last_written, (*block)->from) : (*block)->from;
  } else {
    const auto& checkpoint = std::get<CheckpointPtr>(record);
    CheckpointPtr& held = found[checkpoint->module].checkpoints[checkpoint->tick];
    if (kept || !held) held = checkpoint;
  }
}

std::optional<SegmentNumber> number_of(const std::string& name) {
  SegmentNumber segment = 0;
  const char* end = name.data() + name.size();
  return std::from_chars(name.data(), end, segment).ptr == end ? std::optional(segment) : std::nullopt;
}

}  // namespace

std::string segment_path(RunId run, SegmentNumber segment) {
  return fmt::format("{}/{:010}", layout::module_log(run), segment);
}

bool is_segment_name(const std::string& name) {
  return number_of(name) || name.starts_with(layout::kKeptPrefix) ||
         name.starts_with(layout::kFragmentsPrefix) || name.starts_with(layout::kAsidePrefix);
}

RecordKey key_of(const LogRecord& record) {
  if (const auto* block = std::get_if<BlockPtr>(&record)) {
    MYELIN_WELL_FORMED(*block);
    return {(*block)->module, (*block)->from, (*block)->reach()};
  }
  const auto& checkpoint = std::get<CheckpointPtr>(record);
  MYELIN_WELL_FORMED(checkpoint);
  return {checkpoint->module, checkpoint->tick};
}

bool read_segment(Files& files, const std::string& path, RunId run,
                  const std::function<void(const SegmentRecord&)>& visit) {
  constexpr std::size_t kPartBytes = 4 << 20;
  const std::size_t header = file_header(FileKind::kModuleLog, run).size();
  Bytes window;  // the header, and what follows the last whole record
  std::size_t dropped = 0;
  const auto end_of = [&](ByteView record) { return record.data() + record.size() - window.data(); };
  for (std::size_t offset = 0;; offset += kPartBytes) {
    const Bytes part = files.read_part(path, offset, kPartBytes);
    append(window, part);
    const ScannedFile scanned = scan_records(window, FileKind::kModuleLog, run);
    for (const ByteView record : scanned.records) visit({record, dropped + end_of(record)});
    if (!scanned.records.empty()) {
      const std::ptrdiff_t end = end_of(scanned.records.back());
      window.erase(window.begin() + static_cast<std::ptrdiff_t>(header), window.begin() + end);
      dropped += end - header;
    }
    if (!scanned.whole && !scanned.torn) {
      append(window, files.read_part(path, offset + part.size(), SIZE_MAX));
      for (const ByteView record : salvage_records(window, run))
        visit({record, dropped + end_of(record), true});
      return false;
    }
    if (part.size() < kPartBytes) return true;
  }
}

Bytes encode_logged(Files& files, const LogRecord& record) {
  const auto* block = std::get_if<BlockPtr>(&record);
  return encode(block != nullptr && *block ? LogRecord(unspill(files, *block)) : record);
}

std::vector<FileExtent> append_to_segment(Files& files, RunId run, SegmentNumber segment, bool is_new,
                                          const std::vector<LogRecord>& records) {
  constexpr std::size_t kWriteBytes = 1 << 20;
  const std::string path = segment_path(run, segment);
  Bytes bytes = is_new ? file_header(FileKind::kModuleLog, run) : Bytes{};
  std::vector<FileExtent> places;
  FileExtent place{std::make_shared<std::string>(path), files.size(path) + bytes.size()};
  for (const LogRecord& record : records) {
    const Bytes encoded = encode_logged(files, record);
    append_record(bytes, encoded, run);
    place.offset += std::exchange(place.size, kRecordHeaderBytes + encoded.size());
    places.push_back(place);
    if (bytes.size() < kWriteBytes) continue;
    files.append(path, bytes);
    bytes.clear();
  }
  if (!bytes.empty()) files.append(path, bytes);
  files.sync(path);
  return places;
}

BlockPtr read_block(Files& files, RunId run, const FileExtent& place) {
  Bytes file = file_header(FileKind::kModuleLog, run);
  try {
    append(file, files.read_part(*place.path, place.offset, place.size));
  } catch (const DiskError&) {
    if (files.exists(*place.path)) throw;
    return nullptr;
  }
  const auto bytes = single_record(file, FileKind::kModuleLog, run);
  const LogRecord record = bytes ? decode<LogRecord>(*bytes) : LogRecord();
  return std::holds_alternative<BlockPtr>(record) ? std::get<BlockPtr>(record) : nullptr;
}

RecoveredLog recover_log(Files& files, const Setup& setup, std::optional<Tick> only_record_from,
                         std::span<const ModuleId> only_modules, const ChooseLoad& choose) {
  RecoveredLog log;
  std::map<ModuleId, Found> found;
  std::optional<std::map<ModuleId, Found>> before_damage;  // in each file; once that differs
  std::set<ModuleId> with_record_only;
  Bytes framing;
  append_record(framing, {}, setup.id);
  FileExtent place;
  std::set<RecordKey> keys;
  const auto take = [&](const std::string& name, const SegmentRecord& stored) {
    const bool kept = !number_of(name);
    const bool doubtful = stored.beyond_damage || (kept && !name.starts_with(layout::kKeptPrefix));
    place.size = framing.size() + stored.bytes.size();
    place.offset = stored.end - place.size;
    auto record = decode<LogRecord>(stored.bytes);
    std::visit([&](const auto& logged) { check_logged(setup, logged); }, record);
    const RecordKey key = key_of(record);
    if (!only_modules.empty() && !std::ranges::binary_search(only_modules, key.module)) return;
    if (keys.insert(key).second)
      log.fragments[key.module] += hash(bytes_of(std::vector{key.tick, key.reach}));
    const auto* block = std::get_if<BlockPtr>(&record);
    if (block != nullptr && is_record_only(setup.options, **block)) with_record_only.insert(key.module);
    const Load load = choose ? choose(key) : Load::kAll;
    if (load == Load::kNothing) {
      log.salvage.try_emplace(key.module);
      return;
    }
    if (load == Load::kSpilled && block != nullptr && !(*block)->is_stub()) {
      if (log.spill_files.empty() || log.spill_files.back()->path != *place.path)
        log.spill_files.push_back(std::make_shared<SpillFile>(setup.id, *place.path));
      record = spill(**block, {log.spill_files.back(), place.offset, place.size});
    } else if (load == Load::kLink) {
      record = strip(record, kMaxTick);
    } else if (only_record_from) {
      LogRecord link = strip(record, *only_record_from);
      if (block != nullptr)
        log.items[std::get<BlockPtr>(link)] = {hash((*block)->record), (*block)->record.size()};
      log.origins[link] = place;
      record = std::move(link);
    }
    if (doubtful && !before_damage) before_damage = found;
    collect(record, place, kept, found);
    if (before_damage && !doubtful) collect(record, place, kept, *before_damage);
  };
  for (const std::string& name : files.list(layout::module_log(setup.id))) {
    if (!is_segment_name(name)) continue;
    const std::optional<SegmentNumber> segment = number_of(name);  // kept tails have none, and sort last
    if (segment) log.next_segment = std::max(log.next_segment, *segment + 1);
    const std::string path = layout::module_log(setup.id) + '/' + name;
    place.path = std::make_shared<std::string>(path);
    const auto complain = [&](std::string problem) {
      if (!name.starts_with(layout::kAsidePrefix)) log.problems.push_back(std::move(problem));
    };
    try {
      // Nothing in a segment shows where its last sync ended, and unsynced pages are written in any order.
      if (!read_segment(files, path, setup.id, std::bind_front(take, name)))
        complain(path + " is damaged, or a power cut left a gap in its last write");
      if (segment) log.segments.push_back(*segment);
    } catch (const DecodeError&) {
      complain(path + " is damaged");
      if (segment) log.segments.push_back(*segment);
    } catch (const DiskError& error) {
      // A running node may have pruned it since the listing.
      if (name.starts_with(layout::kAsidePrefix) || !files.exists(path)) continue;
      log.problems.push_back(log.unread[path] = error.what());
    }
  }
  for (auto& [module, pieces] : found) {
    const auto chain_in = [&, id = module](const Found& records) {
      std::optional<Tail> chain = best_chain(records);
      // A later checkpoint's pages may not be here yet.
      if (chain && !chain->has_pages()) chain->prune(record_only_limit(setup.options), chain->start());
      if (chain && with_record_only.contains(id)) chain->disown_first_state();
      return chain;
    };
    std::optional<Tail> tail = chain_in(pieces);
    // What follows a gap may be a last write that never counted, and must not displace what did.
    if (std::optional<Tail> sure = before_damage ? chain_in((*before_damage)[module]) : std::nullopt) {
      if (!tail || !supersedes(files, setup.id, *tail, *sure)) {
        tail = std::move(sure);
      } else if (!log.problems.empty() &&
                 tail->base() >
                     std::max(sure->base(), latest_base(setup.options.first_tick, tail->reach()))) {
        log.to_mend.emplace(module, std::move(*sure));
      }
    }
    if (!tail || !log.problems.empty()) {
      log.salvage[module] = std::move(pieces.blocks);
    } else if (std::optional<Salvage> salvage = salvage_beside(files, setup.id, *tail, pieces)) {
      log.salvage[module] = std::move(*salvage);
    }
    if (tail) log.tails.emplace(module, std::move(*tail));
    log.places[module] = std::move(pieces.places);
  }
  return log;
}

}  // namespace myelin
