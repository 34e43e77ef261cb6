// What is worth a short wait between a run's end and that of its command. A second Ctrl-C cuts it short.
#pragma once

#include "client/connection.h"

namespace myelin {

// A node that has not heard of the end would refuse the next run, or exit before it is settled.
void await_all_told(Connection& connection);

// While nodes are copying the parts of the record that they lack, and getting on with it.
void await_repairs(Connection& connection);

// Whether the leader counts fewer than two copies of some saved ticks or entries.
bool short_of_copies(Connection& connection);

}  // namespace myelin
