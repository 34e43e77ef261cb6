#include "control/input_log/ledger.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "protocol/checks.h"
#include "protocol/moves.h"
#include "protocol/sample_rows.h"

namespace myelin {
namespace {

// Of all sensors' samples. They are in each snapshot.
constexpr std::size_t kMostKeptValues = 1 << 24;
// A window with more has large samples.
constexpr std::size_t kFewValues = 1 << 16;
// On either side of the saved mark, saving needs no more than this.
constexpr Tick kLeastKeptTicks = 2 * kBlockTicks;
// Of those that are over kMaxTicksBehind before the seal, and of those that are saved long since too.
constexpr std::size_t kMostOldInterventions = 1 << 16;
constexpr std::size_t kMostAncientInterventions = 1 << 12;

struct Snapshot {
  Progress progress;
  Placement placement;
  std::vector<Frame> samples;
  std::vector<std::vector<std::uint32_t>> halved_outcomes;  // in place of `outcomes` before store format 4
  std::vector<NodeUsage> usage;
  Nanos timed_until = 0;
  std::vector<Ledger::ComparedDigests> compared;
  std::vector<NodeStanding> standings;
  std::vector<NodeId> noted_members;
  std::vector<InterventionBook> interventions;
  std::map<std::uint32_t, Ledger::Backlog> backlogs;
  std::vector<OldOutcomes> old_outcomes;
  std::vector<msg::LoggedNote> notes;
  std::vector<std::vector<msg::Fingerprint>> outcomes;
  std::vector<ClockHistory::Start> clocks;
  MYELIN_FIELDS(progress, placement, samples, halved_outcomes, usage, timed_until, compared, standings,
                noted_members, interventions, backlogs, old_outcomes, notes, outcomes, clocks)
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
    MYELIN_WELL_FORMED(frame.from >= 0 && frame.from <= frame.to);
    MYELIN_WELL_FORMED(snapshot.backlogs.contains(sensor) ? frame.to < sealed[sensor]
                                                          : frame.to == sealed[sensor]);
    MYELIN_WELL_FORMED(snapshot.outcomes[sensor].empty() ||
                       std::ssize(snapshot.outcomes[sensor]) ==
                           std::min(sealed[sensor] - setup.options.first_tick, msg::kMaxTicksBehind));
  }
  for (const auto& [sensor, backlog] : snapshot.backlogs)
    MYELIN_WELL_FORMED(sensor < sealed.size() && backlog.next >= 0 &&
                       backlog.next < snapshot.progress.entries);
}

}  // namespace

void feed_samples(const Setup& run, const entry::Seal& seal, Raster& ticks) {
  auto sample = seal.accepted.begin();
  for (Tick tick = seal.from; tick < seal.to; ++tick) {
    if (sample != seal.accepted.end() && sample->tick == tick)
      add_sample(ticks, (sample++)->values, run.numerics);
    ticks.close_tick();
  }
}

Ledger::Ledger(const Setup& setup)
    : setup_(setup),
      progress_(initial_progress(setup)),
      placement_(initial_placement(setup)),
      samples_(setup.model.sensors.size(), SampleWindow(Raster(setup.options.first_tick))),
      outcomes_(setup.model.sensors.size()),
      old_outcomes_(setup.model.sensors.size(), OldOutcomes(setup.options.first_tick)),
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

std::vector<SavedDigest> Ledger::last_digests() const {
  std::vector<SavedDigest> last(compared_.size());
  for (ModuleId module = 0; module < last.size(); ++module)
    last[module] = digests_for(module, kNoNode).newest;
  return last;
}

