// The leader's decisions about nodes that join or leave a live run.
//
// A newcomer gets its number by a note in the input log. Every node then stores it with the setup, and only
// after that does anything else name it. A node that is draining is noted too, and its work is handed over.
#pragma once

#include <set>

#include "consensus/replicated_log.h"
#include "control/health/failure_detector.h"

namespace myelin {

class Membership {
 public:
  Membership(RunContext& context, const FailureDetector& detector, ReplicatedLog& log)
      : context_(context), detector_(detector), log_(log) {}

  void receive(NodeId from, const msg::Standing& standing);
  void receive(const msg::Volunteer& volunteer);

  // For a leader that has no note under way.
  std::optional<entry::Note> next_note();
  // Takes a step towards freeing a draining member, and says whether that has ended the leadership.
  bool move_seat();
  // Takes out the moves that would stop a draining copy before the ticks in which its heir caught up are
  // saved. Those would count as late, though this copy had them on time.
  void hold_back(entry::Place& place);
  // Whether the newcomer may be named from now on.
  bool newcomer_is_stored() const;
  // The next node of the pool to ask, while the run is short of nodes.
  std::optional<std::string> next_recruit();

 private:
  bool leads() const { return log_.leadership() != 0 && context_.has_clock() && !context_.progress.over(); }
  bool wishes_to_leave(NodeId node) const;
  // The nodes that the run can count on.
  std::vector<NodeId> present() const;
  bool is_short() const;

  RunContext& context_;
  const FailureDetector& detector_;
  ReplicatedLog& log_;
  std::map<NodeId, std::pair<msg::Standing, Nanos>> standings_;  // and when each came
  std::map<std::pair<ModuleId, NodeId>, Tick> heir_ready_at_;    // the saved mark then
  std::optional<NodeSpec> volunteer_;
  Nanos noted_at_ = context_.now;  // the last newcomer
  Nanos obstructed_until_ = INT64_MIN;
  Nanos recruit_at_ = INT64_MIN;
  std::size_t asked_ = 0;  // of the pool, since the last volunteer
};

}  // namespace myelin
