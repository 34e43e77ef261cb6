#pragma once

#include "platform/posix/compute_pool.h"
#include "platform/posix/datagrams.h"

namespace myelin::posix {

// The tick path of a real machine. A mutex makes its turns one at a time. Packets are received before a turn
// and sent after it, so that no thread waits for another's system calls.
class TickLoop final : public TickHost {
 public:
  struct NodeThread {
    // These two are called from any thread.
    std::function<void(std::function<void()>)> leave;  // a task, for its next turn
    std::function<void()> wake;
    std::function<void(Datagrams::Overflow&)> carry;
    std::function<void(Peer, ByteView)> receive;
  };

  TickLoop(std::size_t threads, const Endpoint& local, std::size_t nodes, std::uint64_t seed,
           NodeThread node_thread);
  ~TickLoop() override { stop(); }

  // Waits for the running jobs. No others will run, and only the node's thread takes turns.
  void stop();
  // For the node's thread.
  void with_datagrams(const std::function<void(Datagrams&)>& use);
  std::uint64_t repeated_packets() const { return repeated_packets_.load(std::memory_order_relaxed); }

  void drive(std::shared_ptr<TickActor> actor) override;
  // Before it returns.
  void post(std::function<void()> task) override { turn(task); }
  Nanos now() override { return monotonic_now(); }
  void post_back(std::function<void()> task) override;
  void send(Peer to, Bytes datagram) override { datagrams_.send(to, std::move(datagram)); }
  std::size_t backlog(Peer to) override { return datagrams_.backlog(to); }
  void compute(ComputeJob job) override;

 private:
  struct Outcome;

  void turn(const auto& event);
  void end_turn(Outcome& outcome);
  void receive_packets(const auto& event);

  const NodeThread node_thread_;
  const std::unique_ptr<PacketSocket> socket_;  // null if the port is taken
  std::atomic<std::uint64_t> repeated_packets_ = 0;

  std::mutex mutex_;
  std::shared_ptr<TickActor> actor_;
  Datagrams datagrams_;
  std::vector<ComputeJob> jobs_;
  std::vector<ComputeJob> aside_jobs_;
  bool posted_back_ = false;
  Nanos alarm_ = kNever;

  // Last, so that their threads end before anything that they use.
  ComputePool pool_;
  ComputePool aside_pool_;
};

}  // namespace myelin::posix
