#pragma once

#include <string>
#include <vector>

#include "client/folder/run_folder.h"

namespace myelin {

// `myelin VERB FOLDER --without NAME...`, as a shell must be given it.
std::string command_line(const char* verb, const std::string& folder,
                         const std::vector<std::string>& gone = {});
// The same for a resume up to that end.
std::string resume_line(const RunFolder& folder, const std::vector<std::string>& gone, Tick end);

// Says when a command should give up on a run that is waiting for nodes.
class OutageWatch {
 public:
  struct Look {
    bool led = false;
    std::size_t members_without_log = 0;  // of those that answer
    std::string stranded;                 // a module with no holder up, if there is one
  };

  // Empty for as long as the command should wait.
  std::string reason_to_give_up(const Look& look, Nanos now);
  // Whether a run that only a founding can help has been so for long enough to act on.
  bool should_found(bool stuck, Nanos now);
  // What the operator can do about a log that waits for these members, once in each outage.
  std::string advice(bool led, const std::vector<std::string>& silent, const std::string& resume, Nanos now);

 private:
  Nanos waiting_since_ = kNever;
  Nanos lost_since_ = kNever;
  Nanos stalled_since_ = kNever;
  Nanos stuck_since_ = kNever;
  bool advised_ = false;
};

}  // namespace myelin
