#pragma once

#include "view/watcher.h"

namespace myelin {

// In Prometheus's text format; docs/guide/view.md lists them. Figures that no node has told are left out.
std::string metrics_text(const Watcher::Snapshot& snapshot, std::uint64_t bytes_read);

}  // namespace myelin
