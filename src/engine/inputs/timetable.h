// Finds the stimuli that are on in a step without looking at all: a recorded current has one for each sample.
#pragma once

#include <span>

#include "model/model.h"

namespace myelin::engine {

class Timetable {
 public:
  struct Entry {
    const Stimulus* stimulus;
    std::uint32_t index;  // the caller's
    Step last_stop = 0;   // of those below it in the tree
  };

  Timetable() = default;
  explicit Timetable(std::vector<Entry> entries);

  // Their indices, ascending, since the order of a sum decides its bits. Valid until this thread's next call.
  std::span<const std::uint32_t> on(Step step) const {
    return entries_.empty() && step >= 0 ? always_ : search(step);
  }

 private:
  std::span<const std::uint32_t> search(Step step) const;

  std::vector<std::uint32_t> always_;  // all of them, if none has a window. There are no entries then
  std::vector<Entry> entries_;  // by start: an interval tree, in which the middle of a range is its root
};

}  // namespace myelin::engine
