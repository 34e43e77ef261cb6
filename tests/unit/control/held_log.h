#pragma once

#include "consensus/replicated_log.h"
#include "protocol/entries.h"

namespace myelin {

// Keeps proposals until the test commits them.
struct HeldLog final : ReplicatedLog {
  std::uint64_t leadership() const override { return reign; }
  void propose(Bytes entry) override { proposals.push_back(decode_entry(entry)); }
  NodeId leader() const override { return reign != 0 ? 0 : 1; }

  void receive(NodeId /*from*/, ByteView /*message*/) override {}
  Nanos poll() override { return kNever; }
  bool replace_member(NodeId /*out*/, NodeId /*in*/) override { return false; }
  bool reinstate_member() override { return false; }
  void hand_over(NodeId /*to*/) override {}
  bool outruns_a_member() const override { return false; }
  LogIndex synced_by(NodeId /*member*/) const override { return synced; }
  void await(NodeId /*member*/) override {}
  LogIndex held_back() const override { return held; }
  Nanos heard_at() const override { return deaf_since; }
  const std::vector<NodeId>& members() const override { return nodes; }
  bool voting() const override { return true; }
  std::shared_ptr<const consensus::Marks> synced_as_voter() const override { return nullptr; }
  const consensus::LogState* state() const override { return nullptr; }
  std::string disk_error() const override { return {}; }
  void store_commit_mark() override {}
  bool owes_commit_mark() const override { return false; }
  void rewrite() override {}
  void compact(LogIndex /*next*/, Bytes /*snapshot*/) override {}
  void set_patience(Nanos /*silence*/) override {}
  void hurry(Nanos /*silence*/) override {}
  void retire(NodeId /*node*/) override {}
  bool all_vote() const override { return true; }
  LogIndex synced_by_all() const override { return INT64_MAX; }

  std::uint64_t reign = 1;
  LogIndex synced = 0;
  LogIndex held = 0;
  Nanos deaf_since = kNever;
  std::vector<Entry> proposals;
  std::vector<NodeId> nodes{0, 1, 2};
};

}  // namespace myelin
