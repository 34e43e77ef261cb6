#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/types.h"

namespace myelin {

// The bytes that a node's modules have taken beyond the plan, for weights that interventions have set. Any
// thread may use it.
class ClaimedMemory : public std::enable_shared_from_this<ClaimedMemory> {
 public:
  using ByModule = std::map<ModuleId, std::int64_t>;

  // For all claims together. Until then there is no limit.
  void set_room(std::int64_t bytes);
  // It lasts as long as what is returned. Throws RunError if there is no room.
  std::shared_ptr<void> claim(ModuleId module, std::int64_t bytes);
  std::int64_t total() const;
  ByModule by_module() const;

 private:
  mutable std::mutex mutex_;
  std::int64_t room_ = INT64_MAX;
  std::int64_t total_ = 0;
  ByModule claims_;
};

}  // namespace myelin
