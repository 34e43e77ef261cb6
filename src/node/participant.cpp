#include "node/participant.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "control/repair/lodging.h"
#include "node/block_summaries.h"
#include "node/state_turns.h"
#include "store/inherited_blocks.h"
#include "store/layout.h"
#include "store/node_files.h"

namespace myelin {

Participant::Participant(Host& host, NodeId self, std::shared_ptr<const Blueprint> run,
                         RecoveredLog recovered, bool founding, const StoredRuns& stored,
                         std::shared_ptr<const consensus::Marks> synced_as_voter)
    : context_(host, self, std::move(run)),
      log_(context_, std::move(recovered)),
      member_(context_, founding, std::move(synced_as_voter)),
      server_(context_, member_, copies_, stored),
      reporter_(context_, port_, founding) {
  const RunOptions& options = context_.run->options;
  host.impair_links({options.link_delay, options.link_jitter, options.link_loss});
  for (const ModuleId module : log_.modules()) open_copy(module);
  if (founding || (!options.reserves && options.quiet_reserves_from == kMaxTick)) strays_until_ = kMaxTick;
  lifeline_.on_disk(
      host, DiskLane::kArchive, [run = id()](Files& files) { return read_outcome(files, run); },
      [this](const std::optional<Outcome>& outcome, const std::string& /*error*/) {
        recalled_entries_ = outcome ? outcome->progress.entries : 0;
      });
}

Copy& Participant::open_copy(ModuleId module, const std::vector<Tick>& pages) {
  return copies_.try_emplace(module, context_, log_, port_, module, pages).first->second;
}

Copy* Participant::copy_of(ModuleId module) {
  const auto found = copies_.find(module);
  return found == copies_.end() ? nullptr : &found->second;
}

void Participant::receive(Peer from, Message& message) {
  context_.update_now();
  if (std::holds_alternative<msg::Frames>(message) || std::holds_alternative<msg::Subscribe>(message))
    return port_.forward(from, std::move(message));
  context_.count_received(from);
  if (std::holds_alternative<msg::Consensus>(message)) {
    log_heard_at_ = context_.now;
  } else if (!std::holds_alternative<msg::Offers>(message)) {
    copies_due_at_ = INT64_MIN;
  }
  std::visit(Overloaded{
                 [&](const msg::Read& read) {
                   if (read.purpose != msg::Read::Purpose::kRecompute) return server_.receive(from, read);
                   MYELIN_WELL_FORMED(!is_client(from));
                   refiller_.receive(from, read);
                 },
                 [&](msg::Offers& offers) { member_.receive(from, offers); },
                 [&](const msg::Resume& resume) { member_.receive(resume); },
                 [&](const msg::Restoring& restoring) {
                   context_.hear_of_restoring();
                   member_.receive(restoring);
                 },
                 [&](const msg::Stop& stop) { member_.receive(stop); },
                 [&](const msg::KeepSteps& request) { member_.receive(from, request); },
                 [&](const msg::HandOver& plea) { member_.receive(from, plea); },
                 [&](const auto& /*between_nodes*/) {
                   MYELIN_WELL_FORMED(!is_client(from));
                   from_node(from, message);
                 },
             },
             message);
}

void Participant::from_node(NodeId from, Message& message) {
  const auto to_copy = [&](ModuleId module, auto& about) {
    if (Copy* copy = copy_of(module)) copy->receive(from, about);
  };
  const auto to_tail = [&](ModuleId module, auto& about) {
    const auto reserve = reserves_.find(module);
    reserve == reserves_.end() ? to_copy(module, about) : reserve->second.receive(from, about);
  };
  std::visit(Overloaded{
                 [&](const msg::Consensus& consensus) { member_.receive(from, consensus); },
                 [&](msg::Reports& reports) {
                   MYELIN_WELL_FORMED(reports.reports.front().usage.node == from);
                   if (reports.wants_receipt && from != context_.self)
                     context_.send(from, msg::ReportReceipt{reports.reports.front().sent});
                   reports.to_relay ? reporter_.relay(from, reports) : member_.receive(from, reports);
                 },
                 [&](const msg::ReportReceipt& receipt) { reporter_.receive(from, receipt); },
                 [&](const msg::Standing& standing) {
                   if (Membership* membership = member_.membership()) membership->receive(from, standing);
                 },
                 [&](msg::Departure& departure) { roster_.receive(std::move(departure)); },
                 [&](const msg::ClockProbe& probe) { member_.receive(from, probe); },
                 [&](const msg::LinkProbe& probe) { reporter_.links().receive(from, probe); },
                 [&](const msg::StatePiece& piece) { to_tail(piece.module, piece); },
                 [&](const msg::Invite& invite) { reporter_.invited(from, invite); },
                 [&](const msg::Fetch& fetch) { to_copy(fetch.module, fetch); },
                 [&](msg::Shipment& shipment) {
                   shipment.blocks.empty() ? to_copy(shipment.module, shipment)
                                           : to_tail(shipment.module, shipment);
                 },
                 [&](msg::Items& items) {
                   if (refiller_.receive(from, items) || mender_.receive(from, items)) return;
                   items.stream == kLogStream ? member_.receive(from, items) : to_copy(items.stream, items);
                 },
                 [&](const msg::FileRequest& request) { file_server_.receive(from, request); },
                 [&](msg::FileCopy& file) {
                   if (!refiller_.receive(from, file) && !mender_.receive(from, file))
                     to_tail(file.id.module, file);
                 },
                 [&](msg::Bulletin& bulletin) { hear(from, bulletin); },
                 [&](const auto& /*for_clients*/) { throw DecodeError("a message that no node takes"); },
             },
             message);
}

void Participant::hear(NodeId from, msg::Bulletin& bulletin) {
  const std::optional<msg::Notice> notice = reporter_.receive(from, bulletin);
  follow_placement();
  if (!notice) return;
  context_.hear_of_spared(notice->spared);
  for (const msg::Source& source : notice->sources) {
    Copy* copy = copy_of(source.module);
    if (copy == nullptr) continue;
    copy->hear(source);
    copy->fetch_from(source.node);
  }
}

void Participant::receive(const msg::Volunteer& volunteer, bool at_first_hand) {
  context_.update_now();
  if (Membership* membership = member_.membership()) membership->receive(volunteer);
  for (const NodeId member : context_.members) {
    if (at_first_hand && member != context_.self) context_.send(member, volunteer);
  }
}

bool Participant::knows_nodes(std::size_t nodes) {
  roster_.note_in_use(nodes);
  add_nodes();
  return context_.run->nodes.size() >= nodes;
}

void Participant::add_nodes() {
  if (auto longer = roster_.take_due()) {
    context_.add_nodes(std::move(longer));
    member_.add_nodes();
  }
}

std::optional<std::string> Participant::next_recruit() {
  return member_.membership() != nullptr ? member_.membership()->next_recruit() : std::nullopt;
}

void Participant::disconnected(Peer peer) {
  context_.update_now();
  if (!is_client(peer)) return reporter_.disconnected(peer);
  port_.post([peer](Scheduler& scheduler) { scheduler.forget(peer); });
  server_.forget(peer);
}

void Participant::follow_placement() {
  if (!reporter_.informed() || placement_version_ == context_.placement.version) return;
  placement_version_ = context_.placement.version;
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    if (context_.placement.find(module, context_.self) == nullptr || copies_.contains(module)) continue;
    auto reserve = reserves_.extract(module);
    if (!reserve) log_.put(module, empty_tail(context_.run->options, module));
    open_copy(module, reserve ? std::move(reserve.mapped()).take() : std::vector<Tick>());
  }
  reserved_.clear();
  for (const auto& [module, node] : context_.placement.reserves) {
    // That of a light module is a guest, for as long as it is needed.
    if (node == context_.self && !(context_.run->options.reserves && is_light(*context_.run, module)))
      reserved_.push_back(module);
  }
}

