#include "fork/parent_record.h"

#include "client/chunk_reader.h"

namespace myelin {

void ParentRecord::for_each_entry(const std::function<bool(Entry)>& take) const {
  const NextChunk next = read(kLogStream, 0, progress.entries);
  for (std::vector<Bytes> items; !(items = next()).empty();) {
    for (const Bytes& item : items) {
      if (!take(decode_entry(item))) return;
    }
  }
}

ParentRecord record_of(StreamReader& reader, const std::function<bool()>& interrupted) {
  return {reader.progress(), [&reader, interrupted](StreamId stream, std::int64_t from, std::int64_t to) {
            return std::bind_front(
                &ChunkReader::next,
                std::make_shared<ChunkReader>(reader, RecordStream::Request{stream, from, to}, interrupted),
                SIZE_MAX);
          }};
}

}  // namespace myelin
