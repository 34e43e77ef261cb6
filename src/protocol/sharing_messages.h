// How commands share a cluster's nodes, and how nodes join and leave a live run.
#pragma once

#include <variant>

#include "protocol/setup.h"

namespace myelin::msg {

// --- From a command to any node.

// Keeps the command's place in the node's queue. The envelope names the run that it wants to start.
struct Enqueue {
  enum class Stage : std::uint8_t {
    kLooking,   // it has no place
    kChoosing,  // it may find its nodes in a moment
    kWaiting,   // it has found too few
    kTaking,    // it wants this node. If it does not get all the others, it goes back to choosing
    kStarting,  // it has them all
  };
  Stage stage = Stage::kLooking;
  std::uint64_t ticket = 0;  // lower ones go first, and of equal ones the lower run id
  RunLabel label;
  MYELIN_FIELDS(stage, ticket, label)
};

// The nodes of the cluster file as it is now.
struct Peers {
  std::vector<NodeSpec> listed;
  std::string drained;                   // one of them that no run needs any more
  std::vector<std::string> retired{};    // by `cluster up`: its file lacks them, and they do not answer
  std::vector<std::string> answering{};  // to the command, at the addresses listed
  MYELIN_FIELDS(listed, drained, retired, answering)
};

// A drain that has not been finished ends with its command.
struct Drain {
  enum class Step : std::uint8_t { kBegin, kGoOn, kFinish, kUndo };
  Step step = Step::kBegin;
  MYELIN_FIELDS(step)
};

// An idle node is to volunteer for the envelope's run. A leader sends this too, by itself.
struct Recruit {
  std::string contact;  // a node of that run
  MYELIN_FIELDS(contact)
};

// Answered by Occupancy.
struct NodeRequest {
  std::uint64_t serial = 0;
  std::variant<Enqueue, Peers, Drain, Recruit> content;
  MYELIN_FIELDS(serial, content)
};

// Who has a node, or is ahead of the asker in its queue.
struct Occupant {
  enum class Kind : std::uint8_t { kNone, kUndecided, kWaiting, kStarting, kRunning, kHalted };
  Kind kind = Kind::kNone;
  RunId run = 0;
  RunLabel label;
  MYELIN_FIELDS(kind, run, label)

  bool is_a_run() const { return kind >= Kind::kRunning; }
};

// How far a node has got with leaving its run. The leader answers a Standing with it.
struct Departure {
  bool done = false;
  std::string obstacle;
  std::string awaited;       // what it waits for, unless that may rightly take long without any headway
  std::int64_t headway = 0;  // changes while the run gets on with it
  MYELIN_FIELDS(done, obstacle, awaited, headway)
};

struct Occupancy {
  enum class Service : std::uint8_t { kInService, kDraining, kDrained };
  std::uint64_t serial = 0;
  Occupant occupant;
  std::uint64_t last_ticket = 0;
  Service service = Service::kInService;
  Departure departure;
  Allotment allotment;             // of the node's run, in the answer to Peers
  std::vector<Occupant> waiting;   // told to a command that has no place among them
  bool service_is_stored = false;  // a restart would find it drained, or not, as it is now
  std::string storing_error;       // why it is not
  std::string disk_trouble;
  // It takes part in that run and knows of no end. After a restart, only members can tell if it goes on.
  RunId open_run = 0;
  std::uint32_t nodes_known = 0;  // grows when it is told of an added one
  // Of Peers::retired, those that it has not retired: they may have the only copy of its run's last entries.
  std::vector<std::string> awaited;
  MYELIN_FIELDS(serial, occupant, last_ticket, service, departure, allotment, waiting, service_is_stored,
                storing_error, disk_trouble, open_run, nodes_known, awaited)
};

// --- Between nodes.

// From an idle node to one of the run's, which passes it on to the members.
struct Volunteer {
  NodeSpec node;
  std::vector<std::string> on_its_machine;  // by name, since each list numbers the machines in its own way
  MYELIN_FIELDS(node, on_its_machine)
};

// From a node to the members, while the input log does not reflect it.
struct Standing {
  NodeId nodes_stored = 0;  // in the setup on its disk
  bool draining = false;
  MYELIN_FIELDS(nodes_stored, draining)
};

// From a node that has missed the arrival of another. Answered by Roster.
struct RosterRequest {
  MYELIN_FIELDS()
};

}  // namespace myelin::msg
