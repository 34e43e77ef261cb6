// What the view keeps of the input log: timing and activity over the whole run, and the latest events.
#pragma once

#include <map>

#include "client/reports/run_report.h"

namespace myelin {

struct InputCounts {
  std::int64_t accepted = 0;
  std::int64_t late = 0;
};

class History {
 public:
  // It will be given the entries from `first_entry` on.
  History(const Setup& setup, std::int64_t first_entry);

  std::int64_t next_entry() const { return next_entry_; }
  bool whole() const { return whole_; }
  void add(const Entry& entry);

  nlohmann::ordered_json describe() const;
  // The log's totals also have the inputs of ticks that are not saved.
  InputCounts inputs_of_saved_ticks(const Totals& totals) const;

 private:
  struct Bin {
    Tick ticks = 0;
    double spikes = 0;
    std::int64_t lateness_us = kUntimed;  // the greatest
  };
  struct Event {
    Tick tick;
    std::string text;
  };

  void add_seal(const entry::Seal& seal);
  void add_save(const entry::Save& save);
  Bin& bin_of(Tick tick);
  void note(std::string text);

  std::int64_t next_entry_;
  bool whole_;
  Tick first_tick_;
  Tick saved_;
  Tick bin_ticks_ = kBlockTicks;
  std::vector<Bin> bins_;
  std::deque<Event> events_;
  LoggedTiming timing_;
  std::map<Tick, InputCounts> unsaved_;
};

}  // namespace myelin
