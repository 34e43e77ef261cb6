#include "sim/cluster/cluster.h"

#include <spdlog/spdlog.h>

#include "sim/cluster/violation.h"

namespace myelin::sim {
namespace {

// Decoding every message twice would halve the number of seeds, so this looks only at the envelope.
template <class Kind>
std::optional<Kind> open_if(ByteView message) {
  constexpr std::size_t kKindAt = 11;  // after the run's id, whose top bit is set
  static const std::uint8_t kind = encode_envelope({~RunId{0}, Kind{}}).at(kKindAt);
  if (message.size() <= kKindAt || message[kKindAt] != kind) return {};
  Envelope envelope = decode_envelope(message);
  Kind* content = std::get_if<Kind>(&envelope.message);
  return content ? std::optional(std::move(*content)) : std::nullopt;
}

}  // namespace

// Stands on both sides of a node, and tells the history what passes.
class WatchedNode final : public Actor, private Host {
 public:
  WatchedNode(Cluster& cluster, Host& host, NodeId id) : cluster_(cluster), host_(host), id_(id) {
    NodeIdentity identity{.id = id};
    for (const NodeSpec& spec : cluster.setup().nodes) identity.names.push_back(spec.name);
    node_ = Node::open(*this, std::move(identity));
  }
  bool settled() const { return node_->settled(); }
  bool heard() const { return heard_; }

  void receive(Peer from, ByteView message) override {
    if (const auto offers = open_if<msg::Offers>(message)) {
      for (const msg::Offer& offer : offers->offers) {
        cluster_.history().see_arrival(offers->sensor, unpacked_sample(offer.sample),
                                       cluster_.world().now() - unread_for());
      }
    }
    if (const auto bulletin = heard_ || is_client(from) ? std::nullopt : open_if<msg::Bulletin>(message)) {
      heard_ = std::ranges::count(bulletin->notices, incarnation_, &msg::Notice::incarnation) > 0;
    }
    node_->receive(from, message);
  }
  void disconnected(Peer peer) override { node_->disconnected(peer); }
  Nanos poll() override {
    const Nanos next = node_->poll();
    if (const Progress* progress = node_->progress()) cluster_.see_progress(*progress);
    return next;
  }

 private:
  void send(Peer to, Channel channel, Bytes message) override {
    if (const auto bulletin = open_if<msg::Bulletin>(message); bulletin && bulletin->leader == id_) {
      cluster_.history().see_clock(bulletin->reading, cluster_.world().now());
      cluster_.see_placement(bulletin->placement);
      cluster_.leader_ = id_;
      heard_ = true;
    }
    // A command may take a node out of its run for a while, and it comes back as a new incarnation.
    if (const auto reports = heard_ ? std::nullopt : open_if<msg::Reports>(message))
      incarnation_ = reports->reports.front().usage.incarnation;
    host_.send(to, channel, std::move(message));
  }
  void disk(DiskLane lane, std::function<void(Files&)> work, std::function<void()> done) override {
    const bool skips = cluster_.plant() == Plant::kSkippedSync && lane == DiskLane::kModuleLog;
    host_.disk(lane, skips ? without_sync(std::move(work)) : std::move(work), std::move(done));
  }
  std::int64_t memory_limit() override { return cluster_.scenario_.is_cramped ? std::int64_t{1} << 36 : 0; }
  std::size_t small_bytes(std::size_t usual) override {
    return cluster_.scenario_.is_cramped ? std::min<std::size_t>(usual, 256) : usual;
  }
  Nanos now() override { return host_.now(); }
  Nanos unread_for() override { return host_.unread_for(); }
  std::uint64_t random() override { return host_.random(); }
  Nanos cpu_used() override { return host_.cpu_used(); }
  MachineTimes machine_times() override { return host_.machine_times(); }
  std::size_t backlog(Peer to, Channel channel) override { return host_.backlog(to, channel); }
  void impair_links(const LinkConditions& conditions) override { host_.impair_links(conditions); }
  std::shared_ptr<TickHost> tick_host() override { return host_.tick_host(); }
  void compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) override {
    host_.compute(rank, std::move(work), std::move(done));
  }

  Cluster& cluster_;
  Host& host_;
  NodeId id_;
  std::optional<std::uint64_t> incarnation_;
  bool heard_ = false;
  std::unique_ptr<Node> node_;
};

