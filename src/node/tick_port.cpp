#include "node/tick_port.h"

#include "control/repair/memory_budget.h"
#include "protocol/checks.h"
#include "protocol/pages.h"
#include "store/module_files.h"

namespace myelin {
namespace {

// Those that this node may be called to help with, as far as they leave it half of its memory. Building them
// takes a good part of a burst. On a node that has work it would make ticks late.
std::vector<ModuleId> modules_to_keep_built(const RunContext& context) {
  const Blueprint& run = *context.run;
  const auto computes_here = [&](const std::vector<Holder>& holders) {
    const auto own = std::ranges::find(holders, context.self, &Holder::node);
    return own != holders.end() && own->computes && !own->helps;
  };
  if (run.options.stay || context.progress.over() ||
      std::ranges::any_of(context.placement.holders, computes_here))
    return {};
  MemoryBudget memory(run, run.wiring, context.placement,
                      [&](NodeId /*self*/) { return context.host.memory_limit() / 2; });
  std::vector<ModuleId> modules;
  for (const auto& [module, node] : context.placement.reserves) {
    if (node != context.self || learns(run, module) || list_pieces(run, module) > 0 ||
        !memory.fits(module, node))
      continue;
    memory.take(module, node);
    modules.push_back(module);
  }
  return modules;
}

}  // namespace

TickPort::TickPort(const RunContext& context)
    : context_(context),
      host_(context.host.tick_host()),
      view_(present_view()),
      scheduler_(
          std::make_shared<Scheduler>(host_, context.self, context.run, view_, context.claimed_memory)),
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
  struct Sealed {
    std::uint32_t sensor = 0;
    Tick oldest = 0;
    Tick from = 0;
    Tick to = 0;
    std::optional<Raster> ticks;  // unless they are all empty
  };
  std::vector<Sealed> fresh;
  for (std::uint32_t sensor = 0; sensor < sealed_.size(); ++sensor) {
    const SampleWindow& samples = ledger.samples(sensor);
    if (samples.to() <= sealed_[sensor]) continue;
    const Tick from = std::max(std::exchange(sealed_[sensor], samples.to()), samples.from());
    fresh.push_back({sensor, samples.from(), from, samples.to()});
    if (samples.count() > 0) fresh.back().ticks = samples.since(from);
  }
  if (fresh.empty()) return;
  post([fresh = std::move(fresh)](Scheduler& scheduler) {
    Raster quiet;
    for (const auto& [sensor, oldest, from, to, ticks] : fresh) {
      if (!ticks && (quiet.from() != from || quiet.to() != to)) {
        for (quiet.reset(from); quiet.to() < to;) quiet.close_tick();
      }
      scheduler.add_samples(sensor, ticks ? *ticks : quiet, oldest);
    }
  });
}

void TickPort::flush() {
  if (RunView view = present_view(); view != view_) {
    if (view.placement != view_.placement || view.phase != view_.phase) {
      post([modules = modules_to_keep_built(context_)](Scheduler& scheduler) {
        scheduler.keep_built(modules);
      });
    }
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
