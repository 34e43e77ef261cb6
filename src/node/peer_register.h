#pragma once

#include "node/node.h"
#include "platform/lifeline.h"
#include "protocol/replica_state.h"

namespace myelin {

// What commands have told a node of its cluster, beyond the file that it starts with. That is kept on its
// disk, since a node that it forgot at a restart would pass for one that the operator has given up.
class PeerRegister {
 public:
  struct Hooks {
    std::function<void(const NodeSpec&)> added;
    std::function<void(const std::string& name, bool retired)> retired;
  };

  // It reads on the lane that opens runs, and so is done before the node takes part in one.
  PeerRegister(Host& host, NodeIdentity& identity, Hooks hooks);

  void meet(const NodeSpec& node, std::span<const NodeSpec> listed_with);
  // Of a node that it has met. The addresses in its own file may rightly differ from a command's.
  void correct_address(const NodeSpec& node, std::span<const NodeSpec> listed_with);
  void set_retired(const std::string& name, bool retired);
  // By a command, and not retired since.
  bool is_added(const std::string& name) const;
  // It does not know that node, and has no record of its retirement. Its file may be an old one, so that
  // gives no member of a halted run up.
  bool is_missed(const std::string& name) const;
  // Of the run's nodes: the members that an unfinished log waits for, and that this node misses.
  std::vector<NodeSpec> missed_members(const ReplicaState& log, std::span<const NodeSpec> nodes) const;
  void set_missed_members(std::vector<NodeSpec> members) { missed_members_ = std::move(members); }
  // Until it knows that node again.
  void do_without(const std::string& name);
  // False while the disk has not been read. Nothing then follows from a name that the node does not know.
  bool complete() const { return complete_; }
  // The nodes that it knows and has not retired, and the members that it misses. Without addresses if the
  // identity has none.
  std::vector<NodeSpec> in_service() const;
  Nanos poll();

 private:
  struct Record {
    std::vector<NodeSpec> added;
    std::vector<std::string> retired;
    std::vector<std::string> done_without;
    MYELIN_FIELDS(added, retired, done_without)
  };

  void read();
  void recall(const Record& stored);
  void write();

  Host& host_;
  NodeIdentity& identity_;
  Hooks hooks_;
  Record record_;
  std::vector<NodeSpec> missed_members_;
  bool complete_ = false;
  bool changed_ = false;
  Nanos next_try_ = kNever;  // while the disk is at work
  Lifeline lifeline_;
};

}  // namespace myelin
