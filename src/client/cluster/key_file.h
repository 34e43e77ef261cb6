// The secret that a cluster's nodes and clients share.
#pragma once

#include <filesystem>

#include "base/types.h"

namespace myelin {

// A key file's bytes, without white space at their end. Throws InputError.
Bytes read_key(const std::filesystem::path& file);

// Writes a new random key that only its owner can read. Throws InputError rather than replace a file.
void write_new_key(const std::filesystem::path& file);

}  // namespace myelin
