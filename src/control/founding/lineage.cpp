#include "control/founding/lineage.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "platform/record_file.h"
#include "store/layout.h"

namespace myelin {
namespace {

std::string lineage_path(RunId run) { return layout::run_folder(run) + "/lineage"; }

// Generation 0 descends from none, whatever its setup lists.
std::vector<Founding> own_foundings(const Setup& setup) {
  return setup.generation == 0 ? std::vector<Founding>() : setup.foundings;
}

void write_lineage(Files& files, const Setup& setup) {
  const std::string path = lineage_path(setup.id);
  const std::vector<Founding> foundings = own_foundings(setup);
  if (!foundings.empty() || files.exists(path))
    files.replace(path, single_record_file(FileKind::kSetup, encode(foundings), setup.id));
}

}  // namespace

void replace_setup(Files& files, const Setup& setup, ByteView its_file) {
  files.replace(layout::setup(setup.id), its_file);
  write_lineage(files, setup);
}

void mend_lineage(Files& files, const Setup& setup) {
  if (own_foundings(setup).empty()) return;
  const auto lineage = read_lineage(files, setup.id);
  if (lineage.present() != nullptr && lineage.present()->back().generation >= setup.generation) return;
  try {
    write_lineage(files, setup);
  } catch (const DiskError& error) {
    spdlog::warn("{}", error.what());
  }
}

Reading<std::vector<Founding>> read_lineage(Files& files, RunId run) {
  return Reading([&] {
    const Bytes file = files.read_if_there(lineage_path(run));
    const auto record = single_record(file, FileKind::kSetup, run);
    auto foundings = record ? decode<std::vector<Founding>>(*record) : std::vector<Founding>();
    return foundings.empty() ? std::nullopt : std::optional(std::move(foundings));
  });
}

}  // namespace myelin
