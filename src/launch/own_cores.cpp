#include "launch/own_cores.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "launch/cgroup_limits.h"

namespace myelin {
namespace {

// An abstract socket's name is free again when its process ends, however that happens.
bool claim(const UniqueFd& socket, unsigned core) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(name.sun_path + 1, "myelin-core-{}", core);
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

}  // namespace

OwnCores::OwnCores(unsigned threads) {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  // Under a quota, the cores are others' too.
  if (cgroup_limits().cores < CPU_COUNT(&allowed)) return;
  // From the last down, since the first ones tend to get the network's interrupts.
  for (unsigned core = CPU_SETSIZE, left = CPU_COUNT(&allowed); left > 1 && numbers_.size() < threads;) {
    if (!CPU_ISSET(--core, &allowed)) continue;
    --left;
    UniqueFd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!claim(socket, core)) continue;
    numbers_.push_back(core);
    claims_.push_back(std::move(socket));
  }
  if (numbers_.size() == threads) return;
  numbers_.clear();
  claims_.clear();
}

}  // namespace myelin
