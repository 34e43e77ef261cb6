// A unit of a stored run as a file's bytes: read on one disk, and written to another. All calls block.
#pragma once

#include "archive/inventory.h"
#include "base/errors.h"
#include "platform/record_file.h"
#include "store/transfer.h"

namespace myelin::archive {

// These two are for immutable units. False if it is missing or damaged. Throws DiskError if it cannot be
// read.
std::string path_of(RunId run, const RepairUnit& unit);
bool has_intact(Files& files, RunId run, const RepairUnit& unit);
// The same for the file at `path`, which may come from a cache.
std::optional<CheckedFile> check_unit(Files& files, const std::string& path, RunId run,
                                      const RepairUnit& unit);

// Nothing unless the disk has a good copy that reaches as far as the unit says. Tails, and files of over
// `room` bytes, are left on the disk. Throws RunError.
std::optional<Payload> pack(Files& files, RunId run, const RepairUnit& unit, std::size_t room);
// Durable on return, and never in a file that a node in the run appends to. Throws RunError.
void install(Files& files, RunId run, const RepairUnit& unit, ByteView file);
// Likewise for a file beside neighbour_of(). It does nothing if the payload changed while it was copied.
void install(Files& files, RunId run, const RepairUnit& unit, TemporaryFile& file, Digest digest);
std::string neighbour_of(RunId run, const RepairUnit& unit);

// The first of these chunks that are intact and fit in `room` bytes. One that is not is for pack() to report.
std::vector<Bytes> pack_chunks(Files& files, RunId run, const std::vector<RepairUnit>& chunks,
                               std::size_t room);
// Like install(), for as many of the chunks as have contents.
void install_chunks(Files& files, RunId run, const std::vector<RepairUnit>& chunks,
                    const std::vector<Bytes>& contents);

// For a run that has two good copies by what was `seen` here. Drops the damaged units, cuts the damage out of
// the logs, which no node may then have open, and sets aside those that could not be read then or now.
void tidy(Files& files, RunId run, const Inventory& seen);

}  // namespace myelin::archive