void Ledger::apply(const Entry& entry) {
  check_entry(*with_all_nodes_, entry);
  progress_.inputs.add(progress_.entries, std::get_if<entry::Seal>(&entry), progress_.saved, setup_.model);
  ++progress_.entries;
  // A leader logs these only once all three members have synced the reopening.
  const bool goes_on = std::holds_alternative<entry::Start>(entry) ||
                       std::holds_alternative<entry::Seal>(entry) ||
                       std::holds_alternative<entry::Save>(entry);
  progress_.upkeep = (progress_.over() || progress_.reopening) && !goes_on ? progress_.upkeep + 1 : 0;
  std::visit([this](const auto& kind) { take(kind); }, entry);
  // Not the last tick, or a stop would finish the run without the other program's last step.
  if (progress_.ahead > 0)
    progress_.savable_ahead = std::min({progress_.ahead, determined(), std::max<Tick>(progress_.end - 1, 0)});
  const bool all_sealed =
      std::ranges::all_of(progress_.sealed, [&](Tick mark) { return mark >= progress_.end; });
  // Ticks that were saved for the program that is ahead reach the end only by a resume for no further tick.
  if (progress_.phase != Phase::kFailed && progress_.clock != 0 && progress_.saved == progress_.end &&
      (all_sealed || progress_.ahead >= progress_.end)) {
    progress_.phase = Phase::kFinished;
  }
  progress_.last_digests = progress_.over() ? last_digests() : std::vector<SavedDigest>();
}

// The ticks before it follow from the seals.
Tick Ledger::determined() const {
  Tick tick = kMaxTick;
  for (std::size_t sensor = 0; sensor < progress_.sealed.size(); ++sensor)
    tick = std::min(tick, progress_.sealed[sensor] + setup_.model.sensors[sensor].delay);
  return tick;
}

void Ledger::take(const entry::Lease& lease) {
  progress_.leased = std::max(progress_.leased, lease.to);
  progress_.ahead = std::max(progress_.ahead, lease.ahead);
  progress_.failing = std::min(progress_.failing, lease.failing);
}

// The last saved tick's lateness shows how far the clock had come, and no later tick was finished before it.
void Ledger::note_overdue() {
  const Tick late =
      std::clamp<std::int64_t>(progress_.lateness_us / (kTickLength / kMicrosecond), 0, kMaxTick);
  const Tick reached = std::min(progress_.saved + late, kMaxTick);
  const Tick to = std::min(reached, progress_.end);
  Overdue& overdue = progress_.overdue;
  if (progress_.saved <= progress_.hold || to <= progress_.saved) return;
  // Otherwise that lateness is still the earlier clock's.
  if (overdue.to < progress_.saved || reached > overdue.reached)
    overdue = {std::max(overdue.to, to), reached};
}

void Ledger::take(const entry::Prepare& prepare) {
  note_overdue();
  progress_.failing = kMaxTick;
  progress_.reopening |= progress_.over();
  progress_.former_members.clear();
  progress_.phase = Phase::kPreparing;
  progress_.failure.clear();
  progress_.clock = prepare.clock;
  clocks_.push_back({progress_.entries - 1, prepare.clock});
  progress_.end = std::max(prepare.end, progress_.saved);
  progress_.hold = progress_.saved;
  timed_until_ = 0;
  for (NodeStanding& standing : standings_) standing.incarnation = 0;
  if (!setup_.options.paced) return;
  // Sealed ticks are played first, as far as they go, so that the clock begins with a tick that is open.
  const Tick open = progress_.sealed.empty() ? first_live_tick(setup_)
                                             : std::min(std::ranges::max(progress_.sealed), determined());
  progress_.hold = std::clamp(open, progress_.saved, progress_.end);
}

void Ledger::take(const entry::Start& start) {
  progress_.phase = Phase::kRunning;
  progress_.reopening = false;
  progress_.origin = start.origin;
  timed_until_ = start.began;
}

std::optional<msg::Fingerprint> Ledger::outcome(std::uint32_t sensor, Tick tick) const {
  if (tick < setup_.options.first_tick) return std::nullopt;
  if (tick < progress_.sealed[sensor] - msg::kMaxTicksBehind) return old_outcomes_[sensor].at(tick);
  return outcomes_[sensor].empty() ? kNoSample : outcomes_[sensor][slot(tick)];
}

