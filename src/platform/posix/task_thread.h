#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "platform/posix/socket.h"
#include "platform/posix/thread.h"

namespace myelin::posix {

// Runs tasks one at a time, in order.
class TaskThread {
 public:
  explicit TaskThread(std::string name) : thread_(start_thread(std::move(name), [this] { tasks_.run(); })) {}
  // Finishes every task first: what one was to write may exist nowhere else.
  ~TaskThread() {
    even_when_idle_.reset();
    thread_.join();
  }

  template <class Task>
  void submit(Task task) {
    asio::post(tasks_, std::move(task));
  }

 private:
  asio::io_context tasks_{1};
  asio::executor_work_guard<Executor> even_when_idle_{tasks_.get_executor()};
  std::thread thread_;
};

}  // namespace myelin::posix
