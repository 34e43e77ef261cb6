// Replicated logs on simulated machines, under an application that checks all that it is given.
#pragma once

#include <deque>
#include <map>
#include <stdexcept>

#include "consensus/replicated_log.h"
#include "sim/world/world.h"

namespace myelin::consensus_test {

inline constexpr const char* kFolder = "run";
inline constexpr const char* kFile = "run/input.log";
inline constexpr Digest kSalt = 7;

struct Violation : std::runtime_error {
  using runtime_error::runtime_error;
};

struct Workload {
  Nanos patience = 6 * kMillisecond;
  Nanos entry_every = kMillisecond;  // kNever for no entries
  std::size_t entry_bytes = 0;       // of padding, as is the next
  std::size_t snapshot_bytes = 0;
  LogIndex compact_every = 4096;
  // If set, an entry has an outline without its padding. Each try to fill it in succeeds with this chance.
  std::optional<double> fill_chance{};
  double wrong_fill_chance = 0;
  double full_chance = 0;
};

// Everything that any member ever applied. Throws Violation.
class History {
 public:
  LogIndex size() const { return std::ssize(entries_); }
  Digest digest_before(LogIndex index) const { return digests_.at(index); }
  void record(LogIndex index, ByteView entry);
  void check_snapshot(LogIndex next, ByteView snapshot) const;
  // `stored` may go beyond the history, which then has to follow it.
  void check_stored(const StoredLog& stored);

 private:
  std::vector<Bytes> entries_;
  std::vector<Digest> digests_{0};
};

class Application final : public Actor, public LogUser {
 public:
  Application(Host& host, LogOptions options, const Workload& workload, History& history);

  ReplicatedLog& log() { return *log_; }
  LogIndex applied() const { return applied_; }
  int restores() const { return restores_; }

  void receive(Peer from, ByteView message) override { log_->receive(from, message); }
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override;

  void apply(LogIndex index, const std::shared_ptr<const Bytes>& entry) override;
  std::optional<Bytes> fill_in(ByteView outline) override;
  bool is_full() override { return workload_.full_chance > 0 && draw() < workload_.full_chance; }
  void restore(LogIndex next, ByteView snapshot) override;
  void send(NodeId to, Channel channel, Bytes message) override {
    sent_bytes[channel] += message.size();
    host_.send(to, channel, std::move(message));
  }

  std::map<Channel, std::size_t> sent_bytes;

 private:
  Nanos poll_log();
  double draw() { return static_cast<double>(host_.random() % 1000) / 1000; }

  Host& host_;
  const Workload& workload_;
  History& history_;
  std::unique_ptr<ReplicatedLog> log_;
  LogIndex applied_ = 0;
  LogIndex compacted_ = 0;
  int restores_ = 0;
  std::uint64_t leadership_ = 0;
  Nanos propose_at_ = 0;
  std::deque<Bytes> proposed_;  // under `leadership_`, and not yet applied
  std::vector<Bytes> just_applied_;
};

// Nodes 0 to 2 are the founders.
class Cluster : public sim::World {
 public:
  Cluster(std::uint64_t seed, std::uint32_t nodes);

  Workload workload;
  History history;

  void start(NodeId node, bool founding = false,
             std::shared_ptr<const consensus::Marks> synced_as_voter = nullptr);
  // Starts every node, and runs until three vote.
  void found();
  void wipe(NodeId node) { (*this)[node].files() = sim::Disk(*this); }
  // Cuts, or mends, both ways.
  void isolate(NodeId node);
  void rejoin(NodeId node);
  // Asks the leader, if there is one.
  bool replace_member(NodeId out, NodeId in);
  void retire(NodeId gone, std::initializer_list<NodeId> told);

  Application& app(NodeId node) { return static_cast<Application&>(*(*this)[node].actor()); }
  ReplicatedLog& log(NodeId node) { return app(node).log(); }
  bool voting(NodeId node) { return (*this)[node].running() && log(node).voting(); }
  // The newest among the nodes that run, or kNoNode.
  NodeId leader();
  // There is a leader, and all its members vote.
  bool healthy();
  bool becomes_healthy(Nanos within = 10 * kSecond);
  // Whether the history grows by `entries`.
  bool commits(LogIndex entries, Nanos within = 10 * kSecond);
  // Reads only what would survive a power loss.
  StoredLog stored(const std::vector<NodeId>& nodes);
  StoredLog stored();
};

inline LogIndex end_of(const StoredLog& stored) { return stored.first + std::ssize(stored.entries); }

}  // namespace myelin::consensus_test
