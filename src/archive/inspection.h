#pragma once

#include <optional>

#include "archive/inventory.h"
#include "platform/files.h"
#include "protocol/inspection.h"
#include "store/archive_folder.h"

namespace myelin::archive {

// Reads those files afresh, and changes nothing. What cannot be read is among the answer's problems.
// With the logs it reads every list, snapshot and page, unless a Scrub has, and found those `suspects`.
msg::Inspection inspect_disk(Files& files, RunId run, const msg::Inspect& request,
                             const std::optional<std::vector<RepairUnit>>& suspects = std::nullopt);

// What that node is to look up in the archive.
const std::vector<ModuleId>& archived_modules(const msg::Inspect& request, const std::string& node);
// Adds it to the answer about its own disk. Throws DiskError, which is for add_archive_trouble().
msg::Inspection inspect_archive(ArchiveFolder& archive, const std::vector<ModuleId>& modules,
                                msg::Inspection found);
void add_archive_trouble(msg::Inspection& found, const std::string& trouble);

// Whether the file that names the node's run is there, but cannot be read.
bool is_current_run_damaged(Files& files);

}  // namespace myelin::archive
