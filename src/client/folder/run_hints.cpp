#include "client/folder/run_hints.h"

#include <charconv>

namespace myelin {
namespace {

constexpr const char* kSavedOption = "saved";

}  // namespace

RunHints hints_of(const RunFolder& folder) {
  const RunManifest& manifest = folder.manifest();
  // Earlier releases listed no foundings, and their `stop` could leave a generation that no node has.
  const Setup& setup = *folder.setup();
  RunHints known{.generation = setup.foundings.empty() ? 0 : setup.generation,
                 .ordered_end = manifest.ordered_end()};
  if (const auto found = manifest.options.find(kSavedOption); found != manifest.options.end())
    std::from_chars(found->second.data(), found->second.data() + found->second.size(), known.saved);
  return known;
}

void remember_saved(RunFolder& folder, Tick saved) {
  // A local run's disks go wherever its folder does.
  if (folder.manifest().local || hints_of(folder).saved == saved || !RunFolder::holds_run(folder.path()))
    return;
  RunManifest manifest = folder.manifest();
  manifest.options[kSavedOption] = std::to_string(saved);
  folder.write_manifest(std::move(manifest));
}

}  // namespace myelin
