#pragma once

#include <functional>

#include "client/stream_reader.h"

namespace myelin {

// Reads a stream a chunk at a time, in order to copy it.
class ChunkReader {
 public:
  // The request begins with an item, and ends within what is saved.
  ChunkReader(StreamReader& reader, RecordStream::Request request, std::function<bool()> interrupted);

  // The items up to the end of their chunk or of the request, or fewer if they have `enough` bytes. None
  // after that. Throws RunError.
  std::vector<Bytes> next(std::size_t enough = SIZE_MAX);

 private:
  StreamReader& reader_;
  const RecordStream::Request request_;
  const std::function<bool()> interrupted_;
  const StreamReader::Handle stream_ = reader_.open(request_);
  std::int64_t reached_ = request_.from;
};

}  // namespace myelin
