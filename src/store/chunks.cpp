#include "store/chunks.h"

#include <deque>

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

}  // namespace

bool is_whole_chunk(ByteView file, RunId run, StreamId stream, std::int64_t start) {
  return !items_in(file, layout::chunk(run, stream, start), stream).empty();
}

Bytes mend_chunk(ByteView one, ByteView other, RunId run, StreamId stream, std::int64_t start) {
  return mend_records(one, other, FileKind::kChunk, salt_of(layout::chunk(run, stream, start)));
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<ByteView>& items) {
  MYELIN_CHECK(start % kChunkPositions == 0 && items.size() == items_per_chunk(stream));
  const std::string path = layout::chunk(run, stream, start);
  const Digest salt = salt_of(path);
  // Small items are gathered, to spare writes. Large ones go from where they are, to spare memory.
  constexpr std::size_t kLargeItem = 64 << 10;
  std::deque<Bytes> gathered{file_header(FileKind::kChunk, salt)};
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
  files.replace_with_parts(path, parts);
}

void write_chunk(Files& files, RunId run, StreamId stream, std::int64_t start,
                 const std::vector<Bytes>& items) {
  write_chunk(files, run, stream, start, std::vector<ByteView>(items.begin(), items.end()));
}

std::vector<Bytes> read_chunk(Files& files, RunId run, StreamId stream, std::int64_t from,
                              std::size_t answer_bytes) {
  const std::string path = layout::chunk(run, stream, from);
  const Bytes file = files.read_if_there(path);
  const std::vector<ByteView> all = items_in(file, path, stream);
  if (all.empty()) return {};
  std::vector<Bytes> items;
  std::size_t bytes = 0;
  for (const ByteView item : std::span(all).subspan(from % kChunkPositions / positions_per_item(stream))) {
    bytes += items.emplace_back(item.begin(), item.end()).size();
    if (bytes >= answer_bytes) break;
  }
  return items;
}

}  // namespace myelin
