#include "client/chunk_reader.h"

#include "base/errors.h"

namespace myelin {

ChunkReader::ChunkReader(StreamReader& reader, RecordStream::Request request,
                         std::function<bool()> interrupted)
    : reader_(reader), request_(request), interrupted_(std::move(interrupted)) {}

// Pieces end with their chunk at the latest.
std::vector<Bytes> ChunkReader::next() {
  std::vector<Bytes> items;
  for (const std::int64_t stop = std::min(reached_ + kChunkPositions, request_.to); reached_ < stop;) {
    if (interrupted_()) throw RunError("interrupted; nothing was kept");
    if (!reader_.wait(stream_, 100 * kMillisecond)) continue;
    std::optional<ItemRange> piece = reader_.next(stream_);
    if (!piece) throw RunError("the nodes that answer have less of the run than it saved");
    // A piece that begins within a block repeats it.
    if (piece->from % positions_per_item(request_.stream) != 0) items.pop_back();
    reached_ = piece->to;
    std::ranges::move(piece->items, std::back_inserter(items));
  }
  return items;
}

}  // namespace myelin
