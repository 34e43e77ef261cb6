#include "node/command_queue.h"

namespace myelin {
namespace {

using QueueStage = msg::Enqueue::Stage;

// A command does not ask while it measures its model.
Nanos lease_for(QueueStage stage) { return stage == QueueStage::kChoosing ? 30 * kSecond : 5 * kSecond; }

}  // namespace

msg::Occupant CommandQueue::receive(Peer command, RunId run, const msg::Enqueue& request, Nanos now) {
  using Kind = msg::Occupant::Kind;
  std::erase_if(places_, [&](const auto& place) { return now >= place.second.until; });
  const bool takes = request.stage >= QueueStage::kTaking;
  if (request.stage == QueueStage::kLooking) {
    places_.erase(command);
  } else {
    Place& own = places_[command];
    own = {run, request, now + lease_for(request.stage), own.holds && takes};
  }
  const auto first = std::ranges::min_element(places_, {}, [](const auto& place) {
    return std::tuple(!place.second.holds, place.second.request.ticket, place.second.run);
  });
  if (first == places_.end()) return {};
  Place& place = first->second;
  if (first->first == command) {
    place.holds = takes;
    return {};
  }
  const QueueStage stage = place.request.stage;
  const Kind kind = stage == QueueStage::kStarting  ? Kind::kStarting
                    : stage == QueueStage::kWaiting ? Kind::kWaiting
                                                    : Kind::kUndecided;
  return {kind, place.run, place.request.label};
}

bool CommandQueue::is_held(Nanos now) const {
  return std::ranges::any_of(
      places_, [&](const auto& place) { return place.second.holds && now < place.second.until; });
}

std::vector<msg::Occupant> CommandQueue::waiting() const {
  std::vector<msg::Occupant> commands;
  for (const auto& [command, place] : places_) {
    if (place.request.stage == QueueStage::kWaiting)
      commands.push_back({msg::Occupant::Kind::kWaiting, place.run, place.request.label});
  }
  return commands;
}

std::uint64_t CommandQueue::last_ticket() const {
  std::uint64_t last = 0;
  for (const auto& [command, place] : places_) last = std::max(last, place.request.ticket);
  return last;
}

}  // namespace myelin
