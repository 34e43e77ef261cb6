#pragma once

#include <filesystem>
#include <memory>

#include "platform/files.h"

namespace myelin {

std::unique_ptr<Files> open_files(const std::filesystem::path& root);
// For a folder that is there, and is never made anew. While it is moved, removed or unmounted, nothing
// written counts and no file is called missing: those calls throw. So does this.
std::unique_ptr<Files> open_existing_files(const std::filesystem::path& root);

// Makes a folder and those above it, such that their names outlast a power cut. Throws DiskError.
void make_durable_folder(const std::filesystem::path& folder);
// The same for the name of a file or folder that has just been made or renamed.
void sync_into_parent(const std::filesystem::path& path);
// The name that a replace() which was cut short would have given that file, or else nothing.
std::string name_to_be(const std::string& temporary);
// NFS and FUSE give a removed file such a name until its last user has closed it. Its folder stays as long.
bool is_removed_but_open(const std::filesystem::path& file);

// NFS shows other machines only the locks on files that are open for writing, so a folder is locked by one.
inline constexpr const char* kLockFile = ".lock";

// Locks an existing folder until the result or the process ends. Null if it is locked already. Locks with
// different names do not exclude each other.
std::shared_ptr<void> lock_path(const std::filesystem::path& folder, const char* name = kLockFile);
// Whether a running node, or lock_path(), has the folder. Needs no write access and disturbs nobody.
bool data_in_use(const std::filesystem::path& data, const char* name = kLockFile);

}  // namespace myelin

namespace myelin::posix {

// Creates a node's data folder, locks it for as long as the result lives, and puts right what an interrupted
// replace() left behind. Throws RunError if another node has it.
std::shared_ptr<void> claim_data_folder(const std::filesystem::path& root);

}  // namespace myelin::posix