void Participant::poll_reserves(bool memory_is_short) {
  const auto wanted = [&](ModuleId module) {
    return !progress().over() && !copies_.contains(module) && std::ranges::binary_search(reserved_, module);
  };
  for (auto& [module, reserve] : reserves_) {
    if (!wanted(module)) reserve.discard();
  }
  std::erase_if(reserves_, [&](const auto& reserve) { return !wanted(reserve.first); });
  for (const ModuleId module : reserved_) {
    if (!wanted(module) || !context_.running()) continue;
    if (!reserves_.contains(module)) log_.put(module, empty_tail(context_.run->options, module));
    reserves_.try_emplace(module, context_, log_, module).first->second.poll(memory_is_short);
  }
}

// It may have been a reserve before it restarted. A saved mark that moves shows that two holders have pages.
void Participant::remove_stray_pages() {
  if (!reporter_.informed() || !context_.running()) return;
  if (!strays_until_) strays_until_ = progress().saved;
  if (progress().saved <= *strays_until_) return;
  strays_until_ = kMaxTick;
  for (ModuleId module = 0; module < context_.placement.holders.size(); ++module) {
    if (!copies_.contains(module) && !reserves_.contains(module)) PageStore(context_, module).discard();
  }
}

// A member learns of a saved mark before its bulletin comes, and readers should not wait for that.
void Participant::hear_own_ledger() {
  const Ledger& ledger = member_.ledger();
  if (std::exchange(ledger_saved_, ledger.progress().saved) == ledger.progress().saved) return;
  copies_due_at_ = INT64_MIN;
  for (auto& [module, copy] : copies_) copy.hear(ledger.digests_for(module, context_.self));
}

