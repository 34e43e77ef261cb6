#include "client/folder/run_hints.h"
#include "base/text.h"

#include <charconv>

namespace myelin {
namespace {

constexpr const char* kSavedOption = "saved";
constexpr const char* kStoppedOption = "stopped_at";

}  // namespace

RunHints hints_of(const RunFolder& folder) {
  const RunManifest& manifest = folder.manifest();
  // Earlier releases listed no foundings, and their `stop` could leave a generation that no node has.
  const Setup& setup = *folder.setup();
  RunHints known{.generation = setup.foundings.empty() ? 0 : setup.generation,
                 .ordered_end = manifest.ordered_end()};
  if (const auto found = manifest.options.find(kSavedOption); found != manifest.options.end())
    std::from_chars(found->second.data(), found->second.data() + found->second.size(), known.saved);
  // Unless the run has been seen to go on from there.
  if (const auto found = manifest.options.find(kStoppedOption); found != manifest.options.end()) {
    const Tick stopped = parse_number<Tick>(found->second).value_or(kMaxTick);
    if (stopped >= known.saved) known.ordered_end = std::min(known.ordered_end, stopped);
  }
  return known;
}

void remember_stop(RunFolder& folder, std::optional<Tick> saved) {
  RunManifest manifest = folder.manifest();
  saved ? void(manifest.options[kStoppedOption] = std::to_string(*saved))
        : void(manifest.options.erase(kStoppedOption));
  if (manifest.options != folder.manifest().options) folder.write_manifest(std::move(manifest));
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
