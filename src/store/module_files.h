// A module's files that never change: the pieces of its synapse lists, its checkpoints' pages, its snapshots.
#pragma once

#include "platform/record_file.h"
#include "protocol/list_file.h"
#include "store/tail.h"

namespace myelin {

std::string path_of(RunId run, const FileId& id);
bool is_module_file(ByteView file, RunId run, const FileId& id);
// The file's bytes, or none if it is missing or damaged. Throws DiskError if it cannot be read.
Bytes read_module_file(Files& files, RunId run, const FileId& id);
// Nothing unless the file at `path` is that one, and whole. A snapshot is never all in memory for this.
std::optional<CheckedFile> check_module_file(Files& files, const std::string& path, RunId run,
                                             const FileId& id);
// For counting it as a copy: none either if a power cut could take it.
Bytes read_durable_file(Files& files, RunId run, const FileId& id);
// Only if it is read, and found damaged.
void drop_if_damaged(Files& files, RunId run, const FileId& id);
// Leaves a good file alone. Throws DecodeError unless `file` is that one.
void write_module_file(Files& files, RunId run, const FileId& id, ByteView file);

void write_list_pieces(Files& files, RunId run, const std::vector<msg::ListPiece>& pieces);
// Whether every piece is there and intact. They are added to `lists`, if given. Throws DecodeError.
bool read_lists(Files& files, const Setup& setup, ModuleId module, SynapseLists* lists = nullptr);
void remove_lists(Files& files, const Setup& setup, ModuleId module);

// Whether a page is to count as intact without being read.
using TrustPage = std::function<bool(const FileId&)>;
// Whether they can all be read now, and are intact.
bool has_pages(Files& files, const Setup& setup, const Checkpoint& checkpoint, const TrustPage& trust = {});
// The newest at or before `tick` that has them, or null.
CheckpointPtr whole_checkpoint_by(Files& files, const Setup& setup, const Tail& tail, Tick tick,
                                  const TrustPage& trust = {});
// The ticks of those in one folder, in order.
std::vector<Tick> list_pages(Files& files, RunId run, FileId::Kind kind, ModuleId module);
// Not the kept ones.
void remove_pages_before(Files& files, RunId run, ModuleId module, Tick tick);

}  // namespace myelin
