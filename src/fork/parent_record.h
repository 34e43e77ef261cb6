#pragma once

#include <functional>

#include "client/stream_reader.h"

namespace myelin {

// The saved streams of the run that is forked.
struct ParentRecord {
  // Gives the items a chunk at a time, and then none. Throws RunError.
  using NextChunk = std::function<std::vector<Bytes>()>;

  Progress progress;
  std::function<NextChunk(StreamId stream, std::int64_t from, std::int64_t to)> read;

  // In order, for as long as `take` gives true.
  void for_each_entry(const std::function<bool(Entry)>& take) const;
};

// `reader` must outlive it.
ParentRecord record_of(StreamReader& reader, const std::function<bool()>& interrupted);

}  // namespace myelin
