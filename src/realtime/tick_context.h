#pragma once

#include "base/on_demand.h"
#include "realtime/frame_echoes.h"
#include "realtime/run_view.h"
#include "realtime/tick_figures.h"
#include "realtime/track.h"

namespace myelin {

class Pipeline;
struct Audience;

// What the compute threads go by. The receiving thread replaces it whole.
struct Agenda {
  RunView view;
  std::vector<std::shared_ptr<Pipeline>> pipelines;
  std::shared_ptr<const Audience> audience;
};

// What all threads of the tick path share.
class TickContext {
 public:
  TickContext(std::shared_ptr<TickHost> machine, NodeId id, std::shared_ptr<const Blueprint> blueprint,
              std::shared_ptr<ClaimedMemory> claims = std::make_shared<ClaimedMemory>())
      : host(std::move(machine)), self(id), run(std::move(blueprint)), claimed_memory(std::move(claims)) {}

  // Not to this node itself.
  void send(Peer to, Message message) {
    if (!is_client(to)) ++figures.messages;
    host->send(to, encode_envelope({run->id, std::move(message), run->generation}));
  }

  // What this node itself has of a feed. A link's has all the spikes that leave its module.
  Track& source_of(const Feed& feed) {
    if (feed.kind == Feed::Kind::kLink) return projected[feed.source];
    return (feed.kind == Feed::Kind::kSensor ? sealed : actuated)[feed.index];
  }

  // The receiving thread says when it is next due. If it is much later than that, the process has stood
  // still.
  void expect_poll(Nanos due) { stalls_begin_ = due - static_cast<Nanos>(figures.stalled.nanos); }
  // How long it has in all. Another thread may be the first to wake from a stall, and must know of it too.
  Nanos stalled_by(Nanos now) const {
    const Nanos begin = stalls_begin_;
    const auto counted = static_cast<Nanos>(figures.stalled.nanos);
    // Timers are always a little late.
    return now - kTickLength - counted > begin ? now - begin : counted;
  }

  void publish(const Agenda& next) {
    agenda_.publish(std::make_unique<Agenda>(next));
    ++version_;
  }
  // Brings a thread's own copy up to date. Says whether it was not.
  bool refresh(Agenda& copy, std::uint64_t& version) const {
    const std::uint64_t newest = version_;
    if (std::exchange(version, newest) == newest) return false;
    copy = *agenda_.read();
    return true;
  }

  const std::shared_ptr<TickHost> host;
  const NodeId self;
  const std::shared_ptr<const Blueprint> run;
  const std::shared_ptr<ClaimedMemory> claimed_memory;

  // The receiving thread writes the first two, and pipelines the others.
  OnDemand<Track> heard{run->feeds.of_actuator(0)};  // by feed: from other nodes, or from the log
  std::vector<Track> sealed{run->model.sensors.size()};
  std::vector<Track> projected{run->wiring.modules.size()};
  std::vector<Track> actuated{run->model.actuators.size()};

  // By module: the slot in which its copy here takes turns with its twin, unless it has to send all by
  // itself.
  std::vector<std::atomic<std::optional<std::uint8_t>>> turns{run->wiring.modules.size()};

  // From Outlets to Inlets and back: what this node is asked to relay, or no longer, and which of it has
  // come.
  std::vector<msg::Want> to_relay;
  std::vector<FeedId> relayed;

  FrameEchoes round_trips{std::max<std::size_t>(run->nodes.size(), kMaxNodes)};  // nodes may join the run
  RunningFigures figures;
  std::atomic<bool> frames_left = false;  // that were due, but too many for one message

 private:
  Published<Agenda> agenda_;
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<Nanos> stalls_begin_ = kNever;  // were they all in one piece, which ends after the next poll
};

}  // namespace myelin
