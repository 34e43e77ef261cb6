#pragma once

#include <vector>

#include "launch/unique_fd.h"

namespace myelin {

// Cores for a node's compute threads to be pinned to, which no other node on this machine takes while this
// object lives. Without pins, the kernel wakes threads onto each other's cores while others stand idle.
class OwnCores {
 public:
  // One for each thread, or none if the process cannot have so many to itself and leave one for the rest.
  explicit OwnCores(unsigned threads);
  const std::vector<unsigned>& numbers() const { return numbers_; }

 private:
  std::vector<unsigned> numbers_;
  std::vector<UniqueFd> claims_;
};

}  // namespace myelin