Nanos Participant::poll() {
  // Messages to this node itself may enable more work. A few rounds keep that from starving the sockets.
  constexpr int kRounds = 4;
  const Nanos enough_at = context_.host.now() + kTickLength;
  for (int round = 0; round < kRounds && (round == 0 || context_.host.now() < enough_at); ++round) {
    for (Message& message : context_.take_own_messages()) receive(context_.self, message);
    context_.begin_poll();
    poll_parts();
    if (!context_.has_own_messages() && context_.wake > context_.now) return context_.wake;
  }
  return context_.now;
}

// Every seal gives a member several turns, in most of which its copies have nothing to do. With many copies,
// looking was most of its time.
bool Participant::copies_may_wait() {
  constexpr std::size_t kFewCopies = 4;
  constexpr Nanos kLongestWait = 2 * kTickLength;
  const bool is_sealing =
      context_.run->options.paced && context_.running() && context_.now - kLongestWait < log_heard_at_;
  if (is_sealing && copies_.size() > kFewCopies && !context_.reached(copies_due_at_)) return true;
  copies_due_at_ = context_.now + kLongestWait;
  return false;
}

void Participant::poll_parts() {
  roster_.poll();
  if (member_.membership() != nullptr && member_.membership()->newcomer_is_stored())
    roster_.note_in_use(context_.run->nodes.size() + 1);
  add_nodes();
  const bool report_due = reporter_.due(synced());
  member_.poll();
  hear_own_ledger();
  port_.follow(member_.ledger());
  if (!report_due && copies_may_wait()) return port_.flush();
  follow_placement();
  const bool disk_lags =
      std::ranges::any_of(copies_, [](const auto& entry) { return entry.second.disk_lags(); });
  const bool memory_is_short = keep_tails_in_budget() && (!progress().over() || disk_lags);
  if (reporter_.informed()) poll_copies(port_.paced_limit(), memory_is_short);
  if (reporter_.informed() && in_progress()) mender_.poll();
  if (reporter_.informed()) refiller_.poll();
  if (reporter_.informed()) trimmer_.poll();
  poll_reserves(memory_is_short);
  remove_stray_pages();
  port_.flush();
  log_.poll();
  if (const bool failing = !log_.error().empty(); std::exchange(disk_failing_, failing) && !failing)
    doubt_disk();
  server_.poll();
  file_server_.poll();
  if (report_due) report();
  // One at a time, or those of a holder that is catching up would all queue ahead of its chunks.
  if (progress().over() && outcome_writes_ == 0) store_outcome();
}

bool Participant::keep_tails_in_budget() {
  std::size_t bytes = 0;
  std::size_t usual = 0;
  for (const auto& [module, copy] : copies_) {
    bytes += copy.bytes() + copy.unsaved_spike_bytes();
    usual += copy.usual_bytes();
  }
  // Readers and standbys want the newest blocks.
  constexpr std::size_t kLeastBudget = 8 << 20;
  const std::size_t budget = std::max(memory_.budget(usual), kLeastBudget);
  std::size_t in_reserves = 0;
  std::size_t unlogged = 0;
  for (const auto& [module, reserve] : reserves_) {
    // Nothing counts on a reserve whose blocks no disk has. It is tried again under the next placement.
    if (!reserve.is_logged() && unlogged + reserve.bytes() > budget) {
      std::erase(reserved_, module);
    } else {
      in_reserves += reserve.bytes();
      unlogged += reserve.is_logged() ? 0 : reserve.bytes();
    }
  }
  log_.keep_within(context_.host.small_bytes(budget - unlogged));
  return memory_.is_short(bytes + in_reserves, usual);
}

void Participant::poll_copies(Tick limit, bool memory_is_short) {
  for (auto& [module, copy] : copies_) copy.poll(limit, memory_is_short);
  if (give_turns(copies_)) context_.wake_at(context_.now + 1);
  for (auto copy = copies_.begin(); copy != copies_.end();) {
    if (!copy->second.spent()) {
      ++copy;
      continue;
    }
    const ModuleId module = copy->first;
    if (std::ranges::binary_search(reserved_, module)) {
      reserves_.try_emplace(module, context_, log_, module, copy->second.leave_pages());
    } else {
      copy->second.discard_files();
      log_.drop(module);
    }
    copy = copies_.erase(copy);
  }
}

