#pragma once

#include "base/errors.h"
#include "client/folder/run_folder.h"

namespace myelin {

// What `look` finds in the folder as it is now. Nodes that start rewrite their files, so it looks again if a
// local run is started meanwhile, unless the finding `stands` anyway. The same goes for a RunError.
auto steady_look(const RunFolder& folder, const auto& look, const auto& stands) {
  constexpr int kMostLooks = 10;
  for (int count = 0; count < kMostLooks; ++count) {
    const RunFolder before = folder.as_it_is_now();
    // Each start writes new ports, before any node runs.
    const auto started = [&] { return folder.as_it_is_now().manifest().ports != before.manifest().ports; };
    try {
      auto found = look(before);
      if (stands(found) || !started()) return found;
    } catch (const RunError&) {
      if (!started()) throw;
    }
  }
  throw RunError("the run was started again each time that its files were being read: try again");
}

}  // namespace myelin
