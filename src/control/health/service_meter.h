#pragma once

#include <map>

#include "protocol/messages.h"

namespace myelin {

// Tells from one node's reports how long it has lately taken over its work, whatever it had to wait for.
class ServiceMeter {
 public:
  void see(const msg::Report& report, Nanos now);

  // The time that a tick spends with this node: on the way in, waiting for a thread, stalled, and computing.
  // It is 0 until the node has computed.
  double service_ms() const;
  // Of its frames, when it last had any, or 0.
  double round_trip_ms() const { return round_trip_ms_; }
  // The threads that a live copy keeps busy in real time, or 0.
  double threads_used(ModuleId module) const;

 private:
  // Of a sum, the part that was added lately.
  struct Recent {
    double nanos = 0;
    double count = 0;
    void add(const TimeSum& before, const TimeSum& after, double kept);
  };

  std::optional<NodeUsage> last_;
  Nanos seen_at_ = 0;
  Recent round_trips_;
  Recent waking_;
  Recent computing_;
  Recent stalled_;
  double round_trip_ms_ = 0;
  std::map<ModuleId, double> threads_used_;
};

}  // namespace myelin
