// The record's files. Each holds one whole chunk of one stream, and never changes.
#pragma once

#include <functional>

#include "platform/record_file.h"
#include "platform/temporary_file.h"
#include "protocol/blocks.h"

namespace myelin {

constexpr std::size_t items_per_chunk(StreamId stream) {
  return kChunkPositions / positions_per_item(stream);
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<ByteView>& items);
void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<Bytes>& items);
// Adds a chunk's items from number `first` on to a new `file` that nobody reads yet. It is the caller's to
// sync.
void append_to_chunk(Files& files, const std::string& file, RunId run, StreamId stream, std::int64_t start,
                     std::size_t first, const std::vector<Bytes>& items);

// Writes a chunk item by item, with a megabyte of it in memory. Its calls throw DiskError.
class ChunkWriter {
 public:
  ChunkWriter(RunId run, StreamId stream, std::int64_t start, std::size_t most_buffered = kBufferBytes);
  static constexpr std::size_t kBufferBytes = 1 << 20;

  // With the last one the chunk is in place, and durable.
  void add(Files& files, ByteView item);
  // It is the caller's to discard, if the chunk stays unfinished.
  const std::shared_ptr<TemporaryFile>& file() const { return file_; }

 private:
  const RunId run_;
  const StreamId stream_;
  const std::int64_t start_;
  const std::string path_;
  const std::shared_ptr<TemporaryFile> file_ = std::make_shared<TemporaryFile>(path_);
  const std::size_t most_buffered_;
  std::size_t lacking_;
  Digest salt_ = 0;  // from the first item on
  Bytes buffer_;
};

using VisitItem = std::function<void(ByteView)>;
// Whether the file is there and whole. If not, what was visited counts for nothing. A large one is never all
// in memory. Throws DiskError if it cannot be read.
bool visit_chunk(Files& files, RunId run, StreamId stream, std::int64_t start, const VisitItem& visit);
// Whether it would be on that disk.
bool is_whole_chunk(Files& files, ByteView file, RunId run, StreamId stream, std::int64_t start);
// Whether the file at `path` begins like a chunk that `writer` wrote first. Throws DiskError.
bool is_chunk_by(Files& files, const std::string& path, RunId writer, StreamId stream, std::int64_t start);
// The same for the file at `path`, which is read a part at a time. Throws DiskError.
std::optional<CheckedFile> check_chunk(Files& files, const std::string& path, RunId run, StreamId stream,
                                       std::int64_t start);
// What two damaged copies make together, which may not be whole.
Bytes mend_chunk(Files& files, ByteView one, ByteView other, RunId run, StreamId stream, std::int64_t start);

// The items from the one that holds `from` to the chunk's end, or as many as fill an answer. None if the
// file is missing or damaged. Past the start of a file that fills several answers, only damage to the
// answer counts. Throws DiskError if it cannot be read.
std::vector<Bytes> read_chunk(Files& files, RunId run, StreamId stream, std::int64_t from,
                              std::size_t answer_bytes = kAnswerBytesFromDisk);

}  // namespace myelin
