#include "store/chunks.h"

#include <deque>
#include <utility>

#include "base/errors.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "store/ancestors.h"
#include "store/layout.h"

namespace myelin {
namespace {

constexpr std::size_t kFileHeaderBytes = 16;

// Salted with its path in the run that wrote it first, a chunk cannot pass for another.
Digest salt_by(RunId writer, StreamId stream, std::int64_t start) {
  const std::string path = layout::chunk(writer, stream, start);
  return hash({reinterpret_cast<const std::uint8_t*>(path.data()), path.size()});
}

bool has_salt(ByteView file, Digest salt) {
  return scan_records(file.first(std::min(file.size(), kFileHeaderBytes)), FileKind::kChunk, salt).whole;
}

Digest salt_to_write(Files& files, RunId run, StreamId stream, std::int64_t start) {
  return salt_by(writer_of(files, run, stream, start), stream, start);
}

// A disk that had no note of the fork's ancestors has written their chunks as its own.
Digest salt_of(Files& files, ByteView file, RunId run, StreamId stream, std::int64_t start) {
  const Digest own = salt_by(run, stream, start);
  return file.empty() || has_salt(file, own) ? own : salt_to_write(files, run, stream, start);
}

Digest salt_at(Files& files, const std::string& path, RunId run, StreamId stream, std::int64_t start) {
  const RunId writer = writer_of(files, run, stream, start);
  return salt_by(writer == run || is_chunk_by(files, path, run, stream, start) ? run : writer, stream, start);
}

// None unless it is whole.
std::vector<ByteView> items_in(Files& files, ByteView file, RunId run, StreamId stream, std::int64_t start) {
  ScannedFile scanned = scan_records(file, FileKind::kChunk, salt_of(files, file, run, stream, start));
  if (!scanned.whole || scanned.records.size() != items_per_chunk(stream)) return {};
  return std::move(scanned.records);
}

// A node has no room for a large chunk beside its tail, so that is read in pieces.
constexpr std::size_t kPieceBytes = kAnswerBytesOverNetwork;

bool is_whole_by_pieces(Files& files, const std::string& path, Digest salt, StreamId stream,
                        const VisitItem& visit) {
  std::size_t offset = file_header(FileKind::kChunk, salt).size();
  if (!scan_records(files.read_part(path, 0, offset), FileKind::kChunk, salt).whole) return false;
  for (std::size_t items = 0, wanted = kPieceBytes;;) {
    const Bytes piece = files.read_part(path, offset, wanted);
    if (piece.empty()) return items == items_per_chunk(stream);
    ByteView rest = piece;
    for (; const std::optional<ByteView> record = first_record(rest, salt); ++items) {
      visit(*record);
      rest = rest.subspan(kRecordHeaderBytes + record->size());
    }
    const std::size_t next = framed_size(rest, salt).value_or(0);
    if (rest.size() == piece.size() && next <= wanted) return false;
    offset += piece.size() - rest.size();
    wanted = std::max(next, kPieceBytes);
  }
}

// Reading it all for each answer would take the square of its length.
std::vector<Bytes> read_middle(Files& files, const std::string& path, Digest salt, std::size_t first,
                               std::size_t answer_bytes, StreamId stream) {
  std::vector<Bytes> items;
  std::size_t offset = file_header(FileKind::kChunk, salt).size();
  // Small items share a read, and of large ones that are not asked for only the headers are read.
  constexpr std::size_t kSharedRead = 128 << 10;
  std::size_t least_read = kSharedRead;
  Bytes buffer;
  std::size_t buffered_from = 0;
  const auto at_offset = [&](std::size_t size) {
    if (offset + size > buffered_from + buffer.size()) {
      buffer = files.read_part(path, offset, std::max(size + kRecordHeaderBytes, least_read));
      buffered_from = offset;
    }
    return ByteView(buffer).subspan(offset - buffered_from);
  };
  for (std::size_t item = 0, bytes = 0; item < items_per_chunk(stream) && bytes < answer_bytes; ++item) {
    const auto size = framed_size(at_offset(kRecordHeaderBytes), salt);
    if (!size) return {};
    least_read = *size < kSharedRead / 4 ? kSharedRead : 0;
    if (item >= first) {
      const std::optional<ByteView> record = first_record(at_offset(*size), salt);
      if (!record) return {};
      bytes += items.emplace_back(record->begin(), record->end()).size();
    }
    offset += *size;
  }
  return items;
}

// Calls write(path, the file's parts).
template <class Write>
void frame_chunk(Files& files, RunId run, StreamId stream, std::int64_t start, std::size_t first,
                 const std::vector<ByteView>& items, Write write) {
  MYELIN_CHECK(start % kChunkPositions == 0 && first + items.size() <= items_per_chunk(stream));
  const std::string path = layout::chunk(run, stream, start);
  const Digest salt = salt_to_write(files, run, stream, start);
  // Small items are gathered, to spare writes. Large ones go from where they are, to spare memory.
  constexpr std::size_t kLargeItem = 64 << 10;
  std::deque<Bytes> gathered{first == 0 ? file_header(FileKind::kChunk, salt) : Bytes()};
  std::vector<ByteView> parts;
  for (const ByteView item : items) {
    append_record_header(gathered.back(), item, salt);
    if (item.size() < kLargeItem) {
      append(gathered.back(), item);
    } else {
      parts.insert(parts.end(), {gathered.back(), item});
      gathered.emplace_back();
    }
  }
  parts.emplace_back(gathered.back());
  write(path, parts);
}

}  // namespace

bool visit_chunk(Files& files, RunId run, StreamId stream, std::int64_t start, const VisitItem& visit) {
  const std::string path = layout::chunk(run, stream, start);
  if (std::cmp_greater(files.size(path), kPieceBytes))
    return is_whole_by_pieces(files, path, salt_at(files, path, run, stream, start), stream, visit);
  const Bytes file = files.read_if_there(path);
  const std::vector<ByteView> items = items_in(files, file, run, stream, start);
  std::ranges::for_each(items, visit);
  return !items.empty();
}

bool is_whole_chunk(Files& files, ByteView file, RunId run, StreamId stream, std::int64_t start) {
  return !items_in(files, file, run, stream, start).empty();
}

bool is_chunk_by(Files& files, const std::string& path, RunId writer, StreamId stream, std::int64_t start) {
  return files.exists(path) &&
         has_salt(files.read_part(path, 0, kFileHeaderBytes), salt_by(writer, stream, start));
}

std::optional<CheckedFile> check_chunk(Files& files, const std::string& path, RunId run, StreamId stream,
                                       std::int64_t start) {
  const auto checked = check_records(files, path, FileKind::kChunk, salt_at(files, path, run, stream, start));
  return checked && checked->records == items_per_chunk(stream) ? checked : std::nullopt;
}

ChunkWriter::ChunkWriter(RunId run, StreamId stream, std::int64_t start, std::size_t most_buffered)
    : run_(run),
      stream_(stream),
      start_(start),
      path_(layout::chunk(run, stream, start)),
      most_buffered_(most_buffered),
      lacking_(items_per_chunk(stream)) {}

void ChunkWriter::add(Files& files, ByteView item) {
  MYELIN_CHECK(lacking_ > 0);
  if (lacking_ == items_per_chunk(stream_)) {
    salt_ = salt_to_write(files, run_, stream_, start_);
    buffer_ = file_header(FileKind::kChunk, salt_);
  }
  append_record(buffer_, item, salt_);
  const bool last = --lacking_ == 0;
  if (last && file_->is_unused()) return files.replace(path_, buffer_);
  if (!last && buffer_.size() <= most_buffered_) return;
  file_->append(files, buffer_);
  buffer_.clear();
  if (last) file_->put_in_place(files, path_);
}

Bytes mend_chunk(Files& files, ByteView one, ByteView other, RunId run, StreamId stream, std::int64_t start) {
  return mend_records(one, other, FileKind::kChunk,
                      salt_of(files, one.empty() ? other : one, run, stream, start));
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<ByteView>& items) {
  MYELIN_CHECK(items.size() == items_per_chunk(stream));
  frame_chunk(files, run, stream, start, 0, items, std::bind_front(&Files::replace_with_parts, &files));
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<Bytes>& items) {
  write_chunk(files, run, stream, start, std::vector<ByteView>(items.begin(), items.end()));
}

void append_to_chunk(Files& files, const std::string& file, RunId run, StreamId stream, std::int64_t start,
                     std::size_t first, const std::vector<Bytes>& items) {
  frame_chunk(files, run, stream, start, first, std::vector<ByteView>(items.begin(), items.end()),
              [&](const std::string& /*path*/, std::span<const ByteView> parts) {
                for (const ByteView part : parts) files.append(file, part);
              });
}

std::vector<Bytes> read_chunk(Files& files, RunId run, StreamId stream, std::int64_t from,
                              std::size_t answer_bytes) {
  const std::string path = layout::chunk(run, stream, from);
  const std::size_t first = from % kChunkPositions / positions_per_item(stream);
  if (std::cmp_greater(files.size(path), first > 0 ? answer_bytes : std::max(answer_bytes, kPieceBytes))) {
    const Digest salt = salt_at(files, path, run, stream, from);
    if (first == 0 && !is_whole_by_pieces(files, path, salt, stream, [](ByteView) {})) return {};
    return read_middle(files, path, salt, first, answer_bytes, stream);
  }
  const Bytes file = files.read_if_there(path);
  const std::vector<ByteView> all = items_in(files, file, run, stream, from);
  if (all.empty()) return {};
  std::vector<Bytes> items;
  std::size_t bytes = 0;
  for (const ByteView item : std::span(all).subspan(first)) {
    bytes += items.emplace_back(item.begin(), item.end()).size();
    if (bytes >= answer_bytes) break;
  }
  return items;
}

}  // namespace myelin
