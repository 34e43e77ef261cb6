#include "control/ledger.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "protocol/checks.h"

namespace myelin {
namespace {

struct Snapshot {
  Progress progress;
  Placement placement;
  std::vector<Frame> samples;
  std::vector<std::vector<std::uint32_t>> outcomes;
  std::vector<NodeUsage> usage;
  Nanos timed_until = 0;
  std::vector<Ledger::ComparedDigests> compared;
  std::vector<NodeStanding> standings;
  std::vector<NodeId> noted_members;
  std::vector<InterventionBook> interventions;
  MYELIN_FIELDS(progress, placement, samples, outcomes, usage, timed_until, compared, standings,
                noted_members, interventions)
};

void check_snapshot(const Setup& setup, const Snapshot& snapshot) {
  check_progress(setup, snapshot.progress);
  check_placement(setup, snapshot.placement);
  const std::vector<Tick>& sealed = snapshot.progress.sealed;
  MYELIN_WELL_FORMED(snapshot.samples.size() == sealed.size() && snapshot.outcomes.size() == sealed.size());
  MYELIN_WELL_FORMED(snapshot.usage.size() <= setup.nodes.size() && is_time(snapshot.timed_until));
  MYELIN_WELL_FORMED(snapshot.compared.size() == setup.model.part_count());
  for (const Ledger::ComparedDigests& compared : snapshot.compared) {
    for (const auto& [node, last] : compared)
      MYELIN_WELL_FORMED(last.tick >= 0 && last.tick <= snapshot.progress.saved);
  }
  for (std::size_t sensor = 0; sensor < sealed.size(); ++sensor) {
    const Frame& frame = snapshot.samples[sensor];
    MYELIN_WELL_FORMED(frame.from >= 0 && frame.from <= frame.to && frame.to == sealed[sensor]);
    MYELIN_WELL_FORMED(std::ssize(snapshot.outcomes[sensor]) ==
                       std::min(frame.to - setup.options.first_tick, msg::kMaxTicksBehind));
  }
}

}  // namespace

Ledger::Ledger(const Setup& setup)
    : setup_(setup),
      progress_(initial_progress(setup)),
      placement_(initial_placement(setup)),
      samples_(setup.model.sensors.size(), Raster(setup.options.first_tick)),
      outcomes_(setup.model.sensors.size()),
      interventions_(setup.model.sensors.size()),
      usage_(setup.nodes.size()),
      compared_(setup.model.part_count()),
      standings_(setup.nodes.size()),
      noted_members_(setup.plan.members) {}

msg::Source Ledger::digests_for(ModuleId module, NodeId holder) const {
  msg::Source source{.module = module};
  for (const auto& [node, last] : compared_[module]) {
    if (last.tick > source.newest.tick) source.newest = last;
    if (node == holder) source.compared = last;
  }
  return source;
}

void Ledger::apply(const Entry& entry) {
  check_entry(setup_, entry);
  ++progress_.entries;
  std::visit([this](const auto& kind) { take(kind); }, entry);
  const bool all_sealed =
      std::ranges::all_of(progress_.sealed, [&](Tick mark) { return mark >= progress_.end; });
  if (progress_.phase != Phase::kFailed && progress_.clock != 0 && progress_.saved == progress_.end &&
      all_sealed) {
    progress_.phase = Phase::kFinished;
  }
  progress_.last_digests.assign(progress_.over() ? compared_.size() : 0, {});
  for (ModuleId module = 0; module < progress_.last_digests.size(); ++module) {
    progress_.last_digests[module] = digests_for(module, kNoNode).newest;
  }
}

void Ledger::take(const entry::Prepare& prepare) {
  progress_.phase = Phase::kPreparing;
  progress_.failure.clear();
  progress_.clock = prepare.clock;
  progress_.end = std::max(prepare.end, progress_.saved);
  progress_.hold = progress_.saved;
  for (NodeStanding& standing : standings_) standing.incarnation = 0;
  // Sealed ticks are played first, so that live input begins where the log ends.
  if (setup_.options.paced && !progress_.sealed.empty()) {
    progress_.hold = std::clamp(std::ranges::min(progress_.sealed), progress_.saved, progress_.end);
  }
}

void Ledger::take(const entry::Start& start) {
  progress_.phase = Phase::kRunning;
  progress_.origin = start.origin;
  timed_until_ = start.began;
}

void Ledger::take_samples(const entry::Seal& seal, Raster& ticks) {
  std::vector<std::uint32_t>& outcomes = outcomes_[seal.sensor];
  auto sample = seal.accepted.begin();
  for (Tick tick = seal.from; tick < seal.to; ++tick) {
    outcomes[slot(tick)] = kNoSample;
    if (sample != seal.accepted.end() && sample->tick == tick) {
      outcomes[slot(tick)] = fingerprint(sample->values);
      ticks.add_floats((sample++)->values);
    }
    ticks.close_tick();
  }
  for (const Sample& late : seal.late) {
    MYELIN_WELL_FORMED(outcomes[slot(late.tick)] == kNoSample);
    outcomes[slot(late.tick)] = kLateSample;
  }
}

void Ledger::take(const entry::Seal& seal) {
  MYELIN_WELL_FORMED(seal.from == progress_.sealed[seal.sensor]);
  outcomes_[seal.sensor].resize(std::min(seal.to - setup_.options.first_tick, msg::kMaxTicksBehind));
  Raster& ticks = samples_[seal.sensor];
  if (setup_.model.sensors[seal.sensor].takes_interventions()) {
    interventions_[seal.sensor].take(seal, ticks);
  } else {
    take_samples(seal, ticks);
  }
  progress_.sealed[seal.sensor] = seal.to;
  progress_.totals.inputs_accepted += std::ssize(seal.accepted);
  progress_.totals.inputs_late += std::ssize(seal.late);
}

void Ledger::note_compared(const entry::Save& save) {
  auto absent = save.absent.begin();
  for (ModuleId module = 0; module < compared_.size(); ++module) {
    for (const Holder& holder : placement_.holders[module]) {
      if (absent != save.absent.end() && *absent == Absence{module, holder.node}) {
        ++absent;
      } else {
        compared_[module][holder.node] = {save.to, save.digests[module]};
      }
    }
  }
}

void Ledger::take(const entry::Save& save) {
  MYELIN_WELL_FORMED(save.from == progress_.saved && save.to <= progress_.end);
  progress_.saved = save.to;
  note_compared(save);
  Totals& totals = progress_.totals;
  totals.activity += save.activity;
  totals.overrun_ticks += std::ranges::count_if(save.lateness_us, [](std::int32_t late) { return late > 0; });
  progress_.lateness_us = save.lateness_us.empty() ? kUntimed : save.lateness_us.back();
  if (progress_.phase == Phase::kRunning && save.finished > timed_until_) {
    totals.wall += save.finished - std::exchange(timed_until_, save.finished);
  }
  for (const NodeUsage& usage : save.usage) {
    NodeUsage& before = usage_[usage.node];
    totals.usage += usage.since(before);
    before = usage;
    if (standings_[usage.node].incarnation == 0) standings_[usage.node].incarnation = usage.incarnation;
  }
  for (Raster& source : samples_) source.drop_before(std::min(save.to - kFeedHistory, source.to()));
}

void Ledger::take(const entry::Place& place) {
  for (const entry::Move& move : place.moves) {
    placement_.holders[move.module] = move.holders;
    if (!move.homes.empty()) placement_.new_homes[move.module] = move.homes;
  }
  placement_.version = progress_.entries;
}

void Ledger::take(const entry::Stop& /*stop*/) {
  progress_.end = progress_.saved;
  progress_.phase = Phase::kFinished;
}

void Ledger::take(const entry::Fail& fail) {
  progress_.phase = Phase::kFailed;
  progress_.failure = fail.cause;
}

void Ledger::take(const entry::Note& note) {
  if (note.standing) standings_[note.standing->node] = *note.standing;
  if (!note.members.empty()) noted_members_ = note.members;
}

Bytes Ledger::snapshot() const {
  Snapshot snapshot{progress_,    placement_, {},         outcomes_,      usage_,
                    timed_until_, compared_,  standings_, noted_members_, interventions_};
  for (std::size_t sensor = 0; const Raster& source : samples_) {
    snapshot.samples.push_back(
        {0, source.from(), source.to(), feed_of(setup_.model.sensors[sensor++]).encode(source)});
  }
  return encode(snapshot);
}

void Ledger::restore(ByteView bytes) {
  auto snapshot = decode<Snapshot>(bytes);
  check_snapshot(setup_, snapshot);
  for (std::size_t sensor = 0; sensor < samples_.size(); ++sensor) {
    const Frame& frame = snapshot.samples[sensor];
    feed_of(setup_.model.sensors[sensor]).decode(frame.data, frame.from, frame.to, samples_[sensor]);
    if (sensor < snapshot.interventions.size())
      interventions_[sensor] = std::move(snapshot.interventions[sensor]);
  }
  progress_ = std::move(snapshot.progress);
  placement_ = std::move(snapshot.placement);
  outcomes_ = std::move(snapshot.outcomes);
  usage_ = std::move(snapshot.usage);
  usage_.resize(setup_.nodes.size());  // the run may have gained nodes since
  timed_until_ = snapshot.timed_until;
  compared_ = std::move(snapshot.compared);
  standings_ = std::move(snapshot.standings);
  standings_.resize(setup_.nodes.size());
  noted_members_ = std::move(snapshot.noted_members);
}

}  // namespace myelin