bool Ledger::has_forgotten(std::uint32_t sensor, const InterventionKey& key) const {
  if (key.tick < setup_.options.first_tick) return false;
  if (!setup_.model.sensors[sensor].takes_interventions()) return old_outcomes_[sensor].has_dropped(key.tick);
  return key.tick < oldest_known(sensor) && !interventions_[sensor].fate(key);
}

void Ledger::note_outcomes(std::uint32_t sensor, const entry::Seal& seal) {
  std::vector<msg::Fingerprint>& recent = outcomes_[sensor];
  if (recent.empty() && seal.is_silent()) return;
  recent.resize(std::min(seal.to - setup_.options.first_tick, msg::kMaxTicksBehind));
  OldOutcomes& old = old_outcomes_[sensor];
  for (Tick tick = seal.from; tick < seal.to; ++tick) {
    if (const msg::Fingerprint before = std::exchange(recent[slot(tick)], kNoSample); before != kNoSample)
      old.add(tick - msg::kMaxTicksBehind, before);
  }
  for (const PackedSample& sample : seal.accepted) recent[slot(sample.tick)] = fingerprint_of(sample.values);
  for (const PackedSample& late : seal.late) {
    if (late.tick < seal.to - msg::kMaxTicksBehind) {
      old.add(late.tick, kLateSample);
    } else {
      const msg::Fingerprint before = std::exchange(recent[slot(late.tick)], kLateSample);
      MYELIN_WELL_FORMED(before == kNoSample);
    }
  }
}

void Ledger::forget_outcomes(std::uint32_t sensor) {
  const Tick sealed = progress_.sealed[sensor];
  Tick from = msg::oldest_usual_marker(sealed, progress_.saved);
  if (setup_.model.sensors[sensor].takes_interventions()) {
    from = interventions_[sensor].forget(from, kMostAncientInterventions);
    from =
        std::max(from, interventions_[sensor].forget(sealed - msg::kMaxTicksBehind, kMostOldInterventions));
  }
  old_outcomes_[sensor].forget_before(from);
}

bool Ledger::is_squeezed(const SampleWindow& ticks, std::size_t most_bytes) const {
  if (ticks.count() <= kFewValues) return false;
  std::size_t values = 0;
  for (const SampleWindow& each : samples_) values += each.count();
  return values * sizeof(float) > most_bytes;
}

bool Ledger::has_room(std::uint32_t sensor) const {
  const SampleWindow& ticks = samples_[sensor];
  const Tick unsaved = ticks.to() - progress_.saved;
  const std::size_t most_values = kMostKeptValues / std::max<std::size_t>(samples_.size(), 4);
  if (is_squeezed(ticks, most_bytes_)) return unsaved < kLeastKeptTicks;
  return unsaved < kFeedHistory || (unsaved < kMaxUnsavedTicks && ticks.count() < most_values);
}

// A holder that is further behind catches up from its twin. Large samples get no more slack than the longest
// link.
void Ledger::drop_saved(std::uint32_t sensor) {
  SampleWindow& ticks = samples_[sensor];
  const Tick slack = is_squeezed(ticks, most_bytes_ / 4) ? kLeastKeptTicks : kFeedHistory - kLongestReach;
  const Tick history = ticks.count() > kFewValues ? setup_.model.sensors[sensor].delay + slack : kFeedHistory;
  ticks.drop_before(std::min(progress_.saved - std::min(history, kFeedHistory), ticks.to()));
}

std::optional<LogIndex> Ledger::next_to_reread() const {
  std::optional<LogIndex> first;
  for (const auto& [sensor, backlog] : backlogs_) {
    if (has_room(sensor)) first = std::min(first.value_or(backlog.next), backlog.next);
  }
  return first;
}

