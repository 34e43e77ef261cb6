// How a command founds a run's input log anew, or ends a run whose members can no longer do so.
#pragma once

#include <optional>

#include "protocol/parcels.h"
#include "protocol/replica_state.h"
#include "protocol/state.h"

namespace myelin::msg {

// A node that was asked to leave goes back to the run after this long, unless a command has said what
// follows. Any ParcelRequest begins that time anew.
inline constexpr Nanos kLongestLeave = 60 * kSecond;

struct HoldingsRequest {
  bool leave = false;   // the node first stops taking part in the run, so that the answer stays true
  Bytes setup_file{};   // for one that has a log, and no setup to read it by
  bool lapses = false;  // the leave, soon after the command's connection has ended
  MYELIN_FIELDS(leave, setup_file, lapses)
};

// The ticks at which a disk can rebuild a module's state: [base, end].
struct StateSpan {
  ModuleId module = 0;
  Tick base = 0;
  Tick end = 0;
  MYELIN_FIELDS(module, base, end)
};

// The run's nodes under one founding of its input log.
struct Roster {
  std::uint32_t generation = 0;
  std::vector<NodeSpec> nodes;
  std::vector<Founding> foundings;
  MYELIN_FIELDS(generation, nodes, foundings)

  static Roster of(const Setup& setup) { return {setup.generation, setup.roster(), setup.foundings}; }
  // Within a generation, nodes are only added.
  bool is_later_than(std::uint32_t other, std::size_t its_nodes) const {
    return std::pair(generation, nodes.size()) > std::pair(other, its_nodes);
  }
  void put_into(Setup& setup) const {
    std::tie(setup.generation, setup.nodes, setup.foundings) = fields();
    setup.stored_nodes.clear();
  }
};

// What one node has to go on from.
struct Holdings {
  bool left = false;
  bool running = false;  // under a leader: all after the roster is then left out
  std::uint32_t threads = 0;
  Roster roster;                  // without nodes if it lacks the run's setup
  std::optional<Progress> known;  // the newest that it has stored
  Bytes log;                      // a LogCopy, if it has one
  std::vector<StateSpan> states;
  ReplicaState replica;
  ParcelName large_log;               // on the wire, in place of `log`
  std::map<ModuleId, Tick> furthest;  // the end of the last block or chunk, be it of use or not
  std::int64_t memory = 0;            // as in a report
  bool draining = false;              // or drained: it takes part in a founding, and gets no work from it
  std::vector<NodeSpec> cluster;      // as in a status
  std::vector<NodeSpec> missed{};     // members of its unfinished log that it neither knows nor has retired
  MYELIN_FIELDS(left, running, threads, roster, known, log, states, replica, large_log, furthest, memory,
                cluster, draining, missed)
};

// To a node that has left the run. Answered by Opened.
struct Refound {
  Roster roster;
  Bytes log;  // a LogCopy for a new member; without one, the node only stops voting with its old log
  ParcelName large_log;  // as in Holdings
  MYELIN_FIELDS(roster, log, large_log)
};

// To a node that has left the run: it stores this as the run's end, and is free. Answered by Opened.
struct Dismiss {
  Progress progress;
  Placement placement;
  std::vector<NodeId> members;
  std::optional<Roster> roster;  // if the log has just been founded anew
  MYELIN_FIELDS(progress, placement, members, roster)
};

// From a node that has left a run, to one that missed its end.
struct Ended {
  std::int64_t entries = 0;
  std::uint64_t clock = 0;
  bool dispersed = false;  // its nodes are going to other work, so none should stay to repair it
  MYELIN_FIELDS(entries, clock, dispersed)
};

}  // namespace myelin::msg
