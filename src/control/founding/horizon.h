// How far modules can have computed from the samples that an input log has sealed. No module runs ahead of
// its input, so a tick past the horizon stems from entries that this log lacks, and one before it from none.
#pragma once

#include <span>

#include "protocol/feeds.h"

namespace myelin {

class Horizon {
 public:
  // `sealed` is by sensor. It and the model must outlive this. Throws DecodeError.
  Horizon(const Model& model, const Feeds& feeds, std::span<const Tick> sealed);

  // Of a copy that has the ticks before `end`.
  bool passed(ModuleId module, Tick end) const { return end > limits_[module].end; }
  // By taking in samples itself, and not only the spikes that followed from them.
  bool passed_directly(ModuleId module, Tick end) const { return end > direct_limits_[module].end; }
  // For a copy on that node that has passed it.
  std::string lack(ModuleId module, Tick end, const std::string& node) const;

 private:
  struct Limit {
    Tick end = INT64_MAX;
    std::uint32_t sensor = 0;
  };

  const Model& model_;
  std::span<const Tick> sealed_;
  std::vector<Limit> direct_limits_;
  std::vector<Limit> limits_;
};

}  // namespace myelin
