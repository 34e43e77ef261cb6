#include "client/cluster/roll_call.h"

#include <algorithm>
#include <set>

#include "client/cluster/key_file.h"
#include "protocol/messages.h"

namespace myelin {
namespace {

constexpr Nanos kPatience = 2 * kSecond;
constexpr Nanos kRepeat = 100 * kMillisecond;
// A survey's nodes are also timed from here, one at a time, until a few rounds after the last answer.
constexpr Nanos kPingGap = kMillisecond / 2;
constexpr std::size_t kLeastPings = 5;

class Caller final : public Actor {
 public:
  Caller(PosixHost& host, std::size_t nodes, bool with_survey)
      : roll(nodes),
        round_trips(nodes),
        host_(host),
        with_survey_(with_survey),
        deadline_(host.now() + kPatience) {
    for (NodeId node = 0; node < nodes; ++node) awaited_.insert(node);
  }

  void receive(Peer from, ByteView message) override {
    const Envelope envelope = decode_envelope(message);
    if (const auto* ping = std::get_if<msg::Ping>(&envelope.message)) {
      if (ping->sent > 0 && ping->sent <= host_.now()) round_trips[from].push_back(host_.now() - ping->sent);
    } else if (const auto* status = std::get_if<msg::Status>(&envelope.message)) {
      roll[from] = {.up = true,
                    .pid = status->pid,
                    .data = status->data,
                    .threads = status->threads,
                    .survey = status->survey};
      if (!with_survey_ || !status->surveying) awaited_.erase(from);
    }
  }

  void disconnected(Peer peer) override { awaited_.erase(peer); }

  Nanos poll() override {
    const Nanos now = host_.now();
    if (!awaited_.empty()) pings_wanted_ = with_survey_ ? pings_ + kLeastPings * roll.size() : 0;
    if ((awaited_.empty() && pings_ >= pings_wanted_) || now >= deadline_) host_.stop();
    if (now >= next_call_) {
      // No run has the id 0, so every node answers as a stranger.
      const Bytes call = encode_envelope({0, msg::StatusRequest{.with_survey = with_survey_}});
      for (const NodeId node : std::set(awaited_)) host_.send(node, Channel::kUrgent, call);
      next_call_ = now + kRepeat;
    }
    if (!with_survey_) return next_call_;
    if (now >= next_ping_) {
      const NodeId node = pings_++ % roll.size();
      if (roll[node].up) host_.send(node, Channel::kUrgent, encode_envelope({0, msg::Ping{now}}));
      // A large cluster is still gone through often enough in a tenth of a second.
      next_ping_ = now + std::min<Nanos>(kPingGap, kRepeat / (kLeastPings * roll.size()));
    }
    return next_ping_;
  }

  std::vector<Presence> roll;
  std::vector<std::vector<Nanos>> round_trips;  // by node

 private:
  PosixHost& host_;
  bool with_survey_;
  Nanos deadline_;
  Nanos next_call_ = 0;
  Nanos next_ping_ = 0;
  std::size_t pings_ = 0;
  std::size_t pings_wanted_ = 0;
  std::set<NodeId> awaited_;
};

}  // namespace

std::vector<Presence> call_roll(const ClusterFile& cluster, bool with_survey) {
  const std::unique_ptr<PosixHost> host =
      PosixHost::open({.nodes = addresses_of(cluster.nodes), .key = read_key(cluster.key_file)});
  Caller caller(*host, cluster.nodes.size(), with_survey);
  host->run(caller);
  for (NodeId node = 0; node < caller.roll.size(); ++node) {
    Presence& presence = caller.roll[node];
    if (!caller.round_trips[node].empty())
      presence.round_trip = summarize_round_trips({}, caller.round_trips[node]).typical;
    if (presence.up) continue;
    const std::string error = host->connection_error(node);
    presence.error = error.empty() ? "silent" : error;
  }
  return std::move(caller.roll);
}

}  // namespace myelin
