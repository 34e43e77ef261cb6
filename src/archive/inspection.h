#pragma once

#include "archive/inventory.h"
#include "platform/files.h"
#include "protocol/inspection.h"

namespace myelin::archive {

// Reads those files afresh, and changes nothing. What cannot be read is among the answer's problems.
msg::Inspection inspect_disk(Files& files, RunId run, const msg::Inspect& request);

// Whether the file that names the node's run is there, but cannot be read.
bool is_current_run_damaged(Files& files);

}  // namespace myelin::archive
