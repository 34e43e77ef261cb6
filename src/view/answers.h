// What the page may ask about a run. It may be used from any thread.
#pragma once

#include "view/spike_sampler.h"
#include "view/watcher.h"

namespace myelin {

class Answers {
 public:
  explicit Answers(const RunFolder& folder) : folder_(folder), watcher_(folder), sampler_(folder.setup()) {}

  // What never changes: the modules, their links, the traces and the arena.
  nlohmann::ordered_json model() const;
  nlohmann::ordered_json state() const;
  // Spikes, rates and the rover's path up to a tick, or the saved mark. Throws RunError.
  nlohmann::ordered_json window(Tick to);
  // An actuator's or a probe's values in that window. Null if there is no such trace.
  nlohmann::ordered_json trace(std::size_t index, Tick to);
  std::string metrics() const;

 private:
  RunFolder folder_;
  Watcher watcher_;
  SpikeSampler sampler_;
};

}  // namespace myelin
