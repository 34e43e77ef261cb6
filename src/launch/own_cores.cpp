#include "launch/own_cores.h"

#include <fcntl.h>
#include <fmt/format.h>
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

// A lock on the core's byte ends likewise. A folder takes only shared ones, so this asks whether it is alone.
bool is_contested(const UniqueFd& folder, unsigned core) {
  struct flock byte{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = core, .l_len = 1};
  ::fcntl(folder.get(), F_OFD_SETLK, &byte);
  byte.l_type = F_WRLCK;
  return ::fcntl(folder.get(), F_OFD_GETLK, &byte) == 0 && byte.l_type != F_UNLCK;
}

}  // namespace

OwnCores::OwnCores(unsigned threads, const char* shared_folder) {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  // Under a quota, the cores are others' too.
  verdict_ = "its compute threads are not pinned, since it runs under a CPU quota";
  if (cgroup_limits().cores < CPU_COUNT(&allowed)) return;
  // From the last down, since the first ones tend to get the network's interrupts.
  for (unsigned core = CPU_SETSIZE, left = CPU_COUNT(&allowed); left > 1 && numbers_.size() < threads;) {
    if (!CPU_ISSET(--core, &allowed)) continue;
    --left;
    UniqueFd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    UniqueFd folder(::open(shared_folder, O_RDONLY | O_CLOEXEC));
    if (!claim(socket, core) || is_contested(folder, core)) continue;
    numbers_.push_back(core);
    claims_.push_back(std::move(socket));
    claims_.push_back(std::move(folder));
  }
  verdict_ = fmt::format("its compute threads are pinned to cores {}", fmt::join(numbers_, ", "));
  if (numbers_.size() == threads) return;
  verdict_ =
      fmt::format("its {} compute threads are not pinned, since only {} of its {} cores are free for them",
                  threads, numbers_.size(), CPU_COUNT(&allowed));
  numbers_.clear();
  claims_.clear();
}

}  // namespace myelin
