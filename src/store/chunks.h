// The record's files. Each holds one whole chunk of one stream, and never changes.
#pragma once

#include <functional>

#include "platform/files.h"
#include "protocol/blocks.h"

namespace myelin {

constexpr std::size_t items_per_chunk(StreamId stream) {
  return kChunkPositions / positions_per_item(stream);
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<ByteView>& items);
void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<Bytes>& items);
// For a new file in a folder that nobody reads yet. It is the caller's to sync.
void write_unsynced_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                          const std::vector<Bytes>& items);

using VisitItem = std::function<void(ByteView)>;
// Whether the file is there and whole. If not, what was visited counts for nothing. A large one is never all
// in memory. Throws DiskError if it cannot be read.
bool visit_chunk(Files& files, RunId run, StreamId stream, std::int64_t start, const VisitItem& visit);
bool is_whole_chunk(ByteView file, RunId run, StreamId stream, std::int64_t start);
// What two damaged copies make together, which may not be whole.
Bytes mend_chunk(ByteView one, ByteView other, RunId run, StreamId stream, std::int64_t start);

// The items from the one that holds `from` to the chunk's end, or as many as fill an answer. None if the
// file is missing or damaged. Past the start of a file that fills several answers, only damage to the
// answer counts. Throws DiskError if it cannot be read.
std::vector<Bytes> read_chunk(Files& files, RunId run, StreamId stream, std::int64_t from,
                              std::size_t answer_bytes = kAnswerBytesFromDisk);

}  // namespace myelin
