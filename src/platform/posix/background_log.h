#pragma once

#include <memory>

namespace spdlog {
class logger;
}

namespace myelin::posix {

// While it lives, a thread of its own writes the process's log, so a slow disk or a full pipe holds up
// nobody. Lines past a bounded backlog are counted and left out. No other thread may log while it begins or
// ends.
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  // Writes the backlog first.
  ~BackgroundLog();

 private:
  std::shared_ptr<spdlog::logger> direct_;
};

}  // namespace myelin::posix
