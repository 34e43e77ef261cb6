// The one answer to what lacks two good copies, for `verify`, `status`, a drain and the end of a run. It goes
// by what the disks have now, and counts no copy on a node that is drained or draining.
#pragma once

#include "client/reading/work_meter.h"
#include "client/repair/leaving_nodes.h"
#include "client/reports/zone_risks.h"
#include "client/session.h"

namespace myelin {

// Positions [from, to) of a stream that fewer than two machines hold, or whose copies differ.
struct Shortage {
  StreamId stream = 0;
  std::int64_t from = 0;
  std::int64_t to = 0;
  int copies = 0;  // 0 if they differ, and -1 if the archive, which may have them, cannot be read
  std::string reason;
};

struct RecordCheck {
  Progress progress;
  bool from_disks = false;
  std::uint64_t bytes = 0;  // of all copies
  std::vector<Shortage> shortages;
  // Damaged files, even where two good copies remain, and states that fewer than two machines hold.
  std::vector<std::string> problems;
  // Why the run might not get over the loss of a machine or a zone, though all of it is on two machines. A
  // run that has only just begun or ended has such a reason for a moment.
  std::string exposure;
  std::vector<ZoneRisk> zone_risks;  // a lasting one is no exposure, since no repair could end it
  std::string zone_of_two_members;   // or empty
  std::vector<Tick> lost_snapshots;  // which is no problem: a fork recomputes them
  // From here on, a module's chunk has counted if its file is there.
  Tick unread_from = kMaxTick;
  // Something has no good copy, but several disks have damaged files, which the repair may put together.
  bool may_be_mended = false;
  // Copies are lacking, none was found damaged, and the disks of these nodes hang, which may have them.
  std::vector<std::string> worth_awaiting;
  std::vector<std::string> lost_states;  // among the problems: those that no disk was found to have
  bool thin_states = false;              // one machine alone has some
  bool thin_for_repair = false;  // the exposure is that the nodes' repair counts fewer than two copies
  std::vector<std::string> thin_snapshots;  // among the problems
  std::int64_t files = 0;                   // of snapshots and their pages, which grow while those are copied
  std::map<NodeId, Reliance> relied_on;     // by draining node
  std::map<NodeId, bool> has_a_part;        // by node whose disk could tell all that it has
  std::string doubt;                        // about the run's end
  std::vector<std::string> given_up;        // lines for the user

  bool intact() const { return shortages.empty() && problems.empty(); }
  // The first samples, ticks or state of which no good copy was found. Empty if the record is whole.
  std::string loss(const Model& model) const;
  // Why that draining node cannot go yet. Empty if it can.
  std::string need_for(NodeId node) const;
};

// As a reading time: only the logs are read, and no silent node is waited for.
inline constexpr Nanos kBriefCheck = 0;

// Has every node read its disk's copy of every module's saved ticks and of the input log, and compares them.
// Nodes then repair what they found damaged. After `reading_time`, a chunk counts if its file is there.
// It waits for as long as any node is at work.
RecordCheck check_record(const Setup& setup, Session& session, Nanos reading_time = kNever,
                         const WorkMeter& meter = {});

// The same, for a caller that drives the client itself. `ask` blocks, and leaves out the nodes that are
// silent.
using AskNodes =
    std::function<std::map<NodeId, msg::Inspection>(const std::vector<NodeId>&, const msg::Inspect&)>;
RecordCheck check_record(const Setup& setup, const ClusterView& cluster, const AskNodes& ask,
                         Nanos reading_time = kNever);

}  // namespace myelin