Cluster::Cluster(std::uint64_t seed, const Scenario& scenario, Plant plant, Tally& tally)
    : scenario_(scenario),
      plant_(plant),
      tally_(tally),
      history_(setup()),
      misdelivery_(plant, history_.wiring()),
      progress_(initial_progress(setup())),
      leader_(setup().plan.members[0]),
      gone_(nodes()),
      world_(seed, nodes()) {
  current_ = this;
  world_.network().wires = scenario.wires;
  world_.network().on_refusal = [this](const Machine& from, const Machine& to, const DecodeError& error) {
    require(from.id() >= nodes(), "machine {} refused a message from n{}: {}", to.id(), from.id(),
            error.what());
  };
  for (NodeId node = 0; node < nodes(); ++node) world_[node].speed = scenario.speed;
}

Cluster::~Cluster() { current_ = nullptr; }

void Cluster::start(NodeId node) {
  if (gone(node) || world_[node].running()) return;
  spdlog::info("** start n{}", node);
  world_[node].start([&](Host& host) { return std::make_unique<WatchedNode>(*this, host, node); });
}

void Cluster::start_all() {
  for (NodeId node = 0; node < nodes(); ++node) start(node);
}

bool Cluster::every_node(bool settled) {
  for (NodeId node = 0; node < nodes(); ++node) {
    const auto* watched = static_cast<const WatchedNode*>(world_[node].actor());
    if (!gone(node) && (watched == nullptr || !(settled ? watched->settled() : watched->heard())))
      return false;
  }
  return true;
}

std::size_t Cluster::machines_left() const {
  std::set<std::uint32_t> machines;
  for (NodeId node = 0; node < nodes(); ++node) {
    if (!gone(node)) machines.insert(setup().nodes[node].machine);
  }
  return machines.size();
}

Nanos Cluster::stepped(std::uint32_t machines) {
  Nanos stepped = 0;
  for (std::uint32_t machine = 0; machine < machines; ++machine) stepped += world_[machine].clock().stepped();
  return stepped;
}

Cluster::Mark Cluster::mark_reaching(Tick saved) const {
  return std::ranges::find_if(marks_, [&](const auto& mark) { return mark.second.saved >= saved; })->second;
}

void Cluster::destroy(NodeId node) {
  world_[node].lose_power();
  world_[node].files() = Disk(world_);
  gone_[node] = true;
  note(fmt::format("machine gone for good, number {}", std::count(gone_.begin(), gone_.end(), true)), node);
}

void Cluster::see_progress(const Progress& progress) {
  if (progress.entries < progress_.entries) {
    return require(progress.saved <= progress_.saved, "an older state has more saved ticks");
  }
  require(progress.saved >= progress_.saved, "the saved mark moved back from {} to {}", progress_.saved,
          progress.saved);
  if (progress.entries == progress_.entries) return;
  require(may_fail || progress.phase != Phase::kFailed, "the run failed: {}", progress.failure);
  if (progress.saved > progress_.saved && on_saved) world_.after(0, [this] { on_saved(); });
  if (progress.phase != progress_.phase || progress.saved / 512 != progress_.saved / 512) {
    spdlog::info("** phase {}, saved {} of {}, {} entries", static_cast<int>(progress.phase), progress.saved,
                 progress.end, progress.entries);
  }
  // A fork begins with what it has inherited.
  if (setup().options.forked_at && progress_.entries == 0) marks_[0] = {progress.saved, progress.entries};
  if (progress.saved > progress_.saved) marks_[world_.now()] = {progress.saved, progress.entries, computed};
  progress_ = progress;
  history_.see_saved(progress.saved);
}

void Cluster::note(const std::string& event, NodeId node) {
  ++tally_.counts[event];
  spdlog::info("** {}{}", event, node == kNoNode ? "" : fmt::format(": n{}", node));
}

void Cluster::await(const char* what, Nanos limit, const std::function<bool()>& done) {
  const Nanos give_up = world_.now() + limit;
  while (!done()) {
    require(world_.now() < give_up, "no progress: waited {} s for {}, with {} of {} ticks saved",
            limit / kSecond, what, progress_.saved, progress_.end);
    world_.run_for(5 * kMillisecond);
  }
}

}  // namespace myelin::sim
