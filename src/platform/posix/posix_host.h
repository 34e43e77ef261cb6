// A host on a real machine: TCP and UDP, encrypted under a shared key, a compute pool and disk threads.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "platform/host.h"

namespace myelin {

struct HostOptions {
  std::vector<Address> nodes;  // by Peer. Other processes may number them otherwise
  NodeId self = kNoNode;       // a client neither listens nor computes, and has no disk
  Bytes key;                   // any secret of at least 16 bytes
  unsigned compute_threads = 0;
  std::vector<unsigned> cores;  // one for each of those to be pinned to, or none
  std::filesystem::path data;
  std::int64_t memory_limit = 0;
};

class PosixHost : public Host {
 public:
  // A node is listening when this returns. Throws RunError if its address is taken or `data` is in use.
  static std::unique_ptr<PosixHost> open(const HostOptions& options);

  // Drives the actor on this thread until stop(), and returns with no job running: disk jobs are finished,
  // waiting compute jobs dropped, and no more `done` is called. Only a client may run again.
  virtual void run(Actor& actor) = 0;
  // The next three may be called from any thread.
  virtual void stop() = 0;
  // Runs `task` on the actor's thread, with a poll after it.
  virtual void post(std::function<void()> task) = 0;
  // Why the last connection to a node failed, such as a refusal or a wrong key. Empty while it stands.
  virtual std::string connection_error(NodeId node) = 0;
};

namespace posix {
// Whether a process on this machine listens where a node with that address would.
bool has_listener(const Address& address);
}  // namespace posix

}  // namespace myelin
