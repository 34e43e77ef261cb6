#pragma once

#include <string>

#include "base/types.h"

namespace myelin {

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

 private:
  Nanos waiting_since_ = kNever;
  Nanos lost_since_ = kNever;
};

}  // namespace myelin
