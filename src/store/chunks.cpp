#include "store/chunks.h"

#include <deque>
#include <utility>

#include "base/errors.h"
#include "base/hash.h"
#include "platform/record_file.h"
#include "store/layout.h"

namespace myelin {
namespace {

// Salted with its path, a chunk cannot pass for another.
Digest salt_of(const std::string& path) {
  return hash({reinterpret_cast<const std::uint8_t*>(path.data()), path.size()});
}

// None unless it is whole.
std::vector<ByteView> items_in(ByteView file, const std::string& path, StreamId stream) {
  ScannedFile scanned = scan_records(file, FileKind::kChunk, salt_of(path));
  if (!scanned.whole || scanned.records.size() != items_per_chunk(stream)) return {};
  return std::move(scanned.records);
}

// A node has no room for a large chunk beside its tail, so that is read in pieces.
constexpr std::size_t kPieceBytes = kAnswerBytesOverNetwork;

bool is_whole_by_pieces(Files& files, const std::string& path, StreamId stream, const VisitItem& visit) {
  const Digest salt = salt_of(path);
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
std::vector<Bytes> read_middle(Files& files, const std::string& path, std::size_t first,
                               std::size_t answer_bytes, StreamId stream) {
  const Digest salt = salt_of(path);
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
void frame_chunk(RunId run, StreamId stream, std::int64_t start, std::size_t first,
                 const std::vector<ByteView>& items, Write write) {
  MYELIN_CHECK(start % kChunkPositions == 0 && first + items.size() <= items_per_chunk(stream));
  const std::string path = layout::chunk(run, stream, start);
  const Digest salt = salt_of(path);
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
  if (std::cmp_greater(files.size(path), kPieceBytes)) return is_whole_by_pieces(files, path, stream, visit);
  const Bytes file = files.read_if_there(path);
  const std::vector<ByteView> items = items_in(file, path, stream);
  std::ranges::for_each(items, visit);
  return !items.empty();
}

bool is_whole_chunk(ByteView file, RunId run, StreamId stream, std::int64_t start) {
  return !items_in(file, layout::chunk(run, stream, start), stream).empty();
}

std::optional<CheckedFile> check_chunk(Files& files, const std::string& path, RunId run, StreamId stream,
                                       std::int64_t start) {
  const auto checked =
      check_records(files, path, FileKind::kChunk, salt_of(layout::chunk(run, stream, start)));
  return checked && checked->records == items_per_chunk(stream) ? checked : std::nullopt;
}

ChunkWriter::ChunkWriter(RunId run, StreamId stream, std::int64_t start, std::size_t most_buffered)
    : path_(layout::chunk(run, stream, start)),
      most_buffered_(most_buffered),
      lacking_(items_per_chunk(stream)),
      buffer_(file_header(FileKind::kChunk, salt_of(path_))) {}

void ChunkWriter::add(Files& files, ByteView item) {
  MYELIN_CHECK(lacking_ > 0);
  append_record(buffer_, item, salt_of(path_));
  const bool last = --lacking_ == 0;
  if (last && file_->is_unused()) return files.replace(path_, buffer_);
  if (!last && buffer_.size() <= most_buffered_) return;
  file_->append(files, buffer_);
  buffer_.clear();
  if (last) file_->put_in_place(files, path_);
}

Bytes mend_chunk(ByteView one, ByteView other, RunId run, StreamId stream, std::int64_t start) {
  return mend_records(one, other, FileKind::kChunk, salt_of(layout::chunk(run, stream, start)));
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<ByteView>& items) {
  MYELIN_CHECK(items.size() == items_per_chunk(stream));
  frame_chunk(run, stream, start, 0, items, std::bind_front(&Files::replace_with_parts, &files));
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<Bytes>& items) {
  write_chunk(files, run, stream, start, std::vector<ByteView>(items.begin(), items.end()));
}

void append_to_chunk(Files& files, const std::string& file, RunId run, StreamId stream, std::int64_t start,
                     std::size_t first, const std::vector<Bytes>& items) {
  frame_chunk(run, stream, start, first, std::vector<ByteView>(items.begin(), items.end()),
              [&](const std::string& /*path*/, std::span<const ByteView> parts) {
                for (const ByteView part : parts) files.append(file, part);
              });
}

std::vector<Bytes> read_chunk(Files& files, RunId run, StreamId stream, std::int64_t from,
                              std::size_t answer_bytes) {
  const std::string path = layout::chunk(run, stream, from);
  const std::size_t first = from % kChunkPositions / positions_per_item(stream);
  if (first > 0 && std::cmp_greater(files.size(path), answer_bytes))
    return read_middle(files, path, first, answer_bytes, stream);
  if (first == 0 && std::cmp_greater(files.size(path), std::max(answer_bytes, kPieceBytes))) {
    if (!is_whole_by_pieces(files, path, stream, [](ByteView) {})) return {};
    return read_middle(files, path, first, answer_bytes, stream);
  }
  const Bytes file = files.read_if_there(path);
  const std::vector<ByteView> all = items_in(file, path, stream);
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
