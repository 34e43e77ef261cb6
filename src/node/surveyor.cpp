#include "node/surveyor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "node/speed_probe.h"
#include "protocol/messages.h"

namespace myelin {
namespace {

// Machines change over minutes.
constexpr Nanos kFresh = 10 * kSecond;
// With the answers to others, that is about as many messages as a run sends.
constexpr Nanos kPingGap = kMillisecond / 2;

}  // namespace

std::vector<Peer> surveyed_peers(Peer self, std::size_t nodes) {
  // Neighbours in a cluster file often share a rack or a zone. Steps that add up to each other form
  // triangles, without which a pair's delay could not be split between its ends.
  std::set<Peer> peers;
  for (const std::size_t step : {1, 2, 3, 5, 8, 13}) peers.insert((self + step) % nodes);
  peers.erase(self);
  return {peers.begin(), peers.end()};
}

Surveyor::Surveyor(Host& host, Peer self, const std::vector<std::string>& names, unsigned threads)
    : host_(host), names_(names), threads_(threads), peers_(surveyed_peers(self, names.size())) {}

void Surveyor::begin() {
  if (busy() || host_.now() < stale_at_) return;
  next_ping_ = host_.now();
  past_.recall();
  lifeline_.on_disk(
      host_, DiskLane::kArchive, [](Files& files) { return files.free_bytes(); },
      [this](std::int64_t bytes, const std::string& /*error*/) {
        free_disk_ = bytes;
        if (last_) last_->free_disk = bytes;
      });
  const auto probe = std::make_shared<SpeedProbe>();
  host_.compute(
      0, [probe, threads = threads_](Parallel& /*parallel*/) { *probe = probe_speed(threads); },
      lifeline_.guard([this, probe] { finish(*probe); }));
}

// By the way that frames take.
void Surveyor::send(Peer to, const msg::Ping& ping) {
  const std::shared_ptr<TickHost> ticks = host_.tick_host();
  ticks->post([ticks, to, datagram = encode_envelope({0, ping})] { ticks->send(to, datagram); });
}

void Surveyor::receive(Peer from, const msg::Ping& ping) {
  if (!ping.back) return send(from, {ping.sent, true});
  const Nanos now = host_.now();
  if (busy() && ping.sent <= now && ping.sent > now - kFresh && std::ranges::binary_search(peers_, from))
    samples_[from].push_back(now - ping.sent);
}

Nanos Surveyor::poll(bool on_duty) {
  if (on_duty) past_.see();
  const Nanos now = host_.now();
  if (peers_.empty()) return kNever;
  if (now < next_ping_) return next_ping_;
  send(peers_[pings_++ % peers_.size()], {now});
  return next_ping_ = now + kPingGap;
}

void Surveyor::finish(const SpeedProbe& probe) {
  last_ = {.probe = probe,
           .memory = host_.memory_limit(),
           .free_disk = free_disk_,
           .lost_before = static_cast<float>(past_.lost())};
  for (const auto& [peer, samples] : std::exchange(samples_, {})) {
    // The first ones waited for the connection, and for the peer's own load to begin.
    const auto settled = std::span(samples).subspan(samples.size() / 4);
    last_->peers.push_back(summarize_round_trips(names_[peer], {settled.begin(), settled.end()}));
  }
  next_ping_ = kNever;
  stale_at_ = host_.now() + kFresh;
}

}  // namespace myelin
