#pragma once

#include <deque>

#include "protocol/entries.h"

namespace myelin {

// How a node's machine served it for a while, in shares of 1.
struct Service {
  double stolen = 0;  // of its cores' time
  double lost = 0;    // that, or if it is more, the compute threads' time awake without a core
  double busy = 0;    // of the compute threads' time

  bool is_bad() const { return lost > 0.2; }
};

// Nothing if no time has passed.
std::optional<Service> service_in(const MachineTimes& change, const NodeSpec& node);

// What the input log has said of each machine in the last minute or so.
class MachineHistory {
 public:
  explicit MachineHistory(const Setup& setup) : setup_(setup), readings_(setup.nodes.size()) {}

  void add(const Entry& entry);
  // Between the readings that lie closest around those ticks of the clock, as far as it has them.
  std::optional<Service> service(NodeId node, Tick from, Tick to) const;
  // Between its last two readings, and the tick of the first.
  std::optional<std::pair<Tick, Service>> newest(NodeId node) const;

 private:
  struct Reading {
    Tick tick;
    std::uint64_t incarnation;
    MachineTimes times;
  };

  const Setup& setup_;
  std::vector<std::deque<Reading>> readings_;  // by node, of one process under one clock
};

}  // namespace myelin
