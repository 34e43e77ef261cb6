#pragma once

#include <functional>
#include <set>

#include "control/intervention_book.h"
#include "platform/host.h"
#include "protocol/messages.h"

namespace myelin {

// The interventions for one module that a member has been offered, and that are not in the log yet.
class InterventionQueue {
 public:
  explicit InterventionQueue(const InterventionBook& book) : book_(book) {}

  // Whether the log would hold too much for ticks to come.
  bool overfull_with(const Sample& intervention) const;
  // Only its first arrival says whether it is on time.
  void hold(Peer from, Sample intervention, bool on_time);
  // Answers those that the log has, and forgets those for ticks before `oldest`.
  void resolve(Tick oldest, const std::function<void(Peer, msg::Answer)>& answer);
  // Adds to the seal those from `oldest` on that have not been proposed under this leadership.
  void propose(entry::Seal& seal, Tick oldest, std::uint64_t leadership);

 private:
  struct Held {
    Sample intervention;
    bool on_time = false;
    std::uint64_t proposed_under = 0;
    std::set<Peer> waiters;
  };

  const InterventionBook& book_;
  std::map<InterventionBook::Key, Held> held_;
  std::size_t values_ = 0;
};

}  // namespace myelin
