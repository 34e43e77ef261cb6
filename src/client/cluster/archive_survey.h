#pragma once

#include "archive/redundancy.h"
#include "platform/posix/posix_host.h"
#include "protocol/plan.h"

namespace myelin {

// Asks a cluster's nodes about the runs that they store. Calls block, and do without the nodes that are down.
class ArchiveSurvey : Actor {
 public:
  // A node whose disk hangs counts as down once `enough` other machines have answered.
  ArchiveSurvey(std::vector<NodeSpec> nodes, Bytes key, std::size_t enough = 2);

  // The names of those that do not answer, and are not retired.
  std::vector<std::string> silent() const;
  // Those whose disks hang, and which count all the same.
  std::vector<std::string> hung() const;
  // That any node holds, and none knows to be deleted.
  std::vector<RunId> runs() const;
  std::vector<std::string> holders(RunId run) const;
  std::vector<RunId> runs_on(const std::string& node) const;
  bool is_live(RunId run) const;
  bool knows_deleted(RunId run) const;
  // As the nodes last saw them, unless `afresh`. Of a live run they tell only the size.
  std::vector<archive::Disk> disks(RunId run, bool afresh);
  // Nodes that take the run for live count as silent from now on, if the others show that they missed its
  // end.
  void pass_over_missed_end(RunId run);
  // Gives the number of machines that now know the run to be deleted, and will tell the others.
  std::size_t erase(RunId run);
  std::size_t machines_answering() const;

 private:
  struct Contact {
    std::optional<archive::Catalog> catalog;  // with its contents; none once the node is given up
    std::optional<archive::Inventory> inventory;
    Nanos heard = 0;
    bool down = false;
    bool back = false;  // it still counts as down, since callers have gone by that, but its disk answers
    Inflow inflow;
  };
  using Test = std::function<bool(const Contact&)>;

  void ask(RunId run, const archive::Message& request, Test done, Nanos patience);
  std::vector<std::string> names_where(const Test& test) const;
  std::size_t machines_where(const Test& test) const;
  // Whether only such disks are awaited.
  bool settle_hung_disks(bool out_of_time);
  void ask_for_catalog(NodeId node);
  void receive(Peer from, ByteView bytes) override;
  void disconnected(Peer peer) override { contacts_[peer] = {.down = true}; }
  Nanos poll() override;

  std::vector<NodeSpec> nodes_;
  std::vector<Contact> contacts_;
  std::unique_ptr<PosixHost> host_;
  std::size_t enough_;
  bool told_of_wait_ = false;

  RunId run_ = 0;
  Bytes request_;
  Test done_;
  Nanos ask_at_ = 0;
  Nanos deadline_ = 0;
};

}  // namespace myelin
