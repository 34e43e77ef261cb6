#include "control/reports/overrun_tracer.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace myelin {
namespace {

constexpr std::int64_t kTickUs = kTickLength / kMicrosecond;

using CauseKind = OverrunCause::Kind;

}  // namespace

OverrunTracer::OverrunTracer(const Blueprint& run) : run_(run) {
  for (const Link& link : run.wiring.links) depth_ = std::max(depth_, link.reach);
  depth_ += 2 * kBlockTicks + 1;  // a spell's first path begins in the block before
}

void OverrunTracer::examine(const std::vector<Timing>& timings, entry::Save& save) {
  if (save.from < known_from_ || save.from > known_to_) known_from_ = save.from;
  known_to_ = save.to;
  if (timings.empty()) return;
  steps_.resize(run_.model.part_count());
  for (const Timing& timing : timings) steps_[timing.module].resize(depth_);
  std::map<OverrunCause, std::uint32_t> blamed;
  std::optional<std::pair<ModuleId, Tick>> last_late;
  ModuleId latest = 0;
  for (Tick tick = save.from; tick < save.to; ++tick) {
    latest = timings.front().module;
    for (const auto& [module, from, ticks] : timings) {
      slot(module, tick) = trace(module, tick, ticks[tick - from]);
      if (slot(module, tick).lateness_us > slot(latest, tick).lateness_us) latest = module;
    }
    if (slot(latest, tick).lateness_us <= 0) continue;
    ++blamed[slot(latest, tick).losses.front().cause];
    last_late = {latest, tick};
  }
  for (const auto& [cause, ticks] : blamed) save.blames.push_back({cause, ticks});
  if (last_late) {
    find_loops(last_late->first, last_late->second, save);
    log_path(last_late->first, last_late->second, save);
  }
  for (const TimeLoss& loss : slot(latest, save.to - 1).losses) {
    if (loss.us > 0) save.losses.push_back(loss);
  }
}

void OverrunTracer::inherit(const entry::Save& save) {
  if (save.lateness_us.empty()) return;
  inherited_ = {save.to - 1, save.lateness_us.back()};
  for (const TimeLoss& loss : save.losses) add_loss(inherited_.losses, loss.cause, loss.us);
}

std::optional<OverrunTracer::Step> OverrunTracer::find(ModuleId module, Tick tick) {
  if (tick >= 0 && !steps_[module].empty() && slot(module, tick).tick == tick) return slot(module, tick);
  if (tick < known_from_ || tick >= known_to_) return std::nullopt;
  return Step{tick, notable_lateness_us(run_.options)};
}

OverrunTracer::Step OverrunTracer::trace(ModuleId module, Tick tick, const TickTiming& timing) {
  Step step{.tick = tick, .lateness_us = timing.lateness_us, .timing = timing};
  if (timing.node == kNoNode || step.lateness_us <= notable_lateness_us(run_.options)) return step;

  const FeedId feed = timing.waited_for;
  std::optional<Step> parent = find(module, tick - 1);
  if (!parent && tick > run_.options.first_tick && inherited_.tick == tick - 1) parent = inherited_;
  if (feed != kNoFeed && run_.feeds[feed].kind == Feed::Kind::kLink) {
    std::optional<Step> sent = last_sent(run_.feeds[feed], tick, step.lateness_us - timing.compute_us);
    // A node that stalls between finishing a tick and sending its frame shows that only in its next tick.
    // But a parent must be earlier than its child, or two modules could each be the other's.
    if (const auto next = sent ? find(run_.feeds[feed].source, sent->tick + 1) : std::nullopt;
        next && next->tick < tick && next->lateness_us > sent->lateness_us + kTickUs &&
        next->losses.front().cause.kind == CauseKind::kStall)
      sent = next;
    // A frame that lay unread while this node was stalled was not held up by its link.
    const OverrunCause stall{CauseKind::kStall, 0, timing.node};
    const bool lay_unread = sent && parent && parent->lateness_us > sent->lateness_us &&
                            parent->losses.front().cause == stall && sent->losses.front().cause != stall;
    if (sent && !lay_unread) {
      parent = sent;
      step.link = feed;
    }
  }
  // With no tick before it, or none that was timed, it began with the whole lead.
  const std::int64_t on_time_us = -run_.options.lead / kMicrosecond;
  if (!parent && tick > run_.options.first_tick) {
    add_loss(step.losses, {}, step.lateness_us - on_time_us);
    return step;
  }
  std::int64_t lost_us =
      step.lateness_us - (!parent ? on_time_us : std::max(parent->lateness_us, on_time_us));
  if (parent) {
    step.parent = parent->tick;
    step.losses = parent->losses;
  }
  if (lost_us < 0) win_back(step.losses, -lost_us);

  const auto charge = [&](const OverrunCause& cause, std::int64_t most_us) {
    const std::int64_t us = std::min(lost_us, most_us);
    if (us <= 0) return;
    add_loss(step.losses, cause, us);
    lost_us -= us;
  };
  const std::int64_t compute_us = std::int64_t{timing.compute_us} - timing.stalled_us;
  charge({CauseKind::kStall, 0, timing.node}, timing.stalled_us);
  charge({CauseKind::kCompute, module, timing.node}, compute_us - kTickUs);
  if (feed != kNoFeed) charge({CauseKind::kFeed, feed}, lost_us);
  charge(lost_us > kTickUs ? OverrunCause{CauseKind::kGap, module}
                           : OverrunCause{CauseKind::kCompute, module, timing.node},
         lost_us);
  return step;
}

