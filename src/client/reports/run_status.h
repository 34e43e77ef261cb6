#pragma once

#include <nlohmann/json.hpp>

#include "client/cluster/cluster_view.h"
#include "client/folder/run_folder.h"

namespace myelin {

// What `myelin status --json` prints; docs/guide/reading.md lists the fields. Silent nodes are no error: if
// none answers, the phase is "unknown".
nlohmann::ordered_json run_status(const RunFolder& folder);

// The same from a view that has been surveying, at a local time. It reads no disk, so without a leader the
// copies are not counted.
nlohmann::ordered_json describe_run(const RunFolder& folder, const ClusterView& cluster, Nanos now);

}  // namespace myelin