void Ledger::reread(LogIndex index, const Entry& entry) {
  const auto* seal = std::get_if<entry::Seal>(&entry);
  const auto sensors = seal != nullptr ? seal->sensors(samples_.size()) : std::vector<std::uint32_t>();
  for (auto& [sensor, backlog] : backlogs_) {
    if (backlog.next != index) continue;
    if (std::ranges::binary_search(sensors, sensor)) {
      if (!has_room(sensor)) continue;
      Raster& ticks = samples_[sensor].last_page();
      MYELIN_WELL_FORMED(seal->from == ticks.to());
      setup_.model.sensors[sensor].takes_interventions()
          ? InterventionBook::feed(*seal, backlog.waiting, ticks)
          : feed_samples(setup_, *seal, ticks);
      drop_saved(sensor);
      ++rereads_;
    }
    ++backlog.next;
  }
  for (const std::uint32_t sensor : sensors) {
    if (samples_[sensor].to() == progress_.sealed[sensor]) backlogs_.erase(sensor);
  }
}

void Ledger::take(const entry::Seal& seal) {
  for (const std::uint32_t sensor : seal.sensors(samples_.size())) take(sensor, seal);
}

void Ledger::take(std::uint32_t sensor, const entry::Seal& seal) {
  MYELIN_WELL_FORMED(seal.from == progress_.sealed[sensor]);
  if (seal.to > seal.from && !has_room(sensor) && !backlogs_.contains(sensor))
    backlogs_[sensor] = {progress_.entries - 1, interventions_[sensor].waiting()};
  const bool kept = !backlogs_.contains(sensor);
  if (setup_.model.sensors[sensor].takes_interventions()) {
    outcomes_[sensor].clear();  // as earlier releases stored them
    Raster unkept(seal.from);
    interventions_[sensor].take(seal, kept ? samples_[sensor].last_page() : unkept);
  } else {
    note_outcomes(sensor, seal);
    if (kept && !seal.accepted.empty()) feed_samples(setup_, seal, samples_[sensor].last_page());
    if (kept) samples_[sensor].pad_to(seal.to);
  }
  progress_.sealed[sensor] = seal.to;
  forget_outcomes(sensor);
  progress_.totals.inputs_accepted += std::ssize(seal.accepted);
  progress_.totals.inputs_late += std::ssize(seal.late);
  for (const PackedSample& late : seal.late)
    progress_.totals.stragglers += late.tick < msg::oldest_usual_marker(seal.to, progress_.saved) ? 1 : 0;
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
  totals.overrun_ticks += std::ranges::count_if(save.lateness_us, [](std::int64_t late) { return late > 0; });
  progress_.lateness_us = save.lateness_us.empty() ? kUntimed : save.lateness_us.back();
  // The sealed ticks that a resume plays count from the first that it finishes.
  if (progress_.phase == Phase::kPreparing && timed_until_ == 0) timed_until_ = save.finished;
  if (!progress_.over() && save.finished > timed_until_) {
    totals.wall += save.finished - std::exchange(timed_until_, save.finished);
  }
  for (const NodeUsage& usage : save.usage) {
    NodeUsage& before = usage_[usage.node];
    totals.usage += usage.since(before);
    before = usage;
    if (standings_[usage.node].incarnation == 0) standings_[usage.node].incarnation = usage.incarnation;
  }
  for (std::uint32_t sensor = 0; sensor < samples_.size(); ++sensor) drop_saved(sensor);
}

void Ledger::take(const entry::Place& place) {
  placement_.version = progress_.entries;
  for (const entry::Move& move : place.moves) {
    apply_move(move, placement_);
    moved_[move.module] = placement_.version;
  }
}

msg::PlacementChanges Ledger::placement_since(std::int64_t version) const {
  msg::PlacementChanges changes{version, placement_.version};
  if (version >= placement_.version) return changes;
  for (const auto& [module, last] : moved_) {
    if (last > version) changes.moves.emplace_back(last, move_into(placement_, module));
  }
  return changes;
}

