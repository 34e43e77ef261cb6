#include "control/founding/letting_go.h"

#include "base/hash.h"
#include "store/layout.h"
#include "store/run_on_disk.h"

namespace myelin {

Digest setup_stamp(Files& files, RunId run) {
  constexpr std::size_t kHeaders = 32;  // the second has the hash of the content
  return hash(files.read_part(layout::setup(run), 0, kHeaders));
}

void let_go_of_archived(Files& files, RunId run, Digest stamp, const std::string& path) {
  MYELIN_CHECK(path.starts_with(layout::record(run)) || path.starts_with(layout::snapshots(run)));
  MYELIN_CHECK(!path.starts_with(layout::record(run, kLogStream)));
  if (setup_stamp(files, run) != stamp) throw RunError("the run's setup has just changed");
  files.remove(path);
}

void let_go_of_old_chunks(Files& files, const Setup& setup, Tick saved) {
  const Tick kept = kept_from(setup.options, saved);
  for (const auto& [stream, starts] : list_chunks(files, setup.id)) {
    for (const Tick start : starts) {
      if (stream != kLogStream && start >= setup.options.first_tick && start < kept)
        files.remove(layout::chunk(setup.id, stream, start));
    }
  }
}

}  // namespace myelin
