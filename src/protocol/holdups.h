// Why ticks were late: what a copy notes as it computes, and what the input log keeps of it.
#pragma once

#include "protocol/feeds.h"
#include "protocol/setup.h"

namespace myelin {

// For each tick of a block, or empty if the copy always had over half its lead left. Where one job computed
// several ticks, the first has it all.
struct Holdups {
  NodeId node = 0;                       // that computed them
  std::vector<FeedId> waited_for;        // last, or kNoFeed
  std::vector<std::int32_t> compute_us;  // with the wait for a thread
  std::vector<std::int32_t> stalled_us;  // since the tick before, in which the node's own thread did not run
  MYELIN_FIELDS(node, waited_for, compute_us, stalled_us)

  bool empty() const { return waited_for.empty(); }
  void append(const Holdups& other, std::size_t index) {
    node = other.node;
    waited_for.push_back(other.waited_for[index]);
    compute_us.push_back(other.compute_us[index]);
    stalled_us.push_back(other.stalled_us[index]);
  }
  bool fits(std::size_t ticks) const {
    const std::size_t size = empty() ? 0 : ticks;
    return waited_for.size() == size && compute_us.size() == size && stalled_us.size() == size;
  }
};

// Holdups are kept of blocks with a tick later than this.
inline std::int32_t notable_lateness_us(const RunOptions& options) {
  return static_cast<std::int32_t>(-options.lead / 2 / kMicrosecond);
}

// Where time was lost.
struct OverrunCause {
  enum class Kind : std::uint8_t {
    kUnknown,   // the ticks before are not known
    kCompute,   // a module's ticks took over 1 ms each
    kStall,     // a node was paused, or starved of processor time
    kFeed,      // a frame came late, though its sender had finished
    kGap,       // nobody was computing a module
    kOverload,  // a node had too many modules. It is not logged, since only readers find it
  };
  Kind kind = Kind::kUnknown;
  std::uint32_t index = 0;  // the module, or the feed
  NodeId node = 0;          // of kCompute and kStall
  MYELIN_FIELDS(kind, index, node)
  auto operator<=>(const OverrunCause&) const = default;
};

// Time that a cause lost, and that the run has yet to win back.
struct TimeLoss {
  OverrunCause cause;
  std::int64_t us = 0;
  MYELIN_FIELDS(cause, us)
};

struct Blame {
  OverrunCause cause;
  std::uint32_t ticks = 0;  // late ones, of which it lost the greatest part
  MYELIN_FIELDS(cause, ticks)
};

// Late ticks went no faster than their spikes came round these links.
struct LateLoop {
  std::vector<LinkId> links;  // in order, from the least on
  std::uint32_t ticks = 0;
  MYELIN_FIELDS(links, ticks)
};

}  // namespace myelin
