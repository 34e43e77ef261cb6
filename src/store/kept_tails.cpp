#include "store/kept_tails.h"

#include <set>

#include "base/codec.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "store/layout.h"

namespace myelin {
namespace {

bool read_what_is_left(Files& files, const std::string& path, RunId run,
                       const std::function<void(const SegmentRecord&)>& visit) {
  try {
    return read_segment(files, path, run, visit);
  } catch (const DiskError&) {
    return false;
  }
}

bool is_in_use(const std::string& name) {
  return is_segment_name(name) && !name.starts_with(layout::kAsidePrefix);
}

void visit_log(Files& files, RunId run, const std::function<void(const RecordKey&, ByteView)>& visit) {
  for (const std::string& name : files.list(layout::module_log(run))) {
    if (!is_segment_name(name)) continue;
    read_what_is_left(files, layout::module_log(run) + '/' + name, run, [&](const SegmentRecord& record) {
      visit(key_of(decode<LogRecord>(record.bytes)), record.bytes);
    });
  }
}

std::string kept_path(RunId run, const char* prefix, Digest digest) {
  return fmt::format("{}/{}{:016x}", layout::module_log(run), prefix, digest);
}

std::vector<LogRecord> records_of(const std::map<ModuleId, Tail>& tails) {
  std::vector<LogRecord> records;
  for (const auto& [module, tail] : tails) {
    for (Tick tick = tail.start(); tick < tail.reach(); tick += kBlockTicks)
      records.emplace_back(tail.block_at(tick));
    records.insert(records.end(), tail.checkpoints().begin(), tail.checkpoints().end());
  }
  return records;
}

}  // namespace

void write_tails(Files& files, const std::string& path, RunId run, const std::map<ModuleId, Tail>& tails) {
  replace_in_steps(files, path, [&](TemporaryFile& file) {
    file.append(files, file_header(FileKind::kModuleLog, run));
    for (const LogRecord& record : records_of(tails)) {
      Bytes framed;
      append_record(framed, encode_logged(files, record), run);
      file.append(files, framed);
    }
  });
}

Payload kept_tails_payload(Files& files, RunId run, const RecoveredLog& outline) {
  Payload payload{file_header(FileKind::kModuleLog, run)};
  for (const LogRecord& record : records_of(outline.tails)) {
    const FileExtent& origin = payload.extents.emplace_back(outline.origins.at(record));
    payload.digest = hash(files.read_part(*origin.path, origin.offset, kRecordHeaderBytes), payload.digest);
  }
  return payload;
}

void keep_tails(Files& files, RunId run, TemporaryFile& file, std::optional<Digest> digest) {
  const auto checked = check_records(files, file.path(), FileKind::kModuleLog, run);
  if (checked && digest.value_or(checked->digest) == checked->digest)
    file.put_in_place(files, kept_path(run, layout::kKeptPrefix, checked->digest));
}

Bytes fragments_file(Files& files, RunId run, ModuleId module) {
  Bytes file = file_header(FileKind::kModuleLog, run);
  std::set<RecordKey> taken;
  visit_log(files, run, [&](const RecordKey& key, ByteView record) {
    if (key.module == module && taken.insert(key).second) append_record(file, record, run);
  });
  return file;
}

void keep_fragments(Files& files, RunId run, ByteView file) {
  std::set<RecordKey> held;
  visit_log(files, run, [&](const RecordKey& key, ByteView /*record*/) { held.insert(key); });
  const std::size_t before = held.size();
  Bytes lacking = file_header(FileKind::kModuleLog, run);
  for (const ByteView record : scan_records(file, FileKind::kModuleLog, run).records) {
    if (held.insert(key_of(decode<LogRecord>(record))).second) append_record(lacking, record, run);
  }
  if (held.size() > before) files.replace(kept_path(run, layout::kFragmentsPrefix, hash(lacking)), lacking);
}

void cut_damaged_segments(Files& files, const Setup& setup) {
  const RunId run = setup.id;
  const RecoveredLog log = recover_log(files, setup, kMaxTick);
  if (!log.unread.empty()) throw DiskError(log.unread.begin()->second);
  // Without the damage before it, any other checkpoint would pass for the start of a newer tail.
  const auto counts = [&](const SegmentRecord& stored) {
    if (!stored.beyond_damage) return true;
    const auto record = decode<LogRecord>(stored.bytes);
    const auto* checkpoint = std::get_if<CheckpointPtr>(&record);
    if (checkpoint == nullptr) return true;
    const auto tail = log.tails.find((*checkpoint)->module);
    return tail != log.tails.end() && (*checkpoint)->tick <= tail->second.end();
  };
  for (const std::string& name : files.list(layout::module_log(run))) {
    const std::string path = layout::module_log(run) + '/' + name;
    if (!is_in_use(name) || read_segment(files, path, run, [](const SegmentRecord&) {})) continue;
    Bytes intact = file_header(FileKind::kModuleLog, run);
    read_segment(files, path, run, [&](const SegmentRecord& record) {
      if (counts(record)) append_record(intact, record.bytes, run);
    });
    files.replace(path, intact);
  }
}

void set_faulty_segments_aside(Files& files, RunId run,
                               const std::function<bool(const std::string&)>& spared) {
  const std::string folder = layout::module_log(run) + '/';
  for (const std::string& name : files.list(layout::module_log(run))) {
    const std::string path = folder + name;
    if (!is_in_use(name) || spared(path) || read_what_is_left(files, path, run, [](const SegmentRecord&) {}))
      continue;
    files.rename(path, fmt::format("{}{}{}", folder, layout::kAsidePrefix, name));
  }
}

}  // namespace myelin
