// Judges a stored run by what the cluster's disks hold of it, and plans its repair.
#pragma once

#include <map>

#include "archive/context.h"

namespace myelin::archive {

// A node that answers.
struct Disk {
  Machine machine;
  bool writable = true;
  bool open = false;  // the node takes part in the run
  Inventory inventory;
  bool draining = false;  // its copies serve as sources, and do not count
};

struct Assessment {
  // Of the unit that has the fewest, on different machines, and at most 2.
  unsigned copies = 0;
  std::string shortfall;                          // names that unit, unless there are two
  std::map<std::string, std::string> sole_zones;  // those that have every copy of a unit, and the first such
  // It is not over, and a node has it open, so all but the pooling of damaged copies is left to its leader.
  bool unfinished = false;
  std::map<std::string, Order> orders;  // by node; a long repair takes several rounds

  std::string verdict() const;
};

// `silent` names the cluster's other nodes.
Assessment assess(RunId run, const std::vector<Disk>& disks, const std::vector<std::string>& silent = {});
// The one that knows the run best, if any has its setup.
const Inventory* newest_of(const std::vector<Disk>& disks);

}  // namespace myelin::archive
