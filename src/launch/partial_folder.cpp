#include "launch/partial_folder.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/errors.h"
#include "client/folder/run_folder.h"

namespace myelin {

namespace fs = std::filesystem;

PartialFolder::PartialFolder(const fs::path& out)
    : out_((fs::weakly_canonical(fs::absolute(out)) / "").parent_path()) {
  std::error_code unreadable;
  path_ = fmt::format("{}{}partial-{}", out_.string(), fs::exists(out_, unreadable) ? "/" : ".", getpid());
  if (fs::exists(path_, unreadable)) throw InputError("cannot create " + path_.string() + ": it exists");
  make_output_folder(path_);
}

PartialFolder::~PartialFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

void PartialFolder::publish() {
  if (fs::exists(out_)) return move_entries();
  fs::rename(path_, out_);
  sync_into_parent(out_);
}

void PartialFolder::move_entries() {
  const RunClaim claim(out_);
  const std::vector<fs::path> entries(fs::directory_iterator(path_), {});
  for (const fs::path& entry : entries) {
    if (const fs::path place = out_ / entry.filename(); exists(fs::symlink_status(place)))
      throw InputError(place.string() + " has appeared meanwhile, and is in the way");
  }
  const auto move_out = [&](const fs::path& name) {
    fs::rename(path_ / name, out_ / name);
    sync_into_parent(out_ / name);
  };
  for (const fs::path& entry : entries) {
    if (entry.filename() != run_file::kManifest) move_out(entry.filename());
  }
  move_out(run_file::kManifest);  // only with it is the folder a run
}

}  // namespace myelin
