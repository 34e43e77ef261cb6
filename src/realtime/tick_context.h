#pragma once

#include <utility>

#include "realtime/effort.h"
#include "realtime/frame_echoes.h"
#include "realtime/pacer.h"

namespace myelin {

// What the tick path has done since it began.
struct TickFigures {
  Usage usage;  // its messages
  HopStages stages;
  Nanos round_trip = 0;  // of late
};

// What the parts of the tick path share. Only the Scheduler sets the view, the effort and the time.
class TickContext {
 public:
  TickContext(std::shared_ptr<TickHost> machine, NodeId id, std::shared_ptr<const Blueprint> blueprint)
      : host(std::move(machine)), self(id), run(std::move(blueprint)), round_trips(run->nodes.size()) {}

  // Not to this node itself.
  void send(Peer to, Message message) {
    if (!is_client(to)) ++figures.usage.messages;
    host->send(to, encode_envelope({run->id, std::move(message)}));
  }
  const std::vector<Holder>& holders(ModuleId module) const { return view.placement->holders[module]; }
  Nanos stalled() const { return static_cast<Nanos>(figures.stages.stalled.nanos); }
  Nanos allowance(Tick tick) const {
    return pacer.keeps_time() ? effort.allowance(pacer.urgency(tick, now)) : effort.allowance_without_pace();
  }
  // How long to wait for a node's answer or its next frame: frames may be two ticks apart.
  Nanos patience(NodeId node) const { return std::max(round_trips.to(node), 2 * kTickLength) + kTickLength; }

  const std::shared_ptr<TickHost> host;
  const NodeId self;
  const std::shared_ptr<const Blueprint> run;
  RunView view;
  const Pacer pacer{run->options, view};
  Effort effort{run->nodes[self].threads};
  Nanos now = 0;  // on this machine's clock

  FrameEchoes round_trips;
  TickFigures figures;
};

}  // namespace myelin
