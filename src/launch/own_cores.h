#pragma once

#include <string>
#include <vector>

#include "launch/unique_fd.h"

namespace myelin {

// Cores for a node's compute threads to be pinned to, which no other node on this machine takes while this
// object lives. Without pins, the kernel wakes threads onto each other's cores while others stand idle.
class OwnCores {
 public:
  // One for each thread, or none if the process cannot have so many to itself and leave one for the rest.
  // Nodes see each other's claims if they share a network namespace or that folder, to which nothing is
  // written.
  explicit OwnCores(unsigned threads, const char* shared_folder = "/dev/shm");
  const std::vector<unsigned>& numbers() const { return numbers_; }
  // For the node's log: which cores, or why none.
  const std::string& verdict() const { return verdict_; }

 private:
  std::vector<unsigned> numbers_;
  std::vector<UniqueFd> claims_;
  std::string verdict_;
};

}  // namespace myelin
