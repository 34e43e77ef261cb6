#include "launch/key_handover.h"

#include <openssl/sha.h>
#include <unistd.h>

#include <set>

#include "base/errors.h"
#include "client/cluster/key_file.h"

namespace myelin {
namespace {

constexpr Nanos kRepeat = 20 * kMillisecond;
constexpr Nanos kTimeForTheReceipt = 20 * kMillisecond;

Bytes digest_of(Bytes secret, ByteView key) {
  secret.insert(secret.end(), key.begin(), key.end());
  Bytes digest(SHA256_DIGEST_LENGTH);
  SHA256(secret.data(), secret.size(), digest.data());
  return digest;
}

class Giver final : public Actor {
 public:
  Giver(PosixHost& host, const Bytes& key, std::set<NodeId> nodes, std::stop_token stop)
      : host_(host), key_(key), nodes_(std::move(nodes)), stop_(std::move(stop)) {}

  void receive(Peer from, ByteView /*receipt*/) override { nodes_.erase(from); }
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override {
    if (nodes_.empty() || stop_.stop_requested()) host_.stop();
    if (host_.now() < next_offer_) return next_offer_;
    for (const NodeId node : nodes_) host_.send(node, Channel::kUrgent, key_);
    return next_offer_ = host_.now() + kRepeat;
  }

 private:
  PosixHost& host_;
  const Bytes& key_;
  std::set<NodeId> nodes_;
  std::stop_token stop_;
  Nanos next_offer_ = 0;
};

class Taker final : public Actor {
 public:
  Taker(PosixHost& host, const KeyTicket& ticket, Nanos patience)
      : host_(host), ticket_(ticket), end_(host.now() + patience) {}

  void receive(Peer from, ByteView offered) override {
    MYELIN_WELL_FORMED(digest_of(ticket_.secret, offered) == ticket_.key_digest);
    key.assign(offered.begin(), offered.end());
    host_.send(from, Channel::kUrgent, Bytes(1));
    end_ = std::min(end_, host_.now() + kTimeForTheReceipt);
  }
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override {
    if (host_.now() >= end_) host_.stop();
    return end_;
  }

  Bytes key;

 private:
  PosixHost& host_;
  const KeyTicket& ticket_;
  Nanos end_;
};

}  // namespace

KeyOffer::KeyOffer(const ClusterFile& cluster, std::span<const NodeId> nodes) : ticket_{Bytes(32)} {
  MYELIN_CHECK(getentropy(ticket_.secret.data(), ticket_.secret.size()) == 0);
  Bytes key = read_key(cluster.key_file);
  ticket_.key_digest = digest_of(ticket_.secret, key);
  thread_ = std::jthread(
      [host = PosixHost::open({.nodes = addresses_of(cluster.nodes), .key = ticket_.secret}),
       key = std::move(key), takers = std::set(nodes.begin(), nodes.end())](std::stop_token stop) {
        Giver giver(*host, key, takers, std::move(stop));
        host->run(giver);
      });
}

Bytes await_key(const NodeSpec& node, const std::filesystem::path& data, const KeyTicket& ticket,
                Nanos patience, const std::function<void()>& on_listening) {
  const std::unique_ptr<PosixHost> host = PosixHost::open(
      {.nodes = addresses_of({node}), .self = 0, .key = ticket.secret, .compute_threads = 1, .data = data});
  on_listening();
  Taker taker(*host, ticket, patience);
  host->run(taker);
  if (taker.key.empty()) throw RunError("the command that launched this node did not reach it with the key");
  return std::move(taker.key);
}

}  // namespace myelin
