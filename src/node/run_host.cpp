#include "node/run_host.h"

#include <map>

namespace myelin {
namespace {

class RunTickActor final : public TickActor {
 public:
  RunTickActor(std::shared_ptr<TickActor> actor, std::shared_ptr<const RunPeers> peers)
      : actor_(std::move(actor)), peers_(std::move(peers)) {}

  bool receive(Peer from, ByteView datagram) override {
    const auto sender = peers_->in_run(from);
    return sender && actor_->receive(*sender, datagram);
  }
  std::unique_ptr<TickWorker> make_worker(unsigned thread) override { return actor_->make_worker(thread); }
  Nanos poll() override { return actor_->poll(); }

 private:
  std::shared_ptr<TickActor> actor_;
  std::shared_ptr<const RunPeers> peers_;
};

class RunTickHost final : public TickHost {
 public:
  RunTickHost(std::shared_ptr<TickHost> host, std::shared_ptr<const RunPeers> peers)
      : host_(std::move(host)), peers_(std::move(peers)) {}

  void drive(std::shared_ptr<TickActor> actor) override {
    host_->drive(actor ? std::make_shared<RunTickActor>(std::move(actor), peers_) : nullptr);
  }
  void send(Peer to, Bytes datagram) override {
    if (const Peer peer = peers_->in_cluster(to); peer != kNoNode) host_->send(peer, std::move(datagram));
  }
  std::size_t backlog(Peer to) override {
    const Peer peer = peers_->in_cluster(to);
    return peer == kNoNode ? 0 : host_->backlog(peer);
  }

  void post(std::function<void()> task) override { host_->post(std::move(task)); }
  Nanos now() override { return host_->now(); }
  Nanos since_boot() override { return host_->since_boot(); }
  void post_back(std::function<void()> task) override { host_->post_back(std::move(task)); }
  void wake(unsigned threads) override { host_->wake(threads); }
  void offer_core(unsigned thread) override { host_->offer_core(thread); }
  std::optional<unsigned> core() override { return host_->core(); }
  bool move_off(std::span<const unsigned> cores) override { return host_->move_off(cores); }
  void defer_datagrams() override { host_->defer_datagrams(); }
  Nanos deferred_for() override { return host_->deferred_for(); }
  void flush() override { host_->flush(); }
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override {
    host_->compute(rank, std::move(work), std::move(done));
  }

 private:
  std::shared_ptr<TickHost> host_;
  std::shared_ptr<const RunPeers> peers_;
};

}  // namespace

RunPeers::RunPeers(const std::vector<std::string>& peers, const Setup& run)
    : peers_(std::max<std::size_t>(run.nodes.size(), kMaxNodes)), nodes_(kMaxNodes) {
  std::ranges::fill(peers_, kNoNode);
  std::ranges::fill(nodes_, kNoNode);
  follow(peers, run);
}

void RunPeers::follow(const std::vector<std::string>& peers, const Setup& run) {
  const std::size_t names = peers.size() + run.nodes.size();
  if (std::exchange(names_matched_, names) == names) return;
  std::map<std::string_view, NodeId> by_name;
  for (NodeId node = 0; node < run.nodes.size(); ++node) by_name[run.nodes[node].name] = node;
  for (Peer peer = 0; peer < peers.size(); ++peer) {
    const auto found = by_name.find(peers[peer]);
    if (found == by_name.end()) continue;
    nodes_[peer] = found->second;
    peers_[found->second] = peer;
  }
}

std::optional<Peer> RunPeers::in_run(Peer peer) const {
  if (is_client(peer)) return peer;
  const NodeId node = nodes_[peer];
  return node == kNoNode ? std::nullopt : std::optional(node);
}

void RunHost::send(Peer to, Channel channel, Bytes message) {
  if (const Peer peer = peers_->in_cluster(to); peer != kNoNode)
    host_.send(peer, channel, std::move(message));
}

std::size_t RunHost::backlog(Peer to, Channel channel) {
  const Peer peer = peers_->in_cluster(to);
  return peer == kNoNode ? 0 : host_.backlog(peer, channel);
}

std::uint64_t RunHost::bytes_received(Peer from, Channel channel) {
  const Peer peer = peers_->in_cluster(from);
  return peer == kNoNode ? 0 : host_.bytes_received(peer, channel);
}

std::shared_ptr<TickHost> RunHost::tick_host() {
  return std::make_shared<RunTickHost>(host_.tick_host(), peers_);
}

}  // namespace myelin
