#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace myelin::posix {

inline void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// How many descriptors one use may hold: `most`, or that part of the process's limit. Whatever callers do,
// some are then left for files and for the other nodes.
inline std::size_t descriptor_budget(std::size_t most, std::size_t divisor) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / divisor, 1, most);
}

}  // namespace myelin::posix
