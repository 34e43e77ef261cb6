#pragma once

#include <deque>

#include "launch/run_log.h"

namespace myelin {

// What is wrong with the run at the moment, such as "n2 silent". Empty if nothing is.
std::string trouble(const ClusterView& cluster, const Setup& setup);
// The same over time. Only a survey tells of the nodes' health, so what it found stands until the next.
void update_trouble(std::string& shown, const ClusterView& cluster, const Setup& setup);

// One line on a run that is complete.
std::string summary(const Progress& progress, const Setup& setup);

// Tells the user on standard error how a run is going: in one line that a terminal keeps up to date, and
// elsewhere in a line every few seconds.
class ProgressLine {
 public:
  ProgressLine(const Setup& setup, const RunLog& log);
  ~ProgressLine() { show(""); }

  bool due(Nanos now) const { return now >= next_; }
  void update(const Progress& progress, Tick tick, const std::string& trouble, Nanos now);
  // A line that stays, here and in the run's log.
  void note(const std::string& text);

 private:
  struct Mark {
    Nanos time;
    Tick saved;
    std::uint64_t spikes;
  };

  std::string describe(const Progress& progress, Tick tick, Nanos now);
  void show(std::string line);

  const Setup& setup_;
  const RunLog& log_;
  bool terminal_;
  Nanos next_;
  std::deque<Mark> marks_;  // rates are taken between the first and now
  std::string shown_;
};

}  // namespace myelin
