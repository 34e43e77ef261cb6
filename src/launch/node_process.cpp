#include "launch/node_process.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/errors.h"
#include "client/cluster/key_file.h"
#include "launch/interrupts.h"
#include "launch/own_cores.h"
#include "launch/this_machine.h"
#include "model/wording.h"
#include "node/node.h"
#include "platform/posix/background_log.h"
#include "platform/posix/machines.h"
#include "platform/posix/posix_host.h"

namespace myelin {
namespace {

constexpr Nanos kCheckPeriod = 20 * kMillisecond;
constexpr Nanos kTimeToSettle = 5 * kSecond;
constexpr Nanos kOrphanLinger = kSecond;  // other nodes and clients may not have heard of the end yet
constexpr Nanos kOrphanPatience = 60 * kSecond;

// A node, and the decision when its process ends.
class Lifetime final : public Actor {
 public:
  Lifetime(PosixHost& host, Node& node, pid_t parent)
      : host_(host), node_(node), parent_(parent), useful_(host.now()) {}

  void receive(Peer from, ByteView message) override { node_.receive(from, message); }
  void disconnected(Peer peer) override { node_.disconnected(peer); }

  Nanos poll() override {
    const Nanos wake = node_.poll();
    if (const Nanos now = host_.now(); now >= next_check_) {
      next_check_ = now + kCheckPeriod;
      if (told_to_end(now) || abandoned(now)) host_.stop();
    }
    return std::min(wake, next_check_);
  }

 private:
  bool told_to_end(Nanos now) {
    if (!interrupted()) return false;
    told_ = std::min(told_, now);
    const Progress* progress = node_.progress();
    const bool settling = progress != nullptr && progress->over() && !node_.settled();
    return !settling || impatient() || now - told_ > kTimeToSettle;
  }

  bool abandoned(Nanos now) {
    if (parent_ == 0) return false;
    const Tick saved = node_.progress() != nullptr ? node_.progress()->saved : -1;
    if (std::exchange(saved_, saved) != saved || getppid() == parent_) useful_ = now;
    return now - useful_ > (node_.settled() ? kOrphanLinger : kOrphanPatience);
  }

  PosixHost& host_;
  Node& node_;
  pid_t parent_;
  Nanos useful_;
  Nanos next_check_ = 0;
  Nanos told_ = kNever;
  Tick saved_ = -1;
};

// Only this machine can tell that two addresses are its own. The others would give it both copies of a
// module.
void refuse_second_address(const ClusterFile& cluster, const NodeSpec& self) {
  if (hosts_on_own_interfaces(std::array{self.host}).empty()) return;
  std::vector<std::string> hosts(cluster.nodes.size());
  std::ranges::transform(cluster.nodes, hosts.begin(), &NodeSpec::host);
  for (const std::size_t index : hosts_on_own_interfaces(hosts)) {
    const NodeSpec& other = cluster.nodes[index];
    if (other.machine == self.machine) continue;
    throw InputError(
        fmt::format("nodes {} ({}) and {} ({}) are both on this machine, but would count as two machines; "
                    "give them the same "
                    "host and different ports in the cluster file",
                    self.name, self.host, other.name, other.host));
  }
}

// What comes before a `..` may be a link. Otherwise links stay, since one may be pointed at a new disk.
std::filesystem::path without_dots(const std::filesystem::path& path) {
  return std::count(path.begin(), path.end(), "..") > 0 ? weakly_canonical(path) : path.lexically_normal();
}

}  // namespace

void serve_node(const NodeOptions& options) {
  ClusterFile cluster = read_cluster_file(options.cluster);
  if (cluster.key.empty()) cluster.key = read_key(cluster.key_file);
  serve_node(cluster, options, [] {});
}

void serve_node(const ClusterFile& cluster, const NodeOptions& options,
                const std::function<void()>& on_listening) {
  const auto self = std::ranges::find(cluster.nodes, options.name, &NodeSpec::name);
  if (self == cluster.nodes.end()) {
    throw InputError(options.cluster.string() + ": " +
                     unknown_name("node", options.name, names_of(cluster.nodes)));
  }
  refuse_second_address(cluster, *self);
  HostOptions host_options{.nodes = addresses_of(cluster.nodes),
                           .self = static_cast<NodeId>(self - cluster.nodes.begin()),
                           .key = cluster.key,
                           .compute_threads = options.threads != 0 ? options.threads : self->threads,
                           .data = without_dots(std::filesystem::absolute(options.data)),
                           .memory_limit = static_cast<std::int64_t>(memory_limit())};
  if (host_options.compute_threads == 0) {
    host_options.compute_threads =
        default_threads(std::ranges::count(cluster.nodes, self->machine, &NodeSpec::machine));
  }
  const OwnCores cores(host_options.compute_threads);
  host_options.cores = cores.numbers();
  NodeIdentity identity{.id = host_options.self,
                        .pid = getpid(),
                        .data = host_options.data,
                        .threads = host_options.compute_threads};
  for (const NodeSpec& node : cluster.nodes) identity.names.push_back(node.name);
  identity.specs = cluster.nodes;
  identity.is_local = options.parent != 0;

  catch_interrupts();
  const posix::BackgroundLog log;
  const std::unique_ptr<PosixHost> host = PosixHost::open(host_options);
  on_listening();
  spdlog::info("node {} listens on {}:{} with {} compute threads and its data in {}", self->name, self->host,
               self->port, host_options.compute_threads, identity.data);
  spdlog::info(cores.verdict());
  const std::unique_ptr<Node> node = Node::open(*host, std::move(identity));
  Lifetime lifetime(*host, *node, options.parent);
  host->run(lifetime);
  spdlog::info("node {} ends", self->name);
}

}  // namespace myelin