// A copy that is behind the saved mark holds nothing up.
Tick Participant::synced() const {
  Tick least = kMaxTick;
  for (const auto& [module, copy] : copies_) {
    const Tick until = copy.reported_until();
    if (copy.is_awaited() && until >= context_.progress.saved) least = std::min(least, until);
  }
  if (context_.run->options.lockstep) least = std::min(least, context_.progress.savable());
  return least;
}

std::string Participant::trouble() const {
  if (context_.host.disk_hangs()) return msg::kHungDisk;
  if (!log_.error().empty()) return log_.error();
  for (const auto& [module, copy] : copies_) {
    if (!copy.error().empty() && copy.held()) return copy.error();
  }
  return member_.trouble();
}

void Participant::report() {
  constexpr std::size_t kBlocksInAReport = 8192;
  std::size_t most_blocks = kBlocksInAReport / std::max<std::size_t>(copies_.size(), 1);
  // Outages pass for a slow rhythm of saving, and the long reports that suit one would cause the next outage.
  if (reporter_.lacked_leader_of_late()) most_blocks = std::min(most_blocks, few_summaries(*context_.run));
  msg::Report report{.trouble = trouble()};
  for (const auto& [module, copy] : copies_) {
    if (copy.held()) report.copies.push_back(copy.report(most_blocks));
  }
  member_.describe(report);
  reporter_.send(std::move(report));
}

Participant::OutcomeVersion Participant::outcome_version() const {
  std::uint64_t confirmed = 0;
  for (const auto& [module, copy] : copies_) confirmed += copy.confirmed().tick;
  return {progress().entries, confirmed};
}

void Participant::leave() {
  member_.store_commit_mark();
  store_outcome();
}

void Participant::store_outcome() {
  // A node that has heard no leader since it started knows less than the outcome that it may have.
  if (!reporter_.informed()) return;
  if (const OutcomeVersion version = outcome_version(); std::exchange(stored_outcome_, version) == version)
    return;
  Outcome outcome{progress(), context_.placement, context_.members};
  for (const auto& [module, copy] : copies_) outcome.confirmed[module] = copy.confirmed();
  ++outcome_writes_;
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = id(), outcome = std::move(outcome)](Files& files) {
        write_outcome(files, run, outcome);
        return true;
      },
      // The input log says the same, so a failure loses nothing.
      [this](bool /*written*/, const std::string& /*error*/) { --outcome_writes_; });
}

Participant::Reaches Participant::due_on_disk(Tick saved) const {
  Reaches due{{kLogStream, member_.synced_entries()}};
  for (const ModuleId module : log_.modules()) {
    if (log_.durable(module) >= saved) due[module] = saved;
  }
  return due;
}

void Participant::repair(const msg::Inspection& found, const archive::Inventory& inventory,
                         const Reaches& due) {
  const auto holds = [&](StreamId stream) {
    if (stream == kLogStream) return std::ranges::count(context_.members, context_.self) > 0;
    return copies_.contains(stream) && copies_.at(stream).held();
  };
  for (const archive::RepairUnit& unit : inventory.damaged) {
    const bool looked_after = unit.kind == archive::RepairUnit::Kind::kChunk && holds(unit.stream);
    if (in_progress() && !looked_after) mender_.mend(unit);
  }
  if (found.request.of_logs()) return repair_logs(found, inventory, due);
  std::set<StreamId> intact;
  if (context_.run->options.archive_replicated) {
    for (const HeldItems& held : found.archived) intact.insert(held.stream);
  }
  for (const HeldItems& held : found.held) intact.insert(held.stream);
  if (!intact.contains(kLogStream)) member_.doubt(found.request.entry);
  for (auto& [module, copy] : copies_) {
    if (!intact.contains(module) && found.request.tick >= kept_from(context_.run->options, progress().saved))
      copy.doubt(found.request.tick);
  }
}

