#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "platform/posix/socket.h"
#include "platform/posix/thread.h"

namespace myelin::posix {

// A step of a TLS handshake takes hundreds of microseconds, and a new leader is called by every node at once.
class HandshakeThread {
 public:
  HandshakeThread() = default;
  // Drops the steps that have not begun.
  ~HandshakeThread() {
    steps_.stop();
    thread_.join();
  }

  template <class Step>
  void submit(Step step) {
    asio::post(steps_, std::move(step));
  }

 private:
  asio::io_context steps_{1};
  asio::executor_work_guard<Executor> even_when_idle_{steps_.get_executor()};
  std::thread thread_ = start_thread("handshakes", [this] { steps_.run(); });
};

}  // namespace myelin::posix
