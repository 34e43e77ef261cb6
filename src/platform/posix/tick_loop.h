#pragma once

#include "platform/posix/client_packets.h"
#include "platform/posix/compute_threads.h"
#include "platform/posix/datagrams.h"
#include "platform/posix/doorbell.h"

namespace myelin::posix {

// The tick path of a real machine.
class TickLoop final : public TickHost {
 public:
  struct NodeThread {
    std::function<void(std::function<void()>)> post;  // from any thread
    std::function<void(Datagrams::Overflow&)> carry;
    std::function<void(Peer, ByteView, std::optional<Nanos> arrived)> receive;
    std::function<void(std::int64_t, std::function<void(Parallel&)>)> compute;
  };

  // `cores` are as in ComputeThreads.
  TickLoop(unsigned threads, const std::vector<unsigned>& cores, const Endpoint& local, std::size_t nodes,
           std::uint64_t seed, NodeThread node_thread);
  ~TickLoop() override { stop(); }

  // Waits for the threads. Nothing more is received, and no task runs.
  void stop();
  // On the receiving thread, in order with what is posted.
  void with_datagrams(std::function<void(Datagrams&)> use);
  void open_client(Peer client, const PacketKeys& keys);
  void close_client(Peer client);
  std::uint64_t repeated_packets() const { return datagrams_.repeated_packets(); }

  // These two are for any thread.
  void add_times(MachineTimes& times) const { compute_threads_.add_times(times); }
  void add_traffic(MachineUse& use) const;

  void drive(std::shared_ptr<TickActor> actor) override;
  void post(std::function<void()> task) override { post_by(0, std::move(task)); }
  void post_back(std::function<void()> task) override { node_thread_.post(std::move(task)); }
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override;
  Nanos now() override { return monotonic_now(); }
  Nanos since_boot() override { return read_clock(CLOCK_BOOTTIME); }
  void probe_idle_threads() override { compute_threads_.probe_while_idle(); }
  void offer_core(unsigned thread) override { compute_threads_.offer_core(thread); }
  std::optional<unsigned> core() override { return present_core(); }
  bool move_off(std::span<const unsigned> cores) override { return leave_cores(cores); }
  void wake(unsigned threads) override { compute_threads_.wake(threads); }
  void send(Peer to, Bytes datagram) override;
  void flush() override;
  std::size_t backlog(Peer to) override { return datagrams_.backlog(to); }
  void defer_datagrams() override { defers_ = now() >= prompt_until_; }
  Nanos deferred_for() override { return deferred_for_; }

 private:
  void post_by(Nanos time, std::function<void()> task);
  void send_packets(PacketBatch& packets);
  void receive();
  bool receive_from_client(PacketInbox& inbox, std::size_t slot);
  void take_in(PacketInbox& inbox);
  Nanos turn(PacketInbox& inbox);

  const NodeThread node_thread_;
  const std::unique_ptr<PacketSocket> socket_;  // null if the port is taken
  Datagrams datagrams_;
  PacketsOfClients clients_;
  std::shared_ptr<TickActor> actor_;
  Mailbox<std::function<void()>> tasks_;
  Doorbell doorbell_;
  std::atomic<Nanos> asleep_until_ = 0;  // the receiving thread, or 0
  std::atomic<bool> stopping_ = false;
  bool defers_ = false;  // in the coming sleep
  Nanos deferred_for_ = 0;
  Nanos prompt_until_ = 0;  // since packets have lately come for the node's thread

  // Last, so that they end before anything that they use.
  ComputeThreads compute_threads_;
  std::thread receiving_thread_;
};

}  // namespace myelin::posix
