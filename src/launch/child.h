// A child process that is started again whenever it dies.
#pragma once

#include <span>

#include "base/types.h"
#include "launch/child_process.h"

namespace myelin {

class Child {
 public:
  // A run that goes on without a child is left to, unless that child is `essential`. One that `ends_with_run`
  // may see the run's end before its parent does, so its success is no news.
  Child(std::string name, std::vector<std::string> arguments, std::filesystem::path log, bool essential,
        bool ends_with_run = false);

  pid_t pid() const { return pid_; }  // 0 while it is not running

  // Starts it when it is due, and returns the news of a death. Throws RunError once it keeps dying while the
  // saved mark stands still.
  std::optional<std::string> tend(Tick saved);

  // Waits up to `grace` for them to exit by themselves, then asks them to, and kills those that stay. It
  // names any that outlast even that, and leaves them.
  static void end(std::span<Child> children, Nanos grace);

 private:
  std::string bury(const Exit& exit, Tick saved);

  std::string name_;
  std::vector<std::string> arguments_;
  std::filesystem::path log_;
  bool essential_;
  bool ends_with_run_;
  pid_t pid_ = 0;
  Nanos started_ = 0;
  Nanos due_ = 0;
  int failures_ = 0;  // in a row, soon after the start and by its own doing
  Tick saved_at_death_ = -1;
  int fruitless_deaths_ = 0;
};

// Ends the processes that a command which has died left writing to these logs.
void end_orphans(const std::vector<std::filesystem::path>& logs);
// Ends the writer of this file, if it was started with this as its last argument.
void end_writer_of(const std::filesystem::path& file, const std::string& command);
// Ends those that write to any log in this folder, and `also` unless it is 0, if they were started with this
// as their last argument.
void end_writers_in(const std::filesystem::path& logs, pid_t also, const std::string& command);

}  // namespace myelin
