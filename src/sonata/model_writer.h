#pragma once

#include "sonata/network.h"

namespace myelin::sonata {

// Writes the model file and those beside it into a folder that is new or empty, and returns the first. Throws
// InputError if the loader refuses the model, or DiskError. It then leaves nothing behind.
std::filesystem::path write_model(const Network& network, const std::filesystem::path& folder);

}  // namespace myelin::sonata
