#include "control/lineage.h"

#include "base/codec.h"
#include "platform/record_file.h"
#include "store/layout.h"

namespace myelin {
namespace {

std::string lineage_path(RunId run) { return layout::run_folder(run) + "/lineage"; }

}  // namespace

void write_lineage(Files& files, const Setup& setup) {
  const std::string path = lineage_path(setup.id);
  if (!setup.foundings.empty() || files.exists(path))
    files.replace(path, single_record_file(FileKind::kSetup, encode(setup.foundings), setup.id));
}

std::vector<Founding> read_lineage(Files& files, RunId run) {
  const Bytes file = if_readable([&] { return files.read_if_there(lineage_path(run)); });
  const auto record = single_record(file, FileKind::kSetup, run);
  return record ? decode<std::vector<Founding>>(*record) : std::vector<Founding>();
}

}  // namespace myelin
