#pragma once

#include <set>

#include "protocol/run_context.h"

namespace myelin {

// Reads one stream in order from the nodes that hold it, a piece ahead.
class StreamTap {
 public:
  struct Piece {
    std::vector<Bytes> items;
    std::int64_t limit = 0;  // as in msg::Items
  };

  StreamTap(RunContext& context, StreamId stream, std::int64_t from)
      : context_(context), stream_(stream), next_(from) {}

  std::optional<Piece> take() { return std::exchange(piece_, std::nullopt); }
  // Whether it has taken the items.
  bool receive(NodeId from, msg::Items& items);
  void poll();

  std::int64_t position() const { return next_; }
  // Since when both of the module's keepers have said that they lack that, or kNever.
  Nanos lacked_since() const { return lacked_since_; }

 private:
  std::vector<NodeId> holders() const;

  RunContext& context_;
  const StreamId stream_;
  std::int64_t next_;
  std::optional<Piece> piece_;
  std::size_t turn_ = context_.self % 2;  // among the holders
  NodeId asked_ = kNoNode;
  Nanos ask_at_ = INT64_MIN;
  std::set<NodeId> lacking_;
  Nanos lacked_since_ = kNever;
};

}  // namespace myelin
