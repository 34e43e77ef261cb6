#pragma once

#include <sched.h>

#include "base/mailbox.h"
#include "platform/machine_times.h"
#include "platform/posix/task_thread.h"

namespace myelin::posix {

// Reads the kernel's accounts of this process and its cores, on a thread of its own, and only while somebody
// asks. What the kernel does not tell stays 0.
class MachineMeter {
 public:
  // The functions add what the process counts itself. They run on the meter's thread.
  MachineMeter(std::function<void(MachineTimes&)> add_times, std::function<void(MachineUse&)> add_use);

  // For one thread. They give the newest readings, and have old ones renewed.
  const MachineTimes& times();
  const MachineUse& use();

 private:
  struct Readings {
    MachineTimes times;
    MachineUse use;
  };

  void renew();
  void read();

  const std::function<void(MachineTimes&)> add_times_;
  const std::function<void(MachineUse&)> add_use_;
  const cpu_set_t cores_;
  const std::uint32_t core_set_;
  Readings taken_;  // the asker's
  Nanos renew_at_ = 0;
  Readings made_;  // the meter's
  Mailbox<Readings> fresh_;
  TaskThread thread_{"meter"};
};

}  // namespace myelin::posix
