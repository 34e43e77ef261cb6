#include "node/tick_port.h"

#include "protocol/checks.h"

namespace myelin {

TickPort::TickPort(const RunContext& context)
    : context_(context),
      host_(context.host.tick_host()),
      view_(present_view()),
      scheduler_(std::make_shared<Scheduler>(host_, context.self, context.run, view_)),
      sealed_(context.run->model.sensors.size(), context.run->options.first_tick) {
  host_->drive(scheduler_);
}

// The scheduler must end on the receiving thread.
TickPort::~TickPort() {
  scheduler_.reset();
  host_->drive(nullptr);
}

RunView TickPort::present_view() {
  if (!placement_ || placement_->version != context_.placement.version)
    placement_ = std::make_shared<Placement>(context_.placement);
  return {context_, placement_};
}

void TickPort::forward(Peer from, Message message) {
  check_feeds(*context_.run, message, is_client(from));
  // The tick path cannot close the connection of a message that it was handed.
  if (const auto* frames = std::get_if<msg::Frames>(&message)) {
    Raster decoded;
    for (const Frame& frame : frames->frames)
      context_.run->feeds[frame.feed].decode(frame.data, frame.from, frame.to, decoded);
  }
  post([from, message = std::move(message)](Scheduler& scheduler) { scheduler.receive(from, message); });
}

void TickPort::follow(const Ledger& ledger) {
  if (std::exchange(ledger_revision_, ledger.revision()) == ledger.revision()) return;
  for (std::uint32_t sensor = 0; sensor < sealed_.size(); ++sensor) {
    const SampleWindow& samples = ledger.samples(sensor);
    if (samples.to() <= sealed_[sensor]) continue;
    Raster fresh = samples.since(std::exchange(sealed_[sensor], samples.to()));
    post([sensor, fresh = std::move(fresh), oldest = samples.from()](Scheduler& scheduler) {
      scheduler.add_samples(sensor, fresh, oldest);
    });
  }
}

void TickPort::flush() {
  if (RunView view = present_view(); view != view_) {
    view_ = view;
    tasks_.insert(tasks_.begin(), [view = std::move(view)](Scheduler& scheduler) { scheduler.follow(view); });
  }
  if (tasks_.empty()) return;
  host_->post([&scheduler = *scheduler_, tasks = std::exchange(tasks_, {})] {
    for (const auto& task : tasks) task(scheduler);
  });
}

Tick TickPort::paced_limit() {
  const RunView view = present_view();
  return Pacer(context_.run->options, view).gate(context_.now).limit;
}

}  // namespace myelin
