// A run's folder may come from anyone. It is data, and must not lead a command to anything outside it.
#pragma once

#include "client/folder/run_folder.h"

namespace myelin {

// Throws InputError for a link or a special file.
void check_plain(const std::filesystem::path& path);

// For a command that is to write in the folder, or start its nodes. Throws InputError.
void check_stays_inside(const RunFolder& folder);

// The bytes of one of its descriptive files, to pass on. Nothing if it is missing, or is a link.
std::optional<Bytes> read_to_pass_on(const RunFolder& folder, const char* name);

}  // namespace myelin