void Participant::repair_logs(const msg::Inspection& found, const archive::Inventory& inventory,
                              const Reaches& due) {
  Reaches reach;
  for (const HeldItems& held : found.held) reach[held.stream] = held.to();
  // A live run moves on while its disk is read, but never by a chunk's length.
  const std::int64_t slack = progress().over() ? 0 : kChunkPositions;
  const auto falls_short = [&](StreamId stream, std::int64_t synced) {
    return !reach.contains(stream) || reach[stream] + slack < synced ||
           (due.contains(stream) && reach[stream] < std::min(due.at(stream), synced));
  };
  const auto lost = [&](ModuleId module) { return falls_short(module, log_.durable(module)); };
  if (inventory.module_log_damaged || std::ranges::any_of(log_.modules(), lost)) log_.repair();
  const bool is_member = std::ranges::count(context_.members, context_.self) > 0;
  if (inventory.input_log_damaged || (is_member && falls_short(kLogStream, member_.entries())))
    member_.rewrite();
  // No reading of the chunks follows a brief inspection, so their list must do.
  const auto first_missing = [&](StreamId stream, std::int64_t first) {
    const std::vector<archive::Span>& chunks = inventory.holding(stream).chunks;
    return chunks.empty() || chunks.front().from > first ? first : chunks.front().to;
  };
  if (found.request.brief) member_.doubt(first_missing(kLogStream, 0));
  for (auto& [module, copy] : copies_) {
    if (found.request.brief && inventory.archived.trouble.empty()) {
      Tick missing = std::max(first_missing(module, context_.run->options.first_tick),
                              kept_from(context_.run->options, progress().saved));
      while (inventory.holding(module).has_chunk(missing) ||
             inventory.archived.holds({archive::RepairUnit::Kind::kChunk, module, missing}))
        missing += kChunkTicks;
      copy.doubt(missing);
    }
    if (!inventory.has_lists(module)) copy.doubt(FileId{FileId::Kind::kList, module, 0});
    copy.doubt_pages();
    for (std::uint32_t number = 0; number < context_.run->options.snapshots.size(); ++number) {
      if (!inventory.holding(module).has_whole_snapshot(number)) copy.doubt_snapshot(number);
    }
  }
  if (inventory.outcome < 0) stored_outcome_ = {-1, 0};
  // A run that goes on needs none, but one of an earlier end must not stay damaged until the next.
  const auto is_about_outcome = [&](const std::string& problem) {
    return problem.find(layout::outcome(id())) != std::string::npos;
  };
  if (std::ranges::any_of(inventory.problems, is_about_outcome)) store_outcome();
  if (inventory.setup < 0) store_setup();
}

// A disk that has failed may have come back without its files.
void Participant::doubt_disk() {
  member_.doubt(0);
  for (auto& [module, copy] : copies_) copy.doubt_all();
  for (auto& [module, reserve] : reserves_) reserve.doubt_all();
  stored_outcome_ = {-1, 0};
  store_setup();
}

void Participant::store_setup() {
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run = context_.run](Files& files) {
        write_setup(files, run->id, setup_file(*run));
        return true;
      },
      // The next inspection shows whether it worked.
      [](bool /*written*/, const std::string& /*error*/) {});
}

bool Participant::has_pages() const {
  return std::ranges::any_of(copies_, [](const auto& copy) { return copy.second.has_pages(); });
}

bool Participant::settled() const {
  return progress().over() && stored_outcome_ == outcome_version() && outcome_writes_ == 0 && log_.idle() &&
         member_.settled() && trimmer_.idle() &&
         std::ranges::all_of(copies_, [](const auto& copy) { return copy.second.settled(); });
}

void Participant::describe(const msg::StatusRequest& request, msg::Status& status) const {
  status.role = msg::Status::Role::kWorker;
  status.reading = context_.clock.read(context_.host.now());
  status.progress = progress();
  status.progress.saved = context_.logged_saved;
  if (context_.placement.version > request.placement_version) status.placement = context_.placement;
  status.members = context_.members;
  status.leader = context_.led() ? reporter_.leader() : kNoNode;
  status.trouble = trouble();
  status.disk.free = context_.free_disk;
  const unsigned archived = status.disk.archive_trouble.empty() ? context_.run->options.archive_copies() : 0;
  const bool drops = kept_from(context_.run->options, progress().saved) > context_.run->options.first_tick;
  for (const auto& [stream, bytes] : context_.growth)
    status.disk.growth += stream == kLogStream ? bytes : drops ? 0 : bytes * share_on_nodes(archived);
  const Blueprint& run = *context_.run;
  if (request.lacks_roster_of(run)) status.roster = msg::Roster::of(run);
  status.replica = {.generation = run.generation};
  member_.describe(request, status);
  if (reporter_.informed()) return;
  status.replica.entries = std::max(status.replica.entries, recalled_entries_.value_or(0));
  if (!recalled_entries_) status.replica.log = ReplicaState::Log::kSilent;
}

}  // namespace myelin
