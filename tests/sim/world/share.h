#pragma once

#include <memory>

#include "sim/world/disk.h"

namespace myelin::sim {

class Machine;

// A file server's folder that machines have mounted, whatever path they give.
struct Share {
  explicit Share(Timeline& timeline) : disk(timeline) {}

  Disk disk;
  bool away = false;   // its mount point is empty
  bool hangs = false;  // jobs wait until that ends
  // Ends the process whose job `disk` has interrupted.
  std::function<void(Machine&)> strike;
};

}  // namespace myelin::sim
