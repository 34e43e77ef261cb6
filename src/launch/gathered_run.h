// A gathered run is laid out as a local run that has stopped, so every reader opens it. It holds one copy of
// the record and the input log, all in chunks, and of the snapshots, with one more at the run's end.
#pragma once

#include "client/folder/run_folder.h"
#include "client/reading/work_meter.h"

namespace myelin {

struct Gathered {
  Tick ticks = 0;
  std::uint64_t bytes = 0;
  std::vector<std::string> problems;  // what a check has found, or a gathering has left out
};

// Throws InputError unless `out` is missing or an empty folder, and not among another run's own files.
void check_new_folder(const std::filesystem::path& out);

// `out` holds a run only once that is whole and synced. Throws InputError and RunError.
Gathered gather(const RunFolder& run, const std::filesystem::path& out, const WorkMeter& meter);

// Reads every file that gather() wrote for the record and the input log.
Gathered check_gathered(const RunFolder& folder, const WorkMeter& meter);

}  // namespace myelin
