#include "store/kept_tails.h"

#include "base/codec.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "store/layout.h"

namespace myelin {
namespace {

bool read_until_damage(Files& files, const std::string& path, RunId run,
                       const std::function<void(ByteView)>& visit) {
  try {
    return read_segment(files, path, run, visit);
  } catch (const DiskError&) {
    return false;
  }
}

}  // namespace

Bytes kept_tails_file(RunId run, const std::map<ModuleId, Tail>& tails) {
  Bytes file = file_header(FileKind::kModuleLog, run);
  for (const auto& [module, tail] : tails) {
    for (Tick tick = tail.start(); tick < tail.end(); tick += kBlockTicks)
      append_record(file, encode(LogRecord(tail.block_at(tick))), run);
    for (const CheckpointPtr& checkpoint : tail.checkpoints())
      append_record(file, encode(LogRecord(checkpoint)), run);
  }
  return file;
}

void keep_tails(Files& files, RunId run, ByteView file) {
  MYELIN_WELL_FORMED(scan_records(file, FileKind::kModuleLog, run).whole);
  files.replace(fmt::format("{}/{}{:016x}", layout::module_log(run), layout::kKeptPrefix, hash(file)), file);
}

void cut_damaged_segments(Files& files, RunId run) {
  for (const std::string& name : files.list(layout::module_log(run))) {
    const std::string path = layout::module_log(run) + '/' + name;
    if (!is_segment_name(name) || read_until_damage(files, path, run, [](ByteView) {})) continue;
    Bytes intact = file_header(FileKind::kModuleLog, run);
    read_until_damage(files, path, run, [&](ByteView record) { append_record(intact, record, run); });
    files.replace(path, intact);
  }
}

}  // namespace myelin
