// Finds what a disk holds of a run. All calls block.
#pragma once

#include <optional>
#include <utility>

#include "archive/inventory.h"
#include "platform/files.h"

namespace myelin::archive {

// Reads the setup, the outcome and the logs. Chunks and lists are only listed, but for `suspects`.
// Throws RunError if the disk cannot be listed, or the run is in a later format.
Inventory scan_disk(Files& files, RunId run, const std::vector<RepairUnit>& suspects);

// Only its size, for a run whose files are changing.
Inventory measure(Files& files, RunId run);

// As scan_disk, after writing out the whole chunks that are only in a log, as when a node left the run at
// once.
Inventory complete_and_scan(Files& files, RunId run, const std::vector<RepairUnit>& suspects);

// Reads the chunks and lists that an inventory lists, one at a time.
class Scrub {
 public:
  Scrub(RunId run, Inventory inventory) : run_(run), holdings_(std::move(inventory.holdings)) {}

  // False once there is none left.
  bool check_next(Files& files);
  std::vector<RepairUnit> take_damaged() { return std::exchange(damaged_, {}); }
  RunId run() const { return run_; }

 private:
  std::optional<RepairUnit> take_next();

  RunId run_;
  std::vector<Holding> holdings_;  // what is left
  std::vector<RepairUnit> damaged_;
};

}  // namespace myelin::archive
