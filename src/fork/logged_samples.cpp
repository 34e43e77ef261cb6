#include "fork/logged_samples.h"

namespace myelin {

void LoggedSamples::read_from(StreamReader reader) {
  stream_.reset();
  reader_ = std::move(reader);
}

Entry LoggedSamples::next_entry() {
  if (position_ >= piece_.to) {
    if (!stream_) stream_ = reader_->open({kLogStream, position_, reader_->progress().entries});
    std::optional<ItemRange> piece = reader_->next(stream_);
    if (!piece) throw RunError("the nodes that answer have less of the input log than the run saved");
    piece_ = std::move(*piece);
  }
  return decode_entry(piece_.items.at(position_++ - piece_.from));
}

void LoggedSamples::cover(Tick from, Tick to) {
  drop_before(from);
  while (!reach(to)) take(next_entry());
}

}  // namespace myelin
