#pragma once

#include <filesystem>
#include <memory>

#include "platform/files.h"

namespace myelin {

std::unique_ptr<Files> open_files(const std::filesystem::path& root);

// Locks an existing folder or file until the result or the process ends. Null if it is locked already.
std::shared_ptr<void> lock_path(const std::filesystem::path& path);
// Whether a running node, or lock_path(), has the folder. Needs no write access and disturbs nobody.
bool data_in_use(const std::filesystem::path& data);

}  // namespace myelin

namespace myelin::posix {

// Creates a node's data folder, locks it for as long as the result lives, and removes what an interrupted
// replace() left behind. Throws RunError if another node has it.
std::shared_ptr<void> claim_data_folder(const std::filesystem::path& root);

}  // namespace myelin::posix
