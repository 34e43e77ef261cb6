#include "client/actuators/actuator_stream.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace myelin {
namespace {

constexpr Nanos kActuatorSilence = 40 * kMillisecond;
// For a new connection, and for firewalls that forget.
constexpr Nanos kPacketReminder = 250 * kMillisecond;
constexpr std::size_t kQueueBytes = std::size_t{4} << 20;
constexpr std::size_t kMostEarlyFrames = 32;

}  // namespace

ActuatorStream::ActuatorStream(const Setup& setup, const ClusterView& cluster, std::uint32_t actuator,
                               Tick from)
    : setup_(setup),
      cluster_(cluster),
      actuator_(setup.model.actuators.at(actuator)),
      part_(part_of(setup.model, actuator_)),
      capacity_(kQueueBytes / (sizeof(ActuatorValue) + actuator_.channels * sizeof(float))),
      next_(from == msg::kFromNow ? from : std::max(from, first_live_tick(setup))) {
  const Wiring wiring(setup.model);
  feed_ = Feeds(setup.model, wiring).of_actuator(actuator);
  const ModuleWiring& module = wiring.modules[part_];
  stride_ = module.actuator_values;
  for (const std::uint32_t other : module.actuators) {
    if (other < actuator) offset_ += setup.model.actuators[other].channels;
  }
}

std::optional<ActuatorValue> ActuatorStream::take() {
  if (values_.empty() && !error_.empty()) throw RunError(std::exchange(error_, {}));
  if (values_.empty()) return std::nullopt;
  ActuatorValue value = std::move(values_.front());
  values_.pop_front();
  return value;
}

bool ActuatorStream::finished() const {
  return values_.empty() && cluster_.ended() &&
         (next_ == msg::kFromNow || next_ >= cluster_.progress().saved);
}

void ActuatorStream::deliver(std::vector<float> values, Nanos now) {
  ActuatorValue value{next_++, std::move(values)};
  const Progress& progress = cluster_.progress();
  if (const auto time = cluster_.time(now); time && value.tick >= progress.hold) {
    value.lateness = *time - progress.start_of(value.tick + 1);
  }
  values_.push_back(std::move(value));
  error_.clear();
}

void ActuatorStream::deliver(const ItemRange& piece, Nanos now) {
  const Tick first = round_down(piece.from, kBlockTicks);
  while (next_ < piece.to) {
    const RecordBlock block = decode_record_block(piece.items[(next_ - first) / kBlockTicks]);
    MYELIN_WELL_FORMED(block.actuators.size() == stride_ * kBlockTicks);
    do {
      const float* values = &block.actuators[next_ % kBlockTicks * stride_ + offset_];
      deliver({values, values + actuator_.channels}, now);
    } while (next_ < piece.to && next_ % kBlockTicks != 0);
  }
}

void ActuatorStream::deliver(const Frame& frame, Nanos now) {
  const Tick stop = std::min(frame.to, cluster_.progress().end);
  if (stop <= next_) return;
  Raster raster;
  decode_values(frame.data, frame.from, frame.to, actuator_.channels, raster);
  while (next_ < stop) deliver(raster.floats_at(next_), now);
  advanced_ = now;
}

void ActuatorStream::receive(NodeId node, const Frame& frame, Nanos now) {
  MYELIN_WELL_FORMED(frame.from >= 0 && frame.from <= frame.to && frame.to - frame.from <= kMaxFrameTicks);
  if (next_ == msg::kFromNow || full()) return;
  // Any of a node's threads may send a frame, so one can overtake another. Meanwhile the source counts as
  // silent, and is asked again if the gap stays.
  if (frame.from > next_) {
    if (early_.size() < kMostEarlyFrames) early_.emplace(frame.from, frame);
    return;
  }
  const auto source = std::ranges::find(sources_, node, &Source::node);
  if (source != sources_.end()) source->renew = now + kActuatorSilence;
  deliver(frame, now);
  while (!early_.empty() && early_.begin()->first <= next_)
    deliver(early_.extract(early_.begin()).mapped(), now);
}

void ActuatorStream::receive(NodeId node, const msg::Items& items) {
  if (filler_ && items.stream == part_) filler_->receive(node, items);
}

void ActuatorStream::fill_from_record(Outbox& out) {
  const Tick saved = cluster_.progress().saved;
  if (filler_) {
    while (!full() && filler_->ready()) deliver(*filler_->take(), out.now);
    if (filler_->finished()) filler_.reset();
  }
  if (next_ >= saved) {
    filler_.reset();
  } else if (!filler_ && (cluster_.ended() || out.due(advanced_ + kActuatorSilence))) {
    filler_.emplace(setup_, cluster_, RecordStream::Request{part_, next_, saved}, 0);
  }
  if (filler_) filler_->poll(out);
}

void ActuatorStream::subscribe(Outbox& out, Tick from) {
  const bool reminds = setup_.options.paced && out.every(kPacketReminder, next_reminder_);
  std::vector<Source> sources;
  for (const Holder& holder : cluster_.placement().holders[part_]) {
    if (!holder.computes) continue;
    const auto known = std::ranges::find(sources_, holder.node, &Source::node);
    Source& source = sources.emplace_back(known == sources_.end() ? Source{holder.node} : *known);
    if (out.every(kActuatorSilence, source.renew)) out.send(source.node, msg::Subscribe{{{feed_, from}}});
    if (reminds) out.host.send_ahead(source.node, {});
  }
  sources_ = std::move(sources);
}

void ActuatorStream::poll(Outbox& out, Tick wanted_by_any) {
  if (advanced_ == kNever) advanced_ = out.now;
  if (!cluster_.known()) return;
  // Settled here, not by the holders, so that it is the moment of asking that counts.
  if (next_ == msg::kFromNow) {
    const Tick present = cluster_.time(advanced_) ? cluster_.tick(advanced_) : cluster_.progress().saved;
    next_ = std::max(present, first_live_tick(setup_));
  }
  try {
    fill_from_record(out);
  } catch (const RunError& error) {
    error_ = error.what();
  }
  if (!cluster_.ended() && !full()) subscribe(out, std::min(next_, wanted_by_any));
}

void ActuatorStream::cancel(Outbox& out) {
  for (const Source& source : sources_) out.send(source.node, msg::Subscribe{{{feed_, msg::kCancel}}});
}

}  // namespace myelin
