#pragma once

#include <map>

#include "protocol/blocks.h"
#include "protocol/run_context.h"

namespace myelin {

// A member's memory for large samples. Each place where they wait may take one *share*: the offers that it
// holds, the ledger's windows, and the entries that its disk has yet to put in chunks.
class SampleBudget {
 public:
  explicit SampleBudget(const RunContext& context) : context_(context) {}

  std::size_t share();
  // For padding seals. Each chunk ends with a snapshot of the recent samples, which a chunk should outweigh.
  std::size_t bytes_for_each_position() {
    return std::clamp<std::size_t>(share() / kChunkPositions, 4096, 8192);
  }

  // Whether an offer of that size can be held. Those that can wait leave room for the others.
  bool has_room(std::size_t bytes, bool can_wait) { return held_ + bytes <= share() / (can_wait ? 2 : 1); }
  void hold(std::size_t bytes) { held_ += bytes; }
  void release(std::size_t bytes) { held_ -= bytes; }

  // Modules need some ticks at once, whatever those weigh. So a paced run accepts only a share in that time.
  bool admits(Tick tick, std::size_t bytes);
  void note(const entry::Seal& seal);

 private:
  void give_back_what_is_free();

  const RunContext& context_;
  std::optional<std::int64_t> placement_version_;
  std::size_t share_ = 0;  // under that placement
  std::size_t held_ = 0;
  std::multimap<Tick, std::size_t> accepted_;  // lately
  Nanos warn_at_ = INT64_MIN;
  std::size_t untrimmed_bytes_ = 0;
};

}  // namespace myelin
