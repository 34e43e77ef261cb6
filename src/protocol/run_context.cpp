#include "protocol/run_context.h"

#include "protocol/moves.h"

namespace myelin {

bool learns(const Blueprint& run, ModuleId module) {
  return std::ranges::any_of(run.wiring.modules[module].projections, [&](std::uint32_t projection) {
    const std::optional<Plasticity>& plasticity = run.model.projections[projection].plasticity;
    return plasticity && plasticity->changes_each_synapse();
  });
}

RunContext::RunContext(Host& machine, NodeId id, std::shared_ptr<const Blueprint> blueprint)
    : host(machine), self(id) {
  state_.run = std::move(blueprint);
  update_now();
  state_.progress = initial_progress(*run);
  state_.logged_saved = progress.saved;
  state_.placement = initial_placement(*run);
  state_.members = run->plan.members;
}

void RunContext::begin_poll() {
  update_now();
  state_.wake = kNever;
}

void RunContext::send(Peer to, Message message, Channel channel) {
  if (to == self) return to_self_.push_back(std::move(message));
  send_encoded(to, encode_envelope({run->id, std::move(message), run->generation, run->own_nodes()}),
               channel);
}

void RunContext::send_encoded(Peer to, Bytes message, Channel channel) {
  if (to == self) return to_self_.push_back(decode_envelope(message).message);
  if (!is_client(to)) ++state_.sent.messages;
  host.send(to, channel, std::move(message));
}

void RunContext::send(const std::vector<NodeId>& to, Message message) {
  const Envelope envelope{run->id, std::move(message), run->generation, run->own_nodes()};
  const Bytes bytes = encode_envelope(envelope);
  for (const NodeId node : to) {
    if (node == self) {
      to_self_.push_back(envelope.message);
    } else {
      send_encoded(node, bytes, Channel::kUrgent);
    }
  }
}

void RunContext::count_received(Peer from) {
  if (!is_client(from) && from != self) ++state_.sent.received;
}

void RunContext::adopt(const Progress& newer, const Placement* placed) {
  if (placed != nullptr && placed->version > placement.version) state_.placement = *placed;
  if (newer.entries <= progress.entries) return;
  // A resume gives the operator's repairs a chance. What still holds is found again.
  if (newer.clock != progress.clock && (progress.phase == Phase::kFailed || failing < kMaxTick)) {
    state_.failure.clear();
    state_.failing = kMaxTick;
  }
  const Tick known = progress.saved;  // a shipment may have told of a later mark
  state_.progress = newer;
  state_.logged_saved = newer.saved;
  learn_saved(known);
}

void RunContext::adopt(const msg::PlacementChanges& changes) {
  if (placement.version < changes.since || placement.version >= changes.version) return;
  for (const auto& [version, move] : changes.moves) apply_move(move, state_.placement);
  state_.placement.version = changes.version;
}

void RunContext::fail(std::string reason, Tick tick) {
  if (!failure.empty() && tick < kMaxTick && (failing <= tick || failing == kMaxTick)) return;
  state_.failure = std::move(reason);
  state_.failing = tick;
}

void RunContext::hear_leader(const std::vector<NodeId>& its_members) {
  state_.led_since = std::min(led_since, now);
  state_.members = its_members;
}

// Bulletins say who the members are, but there are none until the members have found each other.
void RunContext::suggest_members(const std::vector<NodeId>& logged, bool leads) {
  if (leads || !led()) state_.members = logged;
}

bool RunContext::follow_clock(msg::ClockReading reading, Nanos asked_at) {
  if (reading.clock == 0 || reading.clock != progress.clock || asked_at > now) return false;
  state_.clock.observe(reading, asked_at, now);
  return true;
}

}  // namespace myelin
