// Where in the input log the inputs for some ticks can be. It is derived from the entries, like the rest of
// a run's progress, and its size does not grow with the run.
#pragma once

#include <vector>

#include "protocol/setup.h"

namespace myelin {

namespace entry {
struct Seal;
}

// Entries [from, to).
struct EntrySpan {
  std::int64_t from = 0;
  std::int64_t to = 0;
  MYELIN_FIELDS(from, to)
};

struct InputIndex {
  // Inputs for ticks [from, to) that were logged far from the saved mark.
  struct Outliers {
    EntrySpan entries;
    Tick from = 0;
    Tick to = 0;
    MYELIN_FIELDS(entries, from, to)
  };
  // Entries that give a sensor no values, so that a repeat among them stands for an earlier sample.
  struct Gap {
    std::uint32_t sensor = 0;
    EntrySpan entries;
    MYELIN_FIELDS(sensor, entries)
  };

  // It says nothing of later ones. It stays 0 in a run whose snapshot is of an earlier release.
  std::int64_t entries = 0;
  // Any input but an outlier is for a tick from `lag` before the saved mark of its time to `lead` after it.
  Tick lead = 0;
  Tick lag = 0;
  std::vector<Outliers> outliers;       // in the order of the log
  std::vector<Gap> gaps;                // the longest that have ended
  std::vector<std::int64_t> open_gaps;  // by sensor: the entry after its last values, or 0
  MYELIN_FIELDS(entries, lead, lag, outliers, gaps, open_gaps)

  // Takes the entry at that position. `seal` is null if it is of another kind.
  void add(std::int64_t position, const entry::Seal* seal, Tick saved, const Model& model);
  // No entry from the result up to `position` gives values to that sensor.
  std::int64_t start_of_gap(std::uint32_t sensor, std::int64_t position) const;
};

}  // namespace myelin