// A frame leaves with the last tick of its batch: the last that was finished before the receiver could begin.
std::optional<OverrunTracer::Step> OverrunTracer::last_sent(const Feed& link, Tick tick,
                                                            std::int64_t began_us) {
  const Tick needed = tick - link.reach;
  for (Tick sent = needed + std::max(link.cadence.batch, batches_in_turns_[link.index]) - 1; sent > needed;
       --sent) {
    const auto step = find(link.source, sent);
    if (step && step->lateness_us <= began_us + (tick - sent) * kTickUs) return step;
  }
  return find(link.source, needed);
}

// Follows the waits back through the block. Each return to a module closes a loop.
void OverrunTracer::find_loops(ModuleId module, Tick tick, entry::Save& save) {
  struct Wait {
    ModuleId module;
    LinkId link;
    Tick tick;
  };
  std::vector<Wait> path;
  std::map<std::vector<LinkId>, std::uint32_t> loops;
  Tick counted = tick;
  for (auto step = find(module, tick); step && step->lateness_us > 0 && counted >= save.from;
       step = find(module, step->parent)) {
    if (step->link == kNoFeed) continue;
    path.push_back({module, step->link, step->tick});
    module = run_.feeds[step->link].source;
    const auto start = std::ranges::find(path, module, &Wait::module);
    if (start == path.end()) continue;
    std::vector<LinkId> links;
    for (auto wait = path.end(); wait != start;) links.push_back((--wait)->link);
    std::ranges::rotate(links, std::ranges::min_element(links));
    const Tick reached = std::max(step->parent, save.from - 1);
    const Tick ticks = std::min(counted, start->tick) - reached;
    if (ticks > 0) loops[links] += ticks;
    counted = reached;
    path.erase(start, path.end());
  }
  for (const auto& [links, ticks] : loops) save.loops.push_back({links, ticks});
}

// It begins with a tick that only says when it was finished: one that kept time, or that an earlier path has.
void OverrunTracer::log_path(ModuleId module, Tick tick, entry::Save& save) {
  const std::int64_t on_time_us = -run_.options.lead / kMicrosecond;
  std::vector<Timing> path;
  std::optional<Step> step = find(module, tick);
  while (step && step->parent >= 0 && (step->tick >= save.from || step->lateness_us <= 0)) {
    path.push_back({module, step->tick, {step->timing}});
    if (step->link != kNoFeed) module = run_.feeds[step->link].source;
    tick = step->parent;
    step = find(module, tick);
  }
  if (path.empty()) return;
  const std::int64_t began_us = step                      ? step->lateness_us
                                : tick == inherited_.tick ? inherited_.lateness_us
                                                          : on_time_us;
  pack_timing({module, tick, {{std::max(began_us, on_time_us)}}}, save.critical_path);
  for (const Timing& timing : path | std::views::reverse) pack_timing(timing, save.critical_path);
}

// A newcomer takes over the smallest loss, so that many small ones still add up.
void OverrunTracer::add_loss(TimeLosses& losses, const OverrunCause& cause, std::int64_t us) {
  auto* loss = std::ranges::find(losses, cause, &TimeLoss::cause);
  if (loss == losses.end()) --loss;
  *loss = {cause, loss->us + us};
  for (; loss != losses.begin() && loss->us > loss[-1].us; --loss) std::swap(*loss, loss[-1]);
}

void OverrunTracer::win_back(TimeLosses& losses, std::int64_t us) {
  for (auto loss = losses.rbegin(); loss != losses.rend(); ++loss) {
    const std::int64_t paid = std::min(us, loss->us);
    loss->us -= paid;
    us -= paid;
  }
}

}  // namespace myelin
