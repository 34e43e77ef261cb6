// What is worth a short wait between a run's end and that of its command. A second Ctrl-C cuts it short.
#pragma once

#include "client/connection.h"
#include "client/repair/record_check.h"

namespace myelin {

// A node that has not heard of the end would refuse the next run, or exit before it is settled.
void await_all_told(Connection& connection);

// While nodes are copying the parts of the record that they lack, and getting on with it.
void await_repairs(Connection& connection);

// What the disks lack of a run that has ended.
struct Lack {
  std::string loss;         // as RecordCheck::loss()
  std::string single_copy;  // a line for the user
};

struct Awaited {
  bool snapshots = false;   // their second copies, which saving does not wait for
  bool lost_parts = false;  // a node that is restarting may have them
};

// It looks again for as long as something awaited is lacking, and the nodes get on with it.
Lack find_lack(Connection& connection, Nanos reading_time, Awaited awaited);

}  // namespace myelin
