#include "client/chunk_reader.h"

#include "base/errors.h"

namespace myelin {

ChunkReader::ChunkReader(StreamReader& reader, RecordStream::Request request,
                         std::function<bool()> interrupted)
    : reader_(reader), request_(request), interrupted_(std::move(interrupted)) {}

// Pieces end with their chunk at the latest.
std::vector<Bytes> ChunkReader::next(std::size_t enough) {
  const std::int64_t stop = std::min(round_down(reached_, kChunkPositions) + kChunkPositions, request_.to);
  const std::int64_t step = positions_per_item(request_.stream);
  std::vector<Bytes> items;
  for (std::size_t bytes = 0; reached_ < stop && (bytes < enough || reached_ % step != 0);) {
    if (interrupted_()) throw RunError("interrupted; nothing was kept");
    if (!reader_.wait(stream_, 100 * kMillisecond)) continue;
    std::optional<ItemRange> piece = reader_.next(stream_);
    if (!piece) throw RunError("the nodes that answer have less of the run than it saved");
    // A piece that begins within a block repeats it.
    if (piece->from % step != 0) items.pop_back();
    reached_ = piece->to;
    for (Bytes& item : piece->items) bytes += items.emplace_back(std::move(item)).size();
  }
  return items;
}

}  // namespace myelin
