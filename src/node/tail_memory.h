#pragma once

#include "platform/lifeline.h"
#include "protocol/run_context.h"

namespace myelin {

// Keeps all of a node's tails together within its memory.
class TailMemory {
 public:
  explicit TailMemory(RunContext& context) : context_(context) {}

  // The bytes that they may have in memory. The plan has room for those that are `usual`, unless the modules
  // fire more than it expected.
  std::size_t budget(std::size_t usual);
  // Whether tails of that many bytes, spilled or not, leave too little for more than saving needs.
  bool is_short(std::size_t bytes, std::size_t usual);

 private:
  void measure_room(bool is_member);
  double unclaimed() const { return spare_ - static_cast<double>(context_.claimed_memory->total()); }
  // The rest is for the copies that a repair or a founding makes of the tails.
  double room() const { return unclaimed() / 4; }
  void give_back_what_is_free();

  RunContext& context_;
  std::optional<std::pair<std::int64_t, bool>> role_;  // the placement's version, and whether it is a member
  double spare_ = 0;                                   // in that role
  double planned_ = 0;                                 // likewise, for this node's copies
  double most_bytes_ = 0;
  Nanos give_back_at_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
