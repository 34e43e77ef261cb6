#pragma once

#include <atomic>
#include <optional>

#include "platform/host.h"
#include "protocol/setup.h"

namespace myelin {

// Translates between a host's peers and one run's numbers for its nodes. A client keeps its own.
class RunPeers {
 public:
  // `peers` are the names of the nodes that the host reaches.
  RunPeers(const std::vector<std::string>& peers, const Setup& run);
  // Both may have grown. Other threads go on reading meanwhile.
  void follow(const std::vector<std::string>& peers, const Setup& run);

  std::optional<Peer> in_run(Peer peer) const;
  // kNoNode for a node that has left the cluster.
  Peer in_cluster(Peer node) const { return is_client(node) ? node : peers_[node].load(); }

 private:
  std::vector<std::atomic<Peer>> peers_;    // by the run's number
  std::vector<std::atomic<NodeId>> nodes_;  // by peer; kNoNode for one that the run does not have
  std::size_t names_matched_ = 0;
};

// A host whose nodes are numbered as one run numbers them, whatever the cluster file has become since.
class RunHost : public Host {
 public:
  RunHost(Host& host, const std::vector<std::string>& peers, const Setup& run)
      : host_(host), peers_(std::make_shared<RunPeers>(peers, run)) {}

  std::optional<Peer> in_run(Peer peer) const { return peers_->in_run(peer); }
  void follow(const std::vector<std::string>& peers, const Setup& run) { peers_->follow(peers, run); }
  bool retired(NodeId node) const { return peers_->in_cluster(node) == kNoNode; }

  // What is sent to a node that has left the cluster is lost.
  void send(Peer to, Channel channel, Bytes message) override;
  std::size_t backlog(Peer to, Channel channel) override;
  std::uint64_t bytes_received(Peer from, Channel channel) override;
  std::shared_ptr<TickHost> tick_host() override;

  Nanos now() override { return host_.now(); }
  Nanos unread_for() override { return host_.unread_for(); }
  std::uint64_t random() override { return host_.random(); }
  Nanos cpu_used() override { return host_.cpu_used(); }
  MachineTimes machine_times() override { return host_.machine_times(); }
  MachineUse machine_use() override { return host_.machine_use(); }
  std::int64_t peak_memory() override { return host_.peak_memory(); }
  std::int64_t memory_limit() override { return host_.memory_limit(); }
  std::size_t small_bytes(std::size_t usual) override { return host_.small_bytes(usual); }
  void expect_large_buffers() override { host_.expect_large_buffers(); }
  void impair_links(const LinkConditions& conditions) override { host_.impair_links(conditions); }
  std::uint64_t repeated_packets() override { return host_.repeated_packets(); }
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override {
    host_.compute(rank, std::move(work), std::move(done));
  }
  void disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) override {
    host_.disk(lane, std::move(work), std::move(done));
  }
  void disk_elsewhere(std::function<void(Files&, const OpenFolder&)> work,
                      std::function<void()> done) override {
    host_.disk_elsewhere(std::move(work), std::move(done));
  }
  Nanos disk_overdue(DiskLane lane) override { return host_.disk_overdue(lane); }

 private:
  Host& host_;
  std::shared_ptr<RunPeers> peers_;
};

}  // namespace myelin
