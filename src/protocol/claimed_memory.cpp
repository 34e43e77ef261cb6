#include "protocol/claimed_memory.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"

namespace myelin {

void ClaimedMemory::set_room(std::int64_t bytes) {
  const std::scoped_lock lock(mutex_);
  room_ = bytes;
}

std::shared_ptr<void> ClaimedMemory::claim(ModuleId module, std::int64_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (const std::int64_t left = std::max<std::int64_t>(room_ - total_, 0); bytes > left) {
    throw RunError(fmt::format(
        "the weights that were set need {} MB, and this node has {} MB to spare. Scale the projection "
        "instead, or give the nodes more memory",
        bytes / 1'000'000, left / 1'000'000));
  }
  total_ += bytes;
  claims_[module] += bytes;
  return {this, [self = shared_from_this(), module, bytes](void* /*same*/) {
            const std::scoped_lock later(self->mutex_);
            self->total_ -= bytes;
            self->claims_[module] -= bytes;
            if (self->claims_[module] == 0) self->claims_.erase(module);
          }};
}

std::int64_t ClaimedMemory::total() const {
  const std::scoped_lock lock(mutex_);
  return total_;
}

ClaimedMemory::ByModule ClaimedMemory::by_module() const {
  const std::scoped_lock lock(mutex_);
  return claims_;
}

}  // namespace myelin
