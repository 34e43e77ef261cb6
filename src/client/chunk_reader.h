#pragma once

#include <functional>

#include "client/stream_reader.h"

namespace myelin {

// Reads a stream a chunk at a time, in order to copy it.
class ChunkReader {
 public:
  // The request begins with a chunk, and ends within what is saved.
  ChunkReader(StreamReader& reader, RecordStream::Request request, std::function<bool()> interrupted);

  // The next chunk's items, as far as the request goes. None after that. Throws RunError.
  std::vector<Bytes> next();

 private:
  StreamReader& reader_;
  const RecordStream::Request request_;
  const std::function<bool()> interrupted_;
  const StreamReader::Handle stream_ = reader_.open(request_);
  std::int64_t reached_ = request_.from;
};

}  // namespace myelin
