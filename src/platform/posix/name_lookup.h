#pragma once

#include <functional>
#include <memory>

#include "platform/posix/posix_host.h"
#include "platform/posix/socket.h"

namespace myelin::posix {

// Looks one address up, on a thread that nobody waits for. Asio's own look-ups share one thread, where a slow
// name would hold up all others, and the process's end.
class NameLookup {
 public:
  using Endpoints = std::vector<asio::ip::tcp::endpoint>;
  using Done = std::function<void(std::error_code, Endpoints)>;

  // `done` runs later on the executor, unless this has been destroyed by then.
  NameLookup(const Executor& executor, Address address, Done done);
  NameLookup(const NameLookup&) = delete;
  ~NameLookup();

 private:
  struct Caller;
  std::shared_ptr<Caller> caller_;
};

}  // namespace myelin::posix
