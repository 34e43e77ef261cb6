#pragma once

#include <array>
#include <optional>

#include "protocol/run_context.h"

namespace myelin {

// Tells the node's log what it has cost a copy to begin computing in a live run.
class Arrival {
 public:
  enum class Step : std::uint8_t { kAsked, kStateCame, kBuilt, kLoaded, kOnTime, kTookOver, kCounts };

  Arrival(const RunContext& context, ModuleId module) : context_(context), module_(module) {}

  void count(const msg::Shipment& shipment);
  // Only the first time counts. `tick` is the next that the copy computes.
  void note(Step step, Tick tick = -1);
  bool has_made(Step step) const { return made_[static_cast<std::size_t>(step)].has_value(); }
  // kNever if it has not been made.
  Nanos time_of(Step step) const { return made_[static_cast<std::size_t>(step)].value_or(kNever); }
  Nanos began() const { return began_; }

 private:
  std::string duration_until(Step step) const;

  const RunContext& context_;
  const ModuleId module_;
  const Nanos began_ = context_.now;
  std::array<std::optional<Nanos>, static_cast<std::size_t>(Step::kCounts) + 1> made_;
  std::size_t bytes_ = 0;
};

}  // namespace myelin
