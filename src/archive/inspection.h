#pragma once

#include <optional>

#include "archive/inventory.h"
#include "platform/files.h"
#include "protocol/inspection.h"

namespace myelin::archive {

// Reads those files afresh, and changes nothing. What cannot be read is among the answer's problems.
// With the logs it reads every list, snapshot and page, unless a Scrub has, and found those `suspects`.
msg::Inspection inspect_disk(Files& files, RunId run, const msg::Inspect& request,
                             const std::optional<std::vector<RepairUnit>>& suspects = std::nullopt);

// Whether the file that names the node's run is there, but cannot be read.
bool is_current_run_damaged(Files& files);

}  // namespace myelin::archive
