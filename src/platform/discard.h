#pragma once

#include <memory>

#include "platform/host.h"

namespace myelin {

// Frees it on another thread. Giving back tens of megabytes would keep the actor from its messages for ticks.
template <class Bulk>
void discard(Host& host, Bulk bulk) {
  host.disk(
      DiskLane::kArchive, [held = std::make_shared<Bulk>(std::move(bulk))](Files& /*files*/) { *held = {}; },
      [] {});
}

}  // namespace myelin
