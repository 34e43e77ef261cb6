// A unit of a stored run as a file's bytes: read on one disk, and written to another. All calls block.
#pragma once

#include "archive/inventory.h"
#include "base/errors.h"
#include "platform/files.h"

namespace myelin::archive {

// For a file that may have a bad sector: nothing in place of a DiskError.
template <class Read>
std::invoke_result_t<Read> if_readable(const Read& read) {
  try {
    return read();
  } catch (const DiskError&) {
    return {};
  }
}

// These two are for immutable units. Nothing if it is missing or damaged.
std::string path_of(RunId run, const RepairUnit& unit);
std::optional<Bytes> read_intact(Files& files, RunId run, const RepairUnit& unit);

// Nothing unless the disk has a good copy that reaches as far as the unit says. Throws RunError.
std::optional<Bytes> pack(Files& files, RunId run, const RepairUnit& unit);
// Durable on return, and never in a file that a node in the run appends to. Throws RunError.
void install(Files& files, RunId run, const RepairUnit& unit, ByteView file);

// Removes those of the immutable units that are still damaged.
void drop_damaged(Files& files, RunId run, const std::vector<RepairUnit>& units);
// Cuts the damage out of the run's logs, which no node may have open. All that could be read stays.
void tidy(Files& files, RunId run);

}  // namespace myelin::archive
