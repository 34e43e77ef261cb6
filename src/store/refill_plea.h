#pragma once

#include "protocol/run_context.h"

namespace myelin {

// Decides when a keeper asks for the chunk that it lacks to be recomputed. Only the first keeper does, once
// the second has said that it lacks the chunk too. The second then takes it from the first.
class RefillPlea {
 public:
  RefillPlea(RunContext& context, StreamId stream) : context_(context), stream_(stream) {}

  // The keeper has begun to ask for a chunk, or has got part of one.
  void begin_search();
  // An answer about that chunk.
  void hear(NodeId from, const msg::Items& items);
  // Asks for that position, whenever it is due.
  void poll(std::int64_t wanted);
  // The keeper lacks nothing now.
  void end() { is_supplied_ = twin_lacks_ = false; }

  Refill state() const;
  // What it lacks is being recomputed, or it is too soon to tell.
  bool is_hopeful() const;
  // The last items were recomputed, so asking all nodes for the next is of little use.
  bool is_supplied() const { return is_supplied_ && context_.refiller != kNoNode; }

 private:
  HolderRole role() const {
    return stream_ == kLogStream ? HolderRole::kNone : context_.placement.role(stream_, context_.self);
  }

  RunContext& context_;
  const StreamId stream_;
  Nanos searching_since_ = context_.now;
  bool twin_lacks_ = false;
  bool is_supplied_ = false;
  Nanos unread_until_ = INT64_MIN;  // what a node cannot read is not lost
  Nanos refused_until_ = INT64_MIN;
  Nanos ask_at_ = 0;
};

}  // namespace myelin
