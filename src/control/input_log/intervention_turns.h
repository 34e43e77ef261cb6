#pragma once

#include "control/input_log/intervention_book.h"

namespace myelin {

// The leader's order for the interventions of a tick. Each comes after those that are logged already, unless
// its own program sent it before one of them. So no two machines need agree on the time.
class InterventionTurns {
 public:
  // That of a late one, which is listed last.
  static constexpr std::uint64_t kNone = UINT64_MAX;

  InterventionTurns() = default;
  explicit InterventionTurns(const InterventionBook::Waiting& waiting);

  std::uint64_t give(const InterventionKey& key);
  void forget_before(Tick tick) { given_.erase(given_.begin(), given_.lower_bound({tick})); }

 private:
  std::map<InterventionKey, std::uint64_t> given_;
  std::uint64_t last_ = 0;
};

}  // namespace myelin
