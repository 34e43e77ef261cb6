#pragma once

#include "protocol/run_context.h"

namespace myelin {

// Tells the node's log what it has cost a copy to begin computing in a live run.
class Arrival {
 public:
  explicit Arrival(Nanos now) : began_(now) {}

  void count(const msg::Shipment& shipment);
  void tell(const RunContext& context, ModuleId module, Tick tick) const;

 private:
  Nanos began_;
  std::size_t bytes_ = 0;
};

}  // namespace myelin
