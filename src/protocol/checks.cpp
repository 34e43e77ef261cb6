#include "protocol/checks.h"

#include <algorithm>

#include "base/errors.h"
#include "base/members.h"

namespace myelin {
namespace {

// Blocks and seals may reach a little past the last tick.
bool is_tick(Tick tick) { return tick >= 0 && tick <= kMaxTick + kChunkTicks; }
bool is_count(std::int64_t count) { return count >= 0 && count < std::int64_t{1} << 62; }

bool is_origin(Nanos origin) { return origin >= -kMaxTime - kMaxTick * kTickLength && origin <= kMaxTime; }

bool is_node(const Setup& setup, NodeId node) { return node < setup.nodes.size(); }
bool is_module(const Setup& setup, ModuleId module) { return module < setup.model.part_count(); }
bool is_block_start(const Setup& setup, Tick tick) {
  return is_tick(tick) && tick >= setup.options.first_tick && tick % kBlockTicks == 0;
}

void check_holders(const Setup& setup, const std::vector<Holder>& holders) {
  MYELIN_WELL_FORMED(holders.size() >= 2);
  MYELIN_WELL_FORMED(!holders[0].is_guest() && !holders[1].is_guest());
  for (const Holder& holder : holders) {
    MYELIN_WELL_FORMED(is_node(setup, holder.node) && holder.visit <= Visit::kParts && holder.slot < 2 &&
                       is_tick(holder.parted_at));
  }
}

void check_homes(const Setup& setup, const Homes& homes) {
  MYELIN_WELL_FORMED(homes.size() == 2 && is_node(setup, homes[0]) && is_node(setup, homes[1]));
}

// Kinds that need no check, or whose receiver makes it.
void check(const Setup& /*setup*/, const auto& /*kind*/) {}

void check(const Setup& /*setup*/, const entry::Prepare& prepare) {
  MYELIN_WELL_FORMED(prepare.end <= kMaxTick);
}

void check(const Setup& /*setup*/, const entry::Start& start) {
  MYELIN_WELL_FORMED(is_origin(start.origin) && is_time(start.began));
}

void check(const Setup& setup, const entry::Seal& seal) {
  MYELIN_WELL_FORMED(seal.sensor < setup.model.sensors.size() && is_tick(seal.from) && is_tick(seal.to));
  MYELIN_WELL_FORMED(seal.from <= seal.to && seal.to - seal.from <= msg::kMaxTicksBehind);
  const Sensor& sensor = setup.model.sensors[seal.sensor];
  if (sensor.takes_interventions()) {
    for (const PackedSample& sample : seal.accepted)
      MYELIN_WELL_FORMED(sample.tick >= seal.from && is_tick(sample.tick));
    for (const PackedSample& sample : seal.late) MYELIN_WELL_FORMED(is_tick(sample.tick));
    for (const InterventionKey& key : seal.refused) MYELIN_WELL_FORMED(is_tick(key.tick));
    return;
  }
  Tick least = seal.from;
  for (const PackedSample& sample : seal.accepted) {
    MYELIN_WELL_FORMED(sample.tick >= least && sample.tick < seal.to);
    MYELIN_WELL_FORMED(!sensor.holds() || sample.values.empty() || sample.values.size() == sensor.channels);
    least = sample.tick + 1;
  }
  for (const PackedSample& sample : seal.late)
    MYELIN_WELL_FORMED(sample.tick >= setup.options.first_tick && sample.tick < seal.to);
}

void check(const Setup& setup, const entry::Save& save) {
  MYELIN_WELL_FORMED(save.from < save.to && is_time(save.finished));
  MYELIN_WELL_FORMED(save.digests.size() == setup.model.part_count());
  MYELIN_WELL_FORMED(save.spikes_by_block.empty() ||
                     std::ssize(save.spikes_by_block) ==
                         (save.to - 1) / kBlockTicks - save.from / kBlockTicks + 1);
  for (const NodeUsage& usage : save.usage)
    MYELIN_WELL_FORMED(is_node(setup, usage.node) && is_time(usage.round_trip));
  for (const TimeLoss& loss : save.losses) MYELIN_WELL_FORMED(is_time(loss.us));
}

void check(const Setup& setup, const entry::Move& move) {
  MYELIN_WELL_FORMED(is_module(setup, move.module));
  check_holders(setup, move.holders);
  if (!move.homes.empty()) check_homes(setup, move.homes);
  for (const NodeId node : {move.reserve.value_or(kNoNode), move.leader.value_or(kNoNode)})
    MYELIN_WELL_FORMED(node == kNoNode || is_node(setup, node));
}

void check(const Setup& setup, const entry::Place& place) {
  for (const entry::Move& move : place.moves) check(setup, move);
}

void check(const Setup& /*setup*/, const entry::Lease& lease) {
  MYELIN_WELL_FORMED(is_tick(lease.to) && is_tick(lease.ahead) && is_tick(lease.failing));
}

void check(const Setup& setup, const entry::Note& note) {
  MYELIN_WELL_FORMED(!note.standing || is_node(setup, note.standing->node));
  if (!note.members.empty()) check_members(setup, note.members);
}

void check(const Blueprint& run, const msg::Read& read) {
  MYELIN_WELL_FORMED(read.from >= 0 && (read.stream == kLogStream || is_module(run, read.stream)));
  MYELIN_WELL_FORMED(is_count(read.known.tick));
}

void check(const Blueprint& run, const msg::FileRequest& request) {
  const FileId& id = request.id;
  MYELIN_WELL_FORMED(is_module(run, id.module) && id.kind <= FileId::Kind::kSnapshot && is_tick(id.number));
  MYELIN_WELL_FORMED(id.kind != FileId::Kind::kSnapshot || id.number < std::ssize(run.options.snapshots));
}

void check(const Blueprint& run, const msg::Offers& offers) {
  MYELIN_WELL_FORMED(offers.sensor < run.model.sensors.size());
  for (const msg::Mention& mention : offers.mentions) MYELIN_WELL_FORMED(is_tick(mention.tick));
}

void check(const Blueprint& /*run*/, const msg::Resume& resume) {
  MYELIN_WELL_FORMED(resume.end <= kMaxTick);
}

void check(const Blueprint& run, const msg::Restoring& restoring) {
  for (const auto& [module, node] : restoring.stored)
    MYELIN_WELL_FORMED(module < run.model.part_count() && node < run.nodes.size());
}

void check(const Blueprint& run, const msg::Fetch& fetch) {
  MYELIN_WELL_FORMED((fetch.from == -1 || is_block_start(run, fetch.from)) && is_tick(fetch.reach));
}

void check(const Blueprint& run, const msg::Shipment& shipment) {
  MYELIN_WELL_FORMED(is_module(run, shipment.module) && is_tick(shipment.saved));
  MYELIN_WELL_FORMED(!shipment.blocks.empty() || (shipment.afresh && shipment.checkpoints.size() == 1));
  MYELIN_WELL_FORMED(is_tick(shipment.confirmed.tick));
  for (const BlockPtr& block : shipment.blocks) {
    check_logged(run, block);
    MYELIN_WELL_FORMED(block->module == shipment.module &&
                       block->intake.size() == run.feeds.into(shipment.module).size());
  }
  for (const CheckpointPtr& checkpoint : shipment.checkpoints) {
    check_logged(run, checkpoint);
    MYELIN_WELL_FORMED(checkpoint->module == shipment.module);
  }
  MYELIN_WELL_FORMED(!shipment.pieced || !shipment.checkpoints.empty());
  if (!shipment.afresh || shipment.blocks.empty()) return;
  const Tick start = shipment.blocks.front()->from;
  MYELIN_WELL_FORMED(start % kChunkTicks == 0 && !shipment.checkpoints.empty());
  MYELIN_WELL_FORMED(shipment.checkpoints.front()->tick >= start);
}

void check(const Blueprint& run, const msg::StatePiece& piece) {
  MYELIN_WELL_FORMED(is_module(run, piece.module) && piece.offset + piece.bytes.size() <= piece.size);
}

void check(const Blueprint& /*run*/, const msg::ClockProbe& probe) {
  MYELIN_WELL_FORMED(is_time(probe.sent) && (!probe.reading || is_time(probe.reading->time)));
}

void check_awaited(const Blueprint& run, FeedId feed) {
  MYELIN_WELL_FORMED(feed == kNoFeed ||
                     (feed < run.feeds.size() && run.feeds[feed].kind != Feed::Kind::kActuator));
}

void check_block(const Blueprint& run, const auto& block) {
  MYELIN_WELL_FORMED(is_tick(block.from) && block.from < block.to && block.to - block.from <= kBlockTicks);
  MYELIN_WELL_FORMED(is_time(block.finished));
  MYELIN_WELL_FORMED(std::ssize(block.lateness_us) == (run.options.paced ? block.to - block.from : 0));
}

void check(const Blueprint& run, const msg::CopyReport& copy) {
  const CopyStatus& status = copy.status;
  MYELIN_WELL_FORMED(is_module(run, status.module) && (status.computed == -1 || is_tick(status.computed)));
  MYELIN_WELL_FORMED(is_time(status.tick_cost));
  MYELIN_WELL_FORMED(status.waiting_for == kNoFeed || status.waiting_for < run.feeds.size());
  for (const Tick tick :
       {status.base, status.durable, status.gap_from, status.gap_to, status.held, status.head_start})
    MYELIN_WELL_FORMED(is_tick(tick));
  for (const BlockSummary& block : copy.blocks) {
    check_block(run, block);
    MYELIN_WELL_FORMED(block.holdups.fits(block.lateness_us.size()) && is_node(run, block.holdups.node));
    for (const FeedId feed : block.holdups.waited_for) check_awaited(run, feed);
  }
}

void check(const Blueprint& run, const msg::Report& report) {
  MYELIN_WELL_FORMED(is_time(report.sent) && is_time(report.reading.time) && is_time(report.round_trip));
  MYELIN_WELL_FORMED(is_node(run, report.usage.node) && is_time(report.transit));
  for (const NodeId node : report.unreached)
    MYELIN_WELL_FORMED(is_node(run, node) && node != report.usage.node);
  ModuleId least = 0;
  for (const msg::CopyReport& copy : report.copies) {
    check(run, copy);
    MYELIN_WELL_FORMED(copy.status.module >= least);
    least = copy.status.module + 1;
  }
}

void check_modules(const Blueprint& run, const std::vector<ModuleId>& modules) {
  MYELIN_WELL_FORMED(std::ranges::adjacent_find(modules, std::greater_equal()) == modules.end());
  MYELIN_WELL_FORMED(modules.empty() || is_module(run, modules.back()));
}

void check(const Blueprint& run, const msg::Pair& pair) {
  MYELIN_WELL_FORMED(pair.one.node < pair.other.node && is_node(run, pair.other.node));
  MYELIN_WELL_FORMED(pair.reports.size() == 2 || (pair.reports.empty() && pair.quiet));
  for (std::size_t side = 0; const msg::Sign* sign : {&pair.one, &pair.other}) {
    MYELIN_WELL_FORMED(is_time(sign->reading.time) && is_tick(sign->durable));
    MYELIN_WELL_FORMED(sign->computed == -1 || is_tick(sign->computed));
    if (pair.reports.empty()) continue;
    const msg::Report& report = pair.reports[side++];
    MYELIN_WELL_FORMED(report.usage.node == sign->node && report.usage.incarnation == sign->incarnation &&
                       report.serial == sign->serial);
    check(run, report);
  }
  check_modules(run, pair.modules);
  for (const BlockTally& block : pair.blocks) {
    check_block(run, block);
    MYELIN_WELL_FORMED(block.digests.size() == pair.modules.size());
  }
}

void check(const Blueprint& run, const msg::Reports& reports) {
  for (const msg::Pair& pair : reports.pairs) check(run, pair);
  MYELIN_WELL_FORMED(!reports.reports.empty());
  for (const msg::Report& report : reports.reports) check(run, report);
}

void check(const Blueprint& run, const msg::Notice& notice) {
  MYELIN_WELL_FORMED(is_node(run, notice.node) && notice.relay != notice.node);
  MYELIN_WELL_FORMED(notice.relay == kNoNode || is_node(run, notice.relay));
  MYELIN_WELL_FORMED(notice.modules.empty() || is_node(run, notice.mirror));
  MYELIN_WELL_FORMED(notice.digests.size() == notice.modules.size());
  for (const msg::Source& source : notice.sources) {
    MYELIN_WELL_FORMED(source.node == kNoNode || is_node(run, source.node));
    MYELIN_WELL_FORMED(is_tick(source.newest.tick) && is_tick(source.compared.tick) && is_tick(source.kept));
  }
}

void check(const Blueprint& run, const msg::Bulletin& bulletin) {
  MYELIN_WELL_FORMED(is_node(run, bulletin.leader) && is_time(bulletin.reading.time) &&
                     is_time(bulletin.transit));
  MYELIN_WELL_FORMED(!bulletin.echo || (is_time(bulletin.echo->sent) && is_time(bulletin.echo->held)));
  check_progress(run, bulletin.progress);
  check_members(run, bulletin.members);
  MYELIN_WELL_FORMED(bulletin.refiller == kNoNode || is_node(run, bulletin.refiller));
  for (const auto& [version, move] : bulletin.placement.moves) check(run, move);
  for (const msg::Notice& notice : bulletin.notices) check(run, notice);
}

}  // namespace

void check_message(const Blueprint& run, const Message& message) {
  std::visit([&](const auto& kind) { check(run, kind); }, message);
}

void check_feeds(const Blueprint& run, const Message& message, bool from_client) {
  if (const auto* subscribe = std::get_if<msg::Subscribe>(&message)) {
    for (const msg::Want& want : subscribe->wants) {
      MYELIN_WELL_FORMED(want.feed < run.feeds.size() && want.from >= msg::kCancel && want.from <= kMaxTick);
      MYELIN_WELL_FORMED(from_client == (run.feeds[want.feed].kind == Feed::Kind::kActuator));
      MYELIN_WELL_FORMED(want.leg == msg::Leg::kDirect || (want.leg <= msg::Leg::kFromRelay &&
                                                           run.feeds[want.feed].kind == Feed::Kind::kLink));
    }
    return;
  }
  const auto* frames = std::get_if<msg::Frames>(&message);
  MYELIN_WELL_FORMED(frames != nullptr && !from_client && is_time(frames->stamp));
  for (const auto& [module, tick] : frames->reached)
    MYELIN_WELL_FORMED(module < run.model.part_count() && is_tick(tick));
  for (const Frame& frame : frames->frames) {
    MYELIN_WELL_FORMED(frame.feed < run.feeds.size() && frame.from >= 0 && frame.from < frame.to &&
                       frame.to - frame.from <= kMaxFrameTicks);
  }
}

void check_timing(const Blueprint& run, const Timing& timing, Tick from, Tick to) {
  MYELIN_WELL_FORMED(is_module(run, timing.module) && timing.from == from &&
                     std::ssize(timing.ticks) == to - from);
  for (const TickTiming& tick : timing.ticks) {
    MYELIN_WELL_FORMED(tick.node == kNoNode || is_node(run, tick.node));
    check_awaited(run, tick.waited_for);
  }
}

void check_entry(const Setup& setup, const Entry& entry) {
  std::visit([&](const auto& kind) { check(setup, kind); }, entry);
}

void check_progress(const Setup& setup, const Progress& progress) {
  const auto is_in_run = [&](Tick tick) { return is_tick(tick) && tick >= setup.options.first_tick; };
  const Totals& totals = progress.totals;
  MYELIN_WELL_FORMED(progress.phase <= Phase::kFailed && is_origin(progress.origin) &&
                     is_tick(progress.leased));
  MYELIN_WELL_FORMED(is_tick(progress.overdue.to) && is_tick(progress.overdue.reached));
  MYELIN_WELL_FORMED(is_tick(progress.ahead) && is_tick(progress.savable_ahead) && is_tick(progress.failing));
  MYELIN_WELL_FORMED(is_in_run(progress.hold) && is_in_run(progress.end) && is_in_run(progress.saved));
  MYELIN_WELL_FORMED(progress.sealed.size() == setup.model.sensors.size() &&
                     std::ranges::all_of(progress.sealed, is_in_run));
  MYELIN_WELL_FORMED(progress.last_digests.size() <= setup.model.part_count() &&
                     std::ranges::all_of(progress.last_digests, is_tick, &SavedDigest::tick));
  for (const std::int64_t count :
       {progress.entries, totals.wall, totals.overrun_ticks, totals.inputs_accepted, totals.inputs_late})
    MYELIN_WELL_FORMED(is_count(count));
  MYELIN_WELL_FORMED(progress.upkeep >= 0 && progress.upkeep <= progress.entries);
}

void check_placement(const Setup& setup, const Placement& placement) {
  MYELIN_WELL_FORMED(placement.holders.size() == setup.model.part_count());
  for (const auto& holders : placement.holders) check_holders(setup, holders);
  for (const auto& [module, homes] : placement.new_homes) check_homes(setup, homes);
  for (const auto* chosen : {&placement.reserves, &placement.leaders}) {
    for (const auto& [module, node] : *chosen)
      MYELIN_WELL_FORMED(is_module(setup, module) && is_node(setup, node));
  }
}

void check_members(const Setup& setup, const std::vector<NodeId>& members) {
  check_members(members, setup.nodes.size());
}

void check_logged(const Setup& setup, const BlockPtr& block) {
  MYELIN_WELL_FORMED(block && is_module(setup, block->module) && is_block_start(setup, block->from));
  MYELIN_WELL_FORMED(is_time(block->finished) && block->holdups.fits(kBlockTicks) &&
                     block->reach() <= block->to());
  for (const std::size_t ticks : {block->spikes.size(), block->link_spikes.size(),
                                  block->synaptic_events.size(), block->lateness_us.size()})
    MYELIN_WELL_FORMED(ticks == kBlockTicks);
}

void check_logged(const Setup& setup, const CheckpointPtr& checkpoint) {
  MYELIN_WELL_FORMED(checkpoint && is_module(setup, checkpoint->module));
  MYELIN_WELL_FORMED(is_block_start(setup, checkpoint->tick));
  MYELIN_WELL_FORMED(checkpoint->state.empty() == (checkpoint->tick == setup.options.first_tick));
  MYELIN_WELL_FORMED(checkpoint->pages.empty() || (checkpoint->pages.size() <= Sweeps::kMostPages &&
                                                   sweep_start(*checkpoint) > setup.options.first_tick));
}

}  // namespace myelin
