#include "sim/cluster/rogue.h"

namespace myelin::sim {
namespace {

class Rogue final : public Actor {
 public:
  Rogue(Cluster& cluster, Host& host) : cluster_(cluster), host_(host), random_(cluster.random()) {}

  void receive(Peer /*from*/, ByteView /*message*/) override {}
  void disconnected(Peer /*peer*/) override {}
  Nanos poll() override {
    if (host_.now() < due_) return due_;
    const Peer node = random_.below(cluster_.nodes());
    for (auto left = random_.spread(1, 32); left > 0; --left) host_.send(node, Channel::kUrgent, bytes());
    return due_ = host_.now() + random_.spread(1, 50) * kMillisecond;
  }

 private:
  std::uint32_t index() { return random_.chance(0.9) ? random_.below(4) : random_.one_of({99U, UINT32_MAX}); }

  Tick tick() {
    const Tick near = random_.between(cluster_.setup().options.first_tick, cluster_.progress().saved + 100);
    return random_.chance(0.7) ? near : random_.one_of<Tick>({0, -1, -2, -3, kMaxTick, INT64_MAX, INT64_MIN});
  }

  Message request() {
    switch (random_.below(4)) {
      case 0:
        return msg::Read{index(), tick()};
      case 1:
        return msg::Subscribe{{{static_cast<FeedId>(index() + random_.below(16)), tick()}}};
      case 2:
        return msg::Offers{index(), {{{tick(), std::vector<float>(3, -1)}}}};  // no sensor takes that
      default:
        return msg::StatusRequest{tick(), tick(), true};
    }
  }

  // What only nodes say to each other.
  Message out_of_turn() {
    return random_.one_of<Message>({msg::Frames{{{index(), tick(), tick(), {}}}}, msg::Fetch{index(), tick()},
                                    msg::Shipment{.module = index(), .afresh = true},
                                    msg::Reports{{{.failure = "made up"}}}, msg::Consensus{},
                                    msg::Bulletin{.progress = {.entries = INT64_MAX, .saved = tick()}}});
  }

  Bytes bytes() {
    const RunId run = cluster_.setup().id + (random_.chance(0.05) ? 1 : 0);
    Bytes message = encode_envelope({run, random_.chance(0.97) ? request() : out_of_turn()});
    if (random_.chance(0.02)) message.resize(random_.below(message.size()));
    if (random_.chance(0.01)) std::ranges::generate(message, [&] { return random_.next(); });
    return message;
  }

  Cluster& cluster_;
  Host& host_;
  Random& random_;
  Nanos due_ = 0;
};

}  // namespace

std::unique_ptr<Actor> make_rogue(Cluster& cluster, Host& host) {
  return std::make_unique<Rogue>(cluster, host);
}

}  // namespace myelin::sim
