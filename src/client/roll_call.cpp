#include "client/roll_call.h"

#include <algorithm>
#include <random>
#include <set>

#include "client/key_file.h"
#include "protocol/messages.h"

namespace myelin {
namespace {

constexpr Nanos kPatience = 2 * kSecond;
constexpr Nanos kRepeat = 100 * kMillisecond;
constexpr std::size_t kMostPinged = 8;

class Caller final : public Actor {
 public:
  Caller(PosixHost& host, std::size_t nodes, bool with_speeds)
      : roll(nodes),
        host_(host),
        with_speeds_(with_speeds),
        deadline_(host.now() + (with_speeds ? kPatience / 2 : kPatience)) {
    for (NodeId node = 0; node < nodes; ++node) awaited_.insert(node);
  }

  void receive(Peer from, ByteView message) override {
    const Envelope envelope = decode_envelope(message);
    if (const auto* status = std::get_if<msg::Status>(&envelope.message)) {
      roll[from] = {.up = true,
                    .pid = status->pid,
                    .data = status->data,
                    .threads = status->threads,
                    .speed = status->speed};
      if (!with_speeds_ || !status->probing) awaited_.erase(from);
    }
  }

  void disconnected(Peer peer) override { awaited_.erase(peer); }

  Nanos poll() override {
    const Nanos now = host_.now();
    if (awaited_.empty() || now >= deadline_) host_.stop();
    if (now < next_call_) return next_call_;
    // No run has the id 0, so every node answers as a stranger.
    const Bytes call = encode_envelope({0, msg::StatusRequest{.with_speed = with_speeds_}});
    for (const NodeId node : std::set(awaited_)) host_.send(node, Channel::kUrgent, call);
    return next_call_ = now + kRepeat;
  }

  std::vector<Presence> roll;

 private:
  PosixHost& host_;
  bool with_speeds_;
  Nanos deadline_;
  Nanos next_call_ = 0;
  std::set<NodeId> awaited_;
};

// Asks one node at a time, so that no answer waits behind another.
class Pinger final : public Actor {
 public:
  Pinger(PosixHost& host, std::vector<NodeId> nodes)
      : host_(host), nodes_(std::move(nodes)), deadline_(host.now() + kSecond) {}

  void receive(Peer /*from*/, ByteView message) override {
    const Envelope envelope = decode_envelope(message);
    const auto* status = std::get_if<msg::Status>(&envelope.message);
    if (status == nullptr || status->request_sent != sent_) return;
    // A node's first answer has waited for the connection.
    if (pings_ > nodes_.size()) round_trips.push_back(host_.now() - sent_);
    next_ping_ = 0;
  }

  void disconnected(Peer /*peer*/) override {}

  Nanos poll() override {
    const Nanos now = host_.now();
    if (round_trips.size() >= kPings || now >= deadline_) host_.stop();
    if (now < next_ping_) return next_ping_;
    sent_ = now;
    host_.send(nodes_[pings_++ % nodes_.size()], Channel::kUrgent,
               encode_envelope({0, msg::StatusRequest{now}}));
    return next_ping_ = now + kLongestPing;
  }

  std::vector<Nanos> round_trips;

 private:
  static constexpr std::size_t kPings = 100;
  static constexpr Nanos kLongestPing = 400 * kMillisecond;

  PosixHost& host_;
  std::vector<NodeId> nodes_;
  Nanos deadline_;
  Nanos next_ping_ = 0;
  Nanos sent_ = kNever;
  std::size_t pings_ = 0;
};

std::unique_ptr<PosixHost> open_host(const ClusterFile& cluster) {
  return PosixHost::open({.nodes = addresses_of(cluster.nodes), .key = read_key(cluster.key_file)});
}

}  // namespace

std::optional<Nanos> measure_round_trip(const ClusterFile& cluster) {
  std::vector<NodeId> up;
  for (NodeId node = 0; const Presence& presence : call_roll(cluster)) {
    if (presence.up) up.push_back(node);
    ++node;
  }
  if (up.empty()) return std::nullopt;
  std::vector<NodeId> asked;
  std::ranges::sample(up, std::back_inserter(asked), kMostPinged, std::minstd_rand(std::random_device()()));
  const std::unique_ptr<PosixHost> host = open_host(cluster);
  Pinger pinger(*host, std::move(asked));
  host->run(pinger);
  if (pinger.round_trips.empty()) return std::nullopt;
  std::ranges::sort(pinger.round_trips);
  return pinger.round_trips[pinger.round_trips.size() / 2];
}

std::vector<Presence> call_roll(const ClusterFile& cluster, bool with_speeds) {
  const std::unique_ptr<PosixHost> host = open_host(cluster);
  Caller caller(*host, cluster.nodes.size(), with_speeds);
  host->run(caller);
  for (NodeId node = 0; node < caller.roll.size(); ++node) {
    if (caller.roll[node].up) continue;
    const std::string error = host->connection_error(node);
    caller.roll[node].error = error.empty() ? "silent" : error;
  }
  return std::move(caller.roll);
}

}  // namespace myelin
