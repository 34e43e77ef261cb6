// Reads the input log's samples for modules that are computed in this process.
#pragma once

#include "client/stream_reader.h"
#include "retrace/sample_feeds.h"

namespace myelin {

class LoggedSamples : public SampleFeeds {
 public:
  using SampleFeeds::SampleFeeds;

  // Later entries come from this reader, whose run has saved the ticks that will be asked for.
  void read_from(StreamReader reader);
  // Makes the feeds hold what ticks [from, to) take in. Throws RunError.
  void cover(Tick from, Tick to);

 private:
  Entry next_entry();

  std::optional<StreamReader> reader_;
  StreamReader::Handle stream_;
  ItemRange piece_;
  std::int64_t position_ = 0;  // of the next entry
};

}  // namespace myelin
