// A client whose nodes are played by the test.
#pragma once

#include <gmock/gmock.h>

#include "client/client.h"
#include "model/load.h"

namespace myelin::testing {

// One module, held by nodes 0 and 1. Nodes 0 to 2 keep the input log, and node 3 is spare.
inline Setup small_setup() {
  Setup setup{.id = 7, .model = parse_model(R"(
    module = [{ name = "m", population = [{ name = "p", size = 4, cell = "IF_curr_exp" }] }]
    sensor = [{ name = "s", to = "m", channels = 1, gain = 1.0, deadline = 5, delay = 20 }]
    actuator = [{ name = "wide", from = "m", channels = 2, tau = 30.0 },
                { name = "narrow", from = "m", channels = 1, tau = 30.0 }])")};
  for (std::uint32_t node = 0; node < 4; ++node) {
    setup.nodes.push_back(
        {.name = "n" + std::to_string(node), .host = "127.0.0.1", .port = 1, .machine = node});
  }
  setup.plan = {.homes = {{0, 1}}, .work = {1}, .members = {0, 1, 2}};
  setup.options = {.end = 100'000, .sensor_modes = {SensorMode::kLive}};
  return setup;
}

// The narrow actuator's value is its tick.
inline msg::Items blocks(Tick from, Tick to, Tick limit) {
  msg::Items items{.stream = 0, .from = from, .limit = limit};
  for (Tick first = round_down(from, kBlockTicks); first < to; first += kBlockTicks) {
    RecordBlock block{.digest = static_cast<Digest>(first)};
    for (Tick tick = first; tick < first + kBlockTicks; ++tick) {
      block.actuators.insert(block.actuators.end(), {-1, -1, static_cast<float>(tick)});
    }
    items.items.push_back(encode_record_block(block));
  }
  return items;
}

class ScriptedHost final : public Host {
 public:
  Nanos now() override { return time; }
  std::uint64_t random() override { return 0; }
  Nanos cpu_used() override { return 0; }
  void send(Peer to, Channel, Bytes message) override {
    sent.emplace_back(to, decode_envelope(message).message);
  }
  void send_ahead(NodeId to, ByteView) override { packets.push_back(to); }
  std::size_t backlog(Peer, Channel) override { return unsent_bytes; }
  bool add_peer(const Address& address) override {
    added.push_back(address.name);
    return true;
  }
  void impair_links(const LinkConditions&) override { FAIL(); }
  void compute(std::int64_t, std::function<void(Parallel&)>, std::function<void()>) override { FAIL(); }
  void disk(DiskLane, std::function<void(Files&)>, std::function<void()>) override { FAIL(); }

  Nanos time = kSecond;
  std::size_t unsent_bytes = 0;
  std::vector<NodeId> packets;
  std::vector<std::string> added;
  std::vector<std::pair<NodeId, Message>> sent;
};

class ClientTest : public ::testing::Test {
 protected:
  static constexpr NodeId kLeader = 2;
  static constexpr Nanos kRunClockAhead = 500 * kSecond;

  ClientTest() {
    progress.phase = Phase::kRunning;
    progress.clock = 1;
    progress.origin = host.time + kRunClockAhead;
  }

  void poll() { wake = client.poll(); }
  void from(NodeId node, Message message) {
    client.receive(node, encode_envelope({setup->id, std::move(message)}));
    poll();
  }
  // Polls only when the client asked for it.
  void pass(Nanos duration) {
    const Nanos end = host.time + duration;
    for (; wake <= end; poll()) host.time = std::max(host.time, wake);
    host.time = end;
  }

  msg::Status status(msg::Status::Role role) const {
    return {.role = role,
            .request_sent = host.time,
            .reading = {progress.clock, host.time + kRunClockAhead},
            .progress = progress,
            .members = setup->plan.members,
            .replica = {.log = ReplicaState::Log::kIntact,
                        .entries = progress.entries,
                        .position = {0, 1, 0, 0, progress.entries},
                        .members = {"n0", "n1", "n2"},
                        .voting = role >= msg::Status::Role::kWorker}};
  }
  void announce(Tick saved, Phase phase = Phase::kRunning) {
    ++progress.entries;
    progress.saved = saved;
    progress.phase = phase;
    if (progress.over()) progress.end = saved;
    // A newcomer lets every node have its say about an end, but the logs of two members must do.
    if (progress.over() && !client.cluster().certain()) {
      msg::Status without_log = status(msg::Status::Role::kWorker);
      without_log.replica = {ReplicaState::Log::kNone};
      for (const NodeId node : {0, 3}) client.receive(node, encode_envelope({setup->id, without_log}));
    }
    if (!client.cluster().certain())
      client.receive(1, encode_envelope({setup->id, status(msg::Status::Role::kWorker)}));
    from(kLeader, status(msg::Status::Role::kLeader));
  }

  // The messages of that kind since the last call.
  template <class Kind>
  std::vector<std::pair<NodeId, Kind>> take_sent() {
    std::vector<std::pair<NodeId, Kind>> found;
    std::erase_if(host.sent, [&](const auto& sent) {
      const auto* message = std::get_if<Kind>(&sent.second);
      if (message) found.emplace_back(sent.first, *message);
      return message != nullptr;
    });
    return found;
  }
  template <class Kind>
  std::vector<NodeId> receivers() {
    std::vector<NodeId> nodes;
    for (const auto& [node, message] : take_sent<Kind>()) nodes.push_back(node);
    return nodes;
  }

  std::shared_ptr<const myelin::Setup> setup = std::make_shared<myelin::Setup>(small_setup());
  Progress progress = initial_progress(*setup);
  ScriptedHost host;
  Client client{host, setup};
  Nanos wake = 0;
};

}  // namespace myelin::testing
