#include "protocol/run_context.h"

namespace myelin {

RunContext::RunContext(Host& machine, NodeId id, std::shared_ptr<const Blueprint> blueprint)
    : host(machine),
      self(id),
      run(std::move(blueprint)),
      now(machine.now()),
      progress(initial_progress(*run)),
      logged_saved(progress.saved),
      placement(initial_placement(*run)),
      members(run->plan.members) {}

void RunContext::send(Peer to, Message message, Channel channel) {
  if (to == self) return to_self.push_back(std::move(message));
  send_encoded(to, encode_envelope({run->id, std::move(message), run->generation}), channel);
}

void RunContext::send_encoded(Peer to, Bytes message, Channel channel) {
  if (!is_client(to)) ++sent.messages;
  host.send(to, channel, std::move(message));
}

void RunContext::send(const std::vector<NodeId>& to, Message message) {
  const Envelope envelope{run->id, std::move(message), run->generation};
  const Bytes bytes = encode_envelope(envelope);
  for (const NodeId node : to) {
    if (node == self) {
      to_self.push_back(envelope.message);
    } else {
      send_encoded(node, bytes, Channel::kUrgent);
    }
  }
}

void RunContext::adopt(const Progress& newer, const Placement* placed) {
  if (placed != nullptr && placed->version > placement.version) placement = *placed;
  if (newer.entries <= progress.entries) return;
  // A resume gives the operator's repairs a chance. What still holds is found again.
  if (newer.clock != progress.clock && progress.phase == Phase::kFailed) failure.clear();
  const Tick saved = std::max(progress.saved, newer.saved);  // a shipment may have told of a later mark
  progress = newer;
  logged_saved = newer.saved;
  progress.saved = saved;
}

}  // namespace myelin
