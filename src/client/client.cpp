#include "client/client.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

Tick first_wanted(std::span<const std::shared_ptr<ActuatorStream>> streams, FeedId feed) {
  Tick first = kNoEnd;
  for (const auto& stream : streams) {
    if (stream->feed() == feed) first = std::min(first, stream->wanted());
  }
  return first;
}

}  // namespace

Client::Client(Host& host, std::shared_ptr<const Setup> setup)
    : host_(&host),
      setup_(std::move(setup)),
      spread_(host.random()),
      cluster_(*setup_),
      commands_(*setup_, cluster_) {
  for (std::uint32_t sensor = 0; sensor < setup_->model.sensors.size(); ++sensor) {
    sensors_.emplace_back(cluster_, sensor, setup_->model.sensors[sensor].takes_interventions(),
                          setup_->options.paced);
  }
}

std::shared_ptr<RecordStream> Client::read(RecordStream::Request request) {
  MYELIN_CHECK(request.stream == kLogStream || request.stream < setup_->model.part_count());
  const auto stream = std::make_shared<RecordStream>(*setup_, cluster_, request, spread_);
  return streams_.emplace(request.stream, stream)->second;
}

std::shared_ptr<ActuatorStream> Client::actuator(std::uint32_t actuator, Tick from) {
  return actuators_.emplace_back(std::make_shared<ActuatorStream>(*setup_, cluster_, actuator, from));
}

void Client::offer_live(std::uint32_t index, msg::Offer offer, SensorSender::Done done) {
  const Outbox out{*host_, setup_->id, host_->now()};
  const bool in_time = cluster_.time(out.now) && !cluster_.ended() &&
                       offer.sample.tick + setup_->model.sensors[index].deadline > cluster_.tick(out.now);
  in_time ? sensor(index).offer_at_once(std::move(offer), std::move(done), out)
          : sensor(index).offer_overdue(std::move(offer), std::move(done), out.now);
}

void Client::miss_leader() {
  cluster_.look_for_leader();
  misses_leader_ = true;
}

void Client::move_to(Host& host) {
  host_ = &host;
  for (NodeId node = 0; node < cluster_.nodes().size(); ++node) cluster_.disconnected(node);
  for (const auto& [id, stream] : streams_) stream->search_afresh();
  for (const auto& actuator : actuators_) actuator->search_afresh();
}

void Client::receive_items(NodeId node, msg::Items items) {
  cluster_.leave_out_what_was_given_up(items);
  if (items.over && !cluster_.ended()) cluster_.refresh();
  for (const auto& actuator : actuators_) actuator->receive(node, items);
  auto [first, last] = streams_.equal_range(items.stream);
  std::vector<RecordStream*> takers;
  std::vector<RecordStream*> others;
  for (; first != last; ++first)
    (first->second->continues_in(items) ? takers : others).push_back(first->second.get());
  std::vector<Bytes> content = std::exchange(items.items, {});
  for (RecordStream* stream : others) stream->receive(node, items);
  if (takers.empty()) return;
  items.items = std::move(content);
  for (RecordStream* stream : std::span(takers).subspan(1)) stream->receive(node, items);
  takers.front()->receive(node, std::move(items));
}

void Client::receive(Peer from, ByteView message) {
  const Nanos now = host_->now();
  Envelope envelope = decode_envelope(message);
  MYELIN_WELL_FORMED(envelope.run == setup_->id);
  cluster_.heard(from, message.size(), now);
  if (auto* status = std::get_if<msg::Status>(&envelope.message)) {
    if (status->roster && takes_nodes_in_) cluster_.meet(*status->roster, *host_);
    cluster_.receive(from, std::move(*status), now);
  } else if (auto* opened = std::get_if<msg::Opened>(&envelope.message)) {
    cluster_.receive(from, std::move(*opened));
  } else if (auto* claimed = std::get_if<msg::Claimed>(&envelope.message)) {
    claims_.receive(from, std::move(*claimed));
  } else if (const auto* grant = std::get_if<msg::KeepSteps>(&envelope.message)) {
    step_lease_.receive(*grant);
  } else if (const auto* request = std::get_if<msg::ParcelRequest>(&envelope.message)) {
    commands_.receive(from, *request);
  } else if (auto* inspection = std::get_if<msg::Inspection>(&envelope.message)) {
    inspections_.receive(from, std::move(*inspection));
  } else if (auto* items = std::get_if<msg::Items>(&envelope.message)) {
    receive_items(from, std::move(*items));
  } else if (const auto* answers = std::get_if<msg::Answers>(&envelope.message)) {
    MYELIN_WELL_FORMED(answers->sensor < sensors_.size());
    sensors_[answers->sensor].receive(from, *answers);
  } else if (const auto* frames = std::get_if<msg::Frames>(&envelope.message)) {
    for (const Frame& frame : frames->frames) {
      for (const auto& actuator : actuators_) {
        if (actuator->feed() == frame.feed) actuator->receive(from, frame, now);
      }
    }
  }
}

// Where offers move the run on, none may overtake an intervention, or chance would decide whether it is late.
void Client::poll_sensors(Outbox& out) {
  const std::vector<Sensor>& specs = setup_->model.sensors;
  // Without sensors, only a module's own offers close its ticks.
  const bool ride = setup_->options.lockstep && !specs.empty() && specs[0].takes_interventions();
  std::optional<Tick> held_from;
  for (std::size_t sensor = 0; sensor < specs.size() && !setup_->options.paced; ++sensor) {
    if (!specs[sensor].takes_interventions()) continue;
    if (const auto tick = sensors_[sensor].earliest_unanswered(ride))
      held_from = std::min(held_from.value_or(*tick), *tick);
  }
  for (SensorSender& sensor : sensors_) sensor.poll(out, held_from);
}

Nanos Client::poll() {
  Outbox out{*host_, setup_->id, host_->now()};
  cluster_.poll(out);
  poll_sensors(out);
  // In a paced run the other members bear witness to them.
  const bool offers_wait = !setup_->options.paced && std::ranges::any_of(sensors_, &SensorSender::unanswered);
  // The members of an idle log would wait long for a lost leader.
  if (misses_leader_ && !sensors_.empty()) out.send(cluster_.members(), msg::Offers{});
  if (std::exchange(misses_leader_, false) || offers_wait) plea_.poll(cluster_, out);
  step_lease_.poll(out);
  claims_.poll(out);
  commands_.poll(out);
  inspections_.poll(out);
  const auto dropped =
      std::ranges::partition(actuators_, [](const auto& each) { return each.use_count() > 1; });
  const std::ranges::subrange kept(actuators_.begin(), dropped.begin());
  for (const auto& actuator : dropped) {
    // An actuator's streams share one subscription.
    if (std::ranges::count(kept, actuator->feed(), &ActuatorStream::feed) == 0) actuator->cancel(out);
  }
  actuators_.erase(dropped.begin(), dropped.end());
  for (const auto& actuator : actuators_) actuator->poll(out, first_wanted(actuators_, actuator->feed()));
  std::erase_if(streams_, [](const auto& entry) { return entry.second.use_count() == 1; });
  for (const auto& [id, stream] : streams_) stream->poll(out);
  return out.wake;
}

}  // namespace myelin
