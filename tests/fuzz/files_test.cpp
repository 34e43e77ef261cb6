// Stored files whose checksums are right and whose content is not.
#include <gtest/gtest.h>

#include "archive/inspection.h"
#include "base/hash.h"
#include "fuzz/mutate.h"
#include "fuzz/small_run.h"
#include "node/rebuild.h"
#include "platform/record_file.h"
#include "store/chunks.h"
#include "store/layout.h"
#include "unit/protocol/example.h"

namespace myelin::fuzz {
namespace {

using sim::Random;

void mutate_file(sim::Disk& disk, const std::string& path, FileKind kind, Digest salt, Random& random) {
  const Bytes file = disk.read(path);
  if (random.chance(0.1)) return disk.replace(path, mutate_bytes(file, random));
  const ScannedFile scanned = scan_records(file, kind, salt);
  ASSERT_TRUE(scanned.whole) << path;
  // The first record of a log holds its checkpoint or its snapshot.
  const std::size_t chosen = random.chance(0.2) ? 0 : random.below(scanned.records.size() + 1);
  const std::size_t marker = kind == FileKind::kInputLog && random.chance(0.98) ? sizeof(Digest) : 0;
  Bytes mutated = file_header(kind, salt);
  for (std::size_t index = 0; const ByteView record : scanned.records) {
    append_record(mutated, index++ == chosen ? mutate_value_after(marker, record, random) : record, salt);
  }
  disk.replace(path, mutated);
}

class FuzzFiles : public ::testing::Test {
 protected:
  // Mutates one file under `folder` of a finished run, reads the run offline, and then resumes it.
  void fuzz(Tick ticks, const std::string& folder, FileKind kind, std::uint64_t seeds) {
    setup_.options.end = ticks;
    SmallRun original(setup_, 0);
    original.begin();
    ASSERT_TRUE(original.finish());
    const std::uint64_t clock = stored(original).progress().clock;
    for_each_seed(seeds, [&](Random& random) {
      SmallRun run(setup_, random.next());
      for (NodeId node = 0; node < 4; ++node) run.world()[node].files() = original.world()[node].files();
      sim::Disk& disk = run.world()[random.below(3)].files();
      std::vector<std::string> paths;
      for (const auto& [path, size] : disk.sizes()) {
        if (path.starts_with(folder)) paths.push_back(path);
      }
      const std::string path = random.pick(paths);
      const Digest salt = kind == FileKind::kChunk ? hash(Bytes(path.begin(), path.end())) : setup_.id;
      mutate_file(disk, path, kind, salt, random);
      read_offline(run);
      if (kind == FileKind::kInputLog) return let_members_stop([&] { run.resume(clock, ticks + 40); });
      run.resume(clock, ticks + 40);
    });
  }

  myelin::Setup setup_ = testing::example_setup();

 private:
  StoredRun stored(SmallRun& run) const { return {std::make_shared<myelin::Setup>(setup_), run.disks()}; }

  void read_offline(SmallRun& run) const {
    try {
      const StoredRun files = stored(run);
      for (std::size_t disk = 0; disk < 3; ++disk) {
        for (const msg::Inspect& request : {msg::Inspect{}, msg::Inspect{0, 0}})
          archive::inspect_disk(*run.disks()[disk], setup_.id, request);
        for (const Bytes& item : files.read(disk, {kLogStream, 0}).items) decode_entry(item);
        for (const ModuleId module : {0, 1}) {
          for (const Bytes& item : files.read(disk, {module, 0}).items) decode_record_block(item);
          const StoredRun::Recovery recovery = files.recovery(disk, module);
          if (recovery.checkpoint) rebuild_module(setup_, module, recovery);
        }
      }
    } catch (const RunError& error) {
      EXPECT_STRNE(error.what(), "");
    }
  }
};

TEST_F(FuzzFiles, ModuleLog) { fuzz(100, layout::module_log(setup_.id), FileKind::kModuleLog, 150); }

TEST_F(FuzzFiles, ModuleLogWithCheckpoints) {
  fuzz(kChunkTicks + 300, layout::module_log(setup_.id), FileKind::kModuleLog, 20);
}

TEST_F(FuzzFiles, InputLog) { fuzz(100, layout::input_log(setup_.id), FileKind::kInputLog, 150); }

TEST_F(FuzzFiles, Outcome) { fuzz(40, layout::outcome(setup_.id), FileKind::kOutcome, 30); }

TEST_F(FuzzFiles, Chunk) {
  fuzz(kChunkTicks + 300, layout::run_folder(setup_.id) + "/record", FileKind::kChunk, 10);
}

}  // namespace
}  // namespace myelin::fuzz