void Ledger::take(const entry::Stop& /*stop*/) {
  note_overdue();
  progress_.end = progress_.saved;
  progress_.phase = Phase::kFinished;
}

void Ledger::take(const entry::Fail& fail) {
  progress_.phase = Phase::kFailed;
  progress_.failure = fail.cause;
}

void Ledger::take(const entry::Note& note) {
  if (note.standing) standings_[note.standing->node] = *note.standing;
  if (note.newcomer) progress_.newcomer = note.newcomer;
  if (note.draining) progress_.draining = *note.draining;
  if (!note.members.empty()) {
    std::vector<NodeId>& former = progress_.former_members;
    if (progress_.over()) former.insert(former.end(), noted_members_.begin(), noted_members_.end());
    std::erase_if(former,
                  [&](NodeId node) { return note.founding || std::ranges::count(note.members, node) > 0; });
    noted_members_ = note.members;
  }
  if (notes_.size() >= kMostNotes) notes_.erase(notes_.begin());
  notes_.push_back({progress_.entries - 1, note.saved, note.text});
}

void Ledger::add_nodes(const Setup& longer) {
  with_all_nodes_ = &longer;
  usage_.resize(longer.nodes.size());
  standings_.resize(longer.nodes.size());
}

Bytes Ledger::snapshot() const {
  Snapshot snapshot{progress_,      placement_,     {},        {},
                    usage_,         timed_until_,   compared_, standings_,
                    noted_members_, interventions_, backlogs_, old_outcomes_,
                    notes_,         outcomes_,      clocks_};
  for (std::size_t sensor = 0; const SampleWindow& source : samples_) {
    const Feed feed = feed_of(setup_.model.sensors[sensor++]);
    snapshot.samples.push_back({0, source.from(), source.to(), feed.encode(source.since(source.from()))});
  }
  return encode(snapshot);
}

void Ledger::restore(ByteView bytes) {
  auto snapshot = decode<Snapshot>(bytes);
  for (const std::vector<std::uint32_t>& halves : snapshot.halved_outcomes)
    snapshot.outcomes.emplace_back(halves.begin(), halves.end());
  check_snapshot(*with_all_nodes_, snapshot);
  for (std::size_t sensor = 0; sensor < samples_.size(); ++sensor) {
    const Frame& frame = snapshot.samples[sensor];
    Raster ticks;
    feed_of(setup_.model.sensors[sensor]).decode(frame.data, frame.from, frame.to, ticks);
    samples_[sensor] = SampleWindow(std::move(ticks));
    outcomes_[sensor] = std::move(snapshot.outcomes[sensor]);
    if (sensor < snapshot.interventions.size())
      interventions_[sensor] = std::move(snapshot.interventions[sensor]);
  }
  progress_ = std::move(snapshot.progress);
  placement_ = std::move(snapshot.placement);
  for (ModuleId module = 0; placement_.version > 0 && module < placement_.holders.size(); ++module)
    moved_[module] = placement_.version;
  backlogs_ = std::move(snapshot.backlogs);
  old_outcomes_ = std::move(snapshot.old_outcomes);
  while (old_outcomes_.size() < samples_.size())
    old_outcomes_.emplace_back(progress_.sealed[old_outcomes_.size()] - msg::kMaxTicksBehind);
  usage_ = std::move(snapshot.usage);
  timed_until_ = snapshot.timed_until;
  compared_ = std::move(snapshot.compared);
  standings_ = std::move(snapshot.standings);
  add_nodes(*with_all_nodes_);  // the run may have gained some since
  noted_members_ = std::move(snapshot.noted_members);
  notes_ = std::move(snapshot.notes);
  clocks_ = std::move(snapshot.clocks);
  // The snapshots of earlier releases have only the last.
  if (clocks_.empty() && progress_.clock != 0) clocks_.push_back({progress_.entries - 1, progress_.clock});
}

}  // namespace myelin
