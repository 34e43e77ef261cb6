// Finds what a disk holds of a run. All calls block.
#pragma once

#include <optional>
#include <utility>

#include "archive/inventory.h"
#include "consensus/log_file.h"
#include "store/run_on_disk.h"

namespace myelin::archive {

// Reads the setup, the outcome and the logs. Immutable units are only listed, but for `suspects`.
// Snapshots that are only in the module log are given their files first.
// Throws RunError if the disk cannot be listed, or the run is in a later format.
// Nothing is written that is known to be `archived`.
Inventory scan_disk(Files& files, RunId run, const std::vector<RepairUnit>& suspects,
                    const Archived& archived = {});

struct Findings {
  Inventory inventory;
  RecoveredLog module_log;  // with nothing to compute from
  std::optional<consensus::LogState> input_log;
};
// As scan_disk, but it writes nothing, and keeps what is in the logs.
Findings scan_with_logs(Files& files, RunId run, const std::vector<RepairUnit>& suspects);

// Only its size, for a run whose files are changing.
Inventory measure(Files& files, RunId run);

// As scan_disk, after writing out what a node that left the run at once has not: the whole chunks that are
// only in a log, and the input log's last commit mark.
Inventory complete_and_scan(Files& files, RunId run, const std::vector<RepairUnit>& suspects,
                            const Archived& archived = {});

// Reads the immutable units that an inventory lists, one at a time.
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

Scrub begin_scrub(Files& files, RunId run, bool with_chunks);
// The same, all at once.
std::vector<RepairUnit> find_damaged(Files& files, RunId run, bool with_chunks);

}  // namespace myelin::archive
