#include "client/repair/record_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "archive/redundancy.h"
#include "base/members.h"
#include "client/repair/inspection_wait.h"
#include "client/repair/snapshot_check.h"
#include "control/founding/lone_seed.h"
#include "control/input_log/log_spread.h"
#include "store/layout.h"
#include "store/snapshots.h"

namespace myelin {
namespace {

// What the disks have of one stream.
struct Holdings {
  std::vector<std::pair<NodeId, HeldItems>> logged;
  std::vector<std::pair<NodeId, HeldItems>> chunk;  // the one being checked
  std::optional<HeldItems> archived;                // likewise
  std::vector<Shortage> shortages;
};

// As a node words it, or a command that reads a local run's disks itself.
bool tells_of_hang(const std::string& problem) { return problem.ends_with("does not answer"); }

// The run's folder may have missed a founding.
ArchivePlace archive_of(const Setup& setup, const ClusterView& cluster) {
  if (setup.options.archive.empty() || !cluster.later_roster()) return ArchivePlace::of(setup);
  Setup later{.id = setup.id, .options = setup.options};
  later.generation = cluster.later_roster()->generation;
  later.foundings = cluster.later_roster()->foundings;
  return ArchivePlace::of(later);
}

class Checker {
 public:
  Checker(const Setup& setup, const ClusterView& cluster, const AskNodes& ask, bool asks_all);
  RecordCheck check_all(Nanos reading_time, const WorkMeter& meter = {});

 private:
  void inspect(msg::Inspect request);
  void name_archive_readers(msg::Inspect& request) const;
  void note_archived(NodeId node, msg::Inspection& found, const archive::Archived& archived);
  Shortage judge_archived(const std::vector<NodeId>& have, const LeavingNodes::Name& name);
  void note_problems(NodeId node, const msg::Inspection& found, const archive::Inventory& inventory);
  void note_damage(NodeId node, const archive::RepairUnit& unit);
  void judge_chunk(StreamId stream, std::int64_t from, bool was_read);
  Shortage judge_item(StreamId stream, std::int64_t position, std::vector<NodeId> have, bool archived);
  void judge_state(ModuleId module);
  std::string exposure();
  std::string exposure_of_a_founding() const;
  void judge_zones();
  int machines(const std::vector<NodeId>& nodes) const;
  std::vector<NodeId> lacking(StreamId stream, const std::vector<NodeId>& have) const;
  std::string names(const std::vector<NodeId>& nodes) const;
  std::string beside_stalled_disks(const std::vector<NodeId>& have) const;

  const Setup& setup_;
  const AskNodes& ask_;
  Placement placement_;
  std::vector<NodeId> members_;
  std::vector<NodeId> answering_;
  std::map<NodeId, archive::Inventory> inventories_;
  std::map<StreamId, Holdings> streams_;
  std::set<NodeId> with_damage_;
  std::map<NodeId, std::string> stalled_;  // their names. The repair may have put a copy on any disk
  std::vector<NodeId> without_a_vote_;     // members of a run that has a leader
  const ArchivePlace archive_;
  std::vector<const archive::Inventory*> with_archive_;  // of the nodes that have looked there
  std::set<std::string> archive_problems_;
  bool archive_unread_ = false;
  RecordCheck result_;
  Tick kept_from_ = kept_from(setup_.options, result_.progress.saved);  // a live run moves it on
  ZoneRisks risks_{setup_, result_.progress.over()};
  const bool has_lone_member_ = lone_member(risks_.domains(), members_) != kNoNode;
  LeavingNodes leaving_{risks_.domains()};
};

Checker::Checker(const Setup& setup, const ClusterView& cluster, const AskNodes& ask, bool asks_all)
    : setup_(setup),
      ask_(ask),
      placement_(cluster.placement()),
      members_(cluster.members()),
      archive_(archive_of(setup, cluster)),
      result_{cluster.progress(), cluster.stored()} {
  for (NodeId node = 0; node < setup_.nodes.size(); ++node) {
    const NodeView& view = cluster.nodes()[node];
    if (view.reachable || (!setup.nodes[node].retired && (asks_all || view.status)) || cluster.stored())
      answering_.push_back(node);
    if (cluster.leader() != kNoNode && std::ranges::count(members_, node) > 0 &&
        !(view.status && view.status->replica.voting))
      without_a_vote_.push_back(node);
  }
}

// Each holder looks after it has read its own disk, since it may be letting go of a file just then.
void Checker::name_archive_readers(msg::Inspect& request) const {
  request.archive = archive_;
  for (ModuleId module = 0; archive_ && !answering_.empty() && module < placement_.holders.size(); ++module) {
    std::vector<NodeId> readers;
    for (const Holder& holder : placement_.holders[module]) {
      if (std::ranges::count(answering_, holder.node) > 0) readers.push_back(holder.node);
    }
    if (readers.empty() || result_.from_disks) readers = {answering_[module % answering_.size()]};
    for (const NodeId reader : readers) request.archive_readers[setup_.nodes[reader].name].push_back(module);
  }
}

void Checker::note_archived(NodeId node, msg::Inspection& found, const archive::Archived& archived) {
  for (HeldItems& held : found.archived) {
    std::optional<HeldItems>& kept = streams_[held.stream].archived;
    result_.bytes += kept ? 0 : held.bytes;
    kept = std::move(held);
  }
  const auto tell = [&](const std::string& problem) {
    if (archive_problems_.insert(problem).second) result_.problems.push_back(problem);
  };
  for (const archive::RepairUnit& unit : archived.damaged) {
    if (unit.stream >= setup_.model.part_count()) continue;
    tell(fmt::format("in the archive, {} of module {} is damaged",
                     unit.kind == archive::RepairUnit::Kind::kChunk
                         ? fmt::format("the chunk from tick {}", unit.position)
                         : "a snapshot",
                     setup_.model.part_name(unit.stream)));
  }
  if (archived.trouble.empty()) return;
  archive_unread_ = true;
  tell(fmt::format("the archive cannot be read{}: {}",
                   result_.from_disks ? "" : " on " + setup_.nodes[node].name, archived.trouble));
}

void Checker::inspect(msg::Inspect request) {
  name_archive_readers(request);
  auto answers = ask_(answering_, request);
  std::erase_if(answering_, [&](NodeId node) { return !answers.contains(node) || answers[node].at_work; });
  std::erase_if(result_.has_a_part,
                [&](const auto& disk) { return std::ranges::count(answering_, disk.first) == 0; });
  for (auto& [node, found] : answers) {
    archive::Inventory inventory = archive::decode_inventory(found.inventory);
    std::ranges::copy(inventory.problems, std::back_inserter(found.problems));
    if (std::ranges::any_of(found.problems, tells_of_hang)) stalled_[node] = setup_.nodes[node].name;
    if (found.at_work) continue;
    if (setup_.options.keep > 0) kept_from_ = std::max(kept_from_, found.kept_from);
    note_archived(node, found, inventory.archived);
    if (found.draining) {
      leaving_.add(node);
      risks_.do_without(node);
    } else {
      note_problems(node, found, inventory);
    }
    if (request.of_logs() && (inventory.setup >= 0 || inventory.bytes == 0))
      result_.has_a_part[node] = !inventory.holdings.empty();
    if (!found.problems.empty()) result_.has_a_part.erase(node);
    for (const archive::Holding& holding : inventory.holdings)
      result_.files += std::ssize(holding.snapshots) + std::ssize(holding.kept_pages);
    for (HeldItems& held : found.held) {
      result_.bytes += held.bytes;
      Holdings& holdings = streams_[held.stream];
      (request.of_logs() ? holdings.logged : holdings.chunk).emplace_back(node, std::move(held));
    }
    if (inventory.has_damage()) with_damage_.insert(node);
    if (!request.of_logs()) continue;
    const archive::Inventory& kept = inventories_[node] = std::move(inventory);
    if (!kept.archived.holdings.empty()) with_archive_.push_back(&kept);
  }
}

void Checker::note_problems(NodeId node, const msg::Inspection& found, const archive::Inventory& inventory) {
  for (const std::string& problem : found.problems)
    result_.problems.push_back(fmt::format("on {}, {}", setup_.nodes[node].name, problem));
  for (const archive::RepairUnit& unit : inventory.damaged) {
    if (std::ranges::count(inventory.unread, unit) == 0) note_damage(node, unit);
  }
}

// Damaged lists and pages show in the module's state.
void Checker::note_damage(NodeId node, const archive::RepairUnit& unit) {
  using Kind = archive::RepairUnit::Kind;
  const auto [kind, stream, position] = std::tuple(unit.kind, unit.stream, unit.position);
  const std::string& name = setup_.nodes[node].name;
  const bool of_module = stream < setup_.model.part_count();
  if (kind == Kind::kChunk && (of_module || stream == kLogStream)) {
    result_.problems.push_back(fmt::format(
        "{}: on {}, {} is damaged", describe(stream, position, position + kChunkPositions, setup_.model),
        name, layout::chunk(setup_.id, stream, position)));
  } else if (kind == Kind::kSnapshot && of_module && position >= 0 &&
             position < std::ssize(setup_.options.snapshots)) {
    result_.problems.push_back(
        fmt::format("on {}, {} is damaged", name, describe_snapshot(setup_, stream, position)));
  } else if (kind == Kind::kKeptPage && of_module) {
    result_.problems.push_back(fmt::format("on {}, a page of a snapshot of module {} is damaged", name,
                                           setup_.model.part_name(stream)));
  }
}

int Checker::machines(const std::vector<NodeId>& nodes) const {
  std::set<std::uint32_t> distinct;
  for (const NodeId node : nodes) distinct.insert(setup_.nodes[node].machine);
  return static_cast<int>(distinct.size());
}

// Of the nodes that are meant to have the stream.
std::vector<NodeId> Checker::lacking(StreamId stream, const std::vector<NodeId>& have) const {
  std::vector<NodeId> nodes = members_;
  if (stream != kLogStream) nodes = placement_.staying(stream);
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(have, node) > 0; });
  return nodes;
}

std::string Checker::names(const std::vector<NodeId>& nodes) const {
  std::string list;
  for (const NodeId node : nodes) {
    const bool silent = std::ranges::count(answering_, node) == 0;
    const char* remark = setup_.nodes[node].retired ? " (retired)" : " (not answering)";
    list += (list.empty() ? "" : ", ") + setup_.nodes[node].name + (silent ? remark : "");
    if (!silent && leaving_.contains(node)) list += " (drained)";
  }
  return list;
}

std::string Checker::beside_stalled_disks(const std::vector<NodeId>& have) const {
  return fmt::format("{}; disks that do not answer may have it: {}",
                     have.empty() ? "not found so far" : "so far found only on " + names(have),
                     fmt::join(std::views::values(stalled_), ", "));
}

// No failure takes both the archive and a node.
Shortage Checker::judge_archived(const std::vector<NodeId>& have, const LeavingNodes::Name& name) {
  if (archive_.replicated || !std::ranges::all_of(have, [&](NodeId node) { return leaving_.contains(node); }))
    return {};
  leaving_.rely_on(have, name);
  return {.copies = 1, .reason = "the only good copy is in the archive"};
}

// Without a reason if all is well. Those that `have` it at the start count without being compared, and so
// does the archive.
Shortage Checker::judge_item(StreamId stream, std::int64_t position, std::vector<NodeId> have,
                             bool archived) {
  struct Copy {
    NodeId node;
    Digest hash;
    bool firm;
    ReplicaState::Position ballot;  // of its log, if it is not firm
  };
  const auto ballot_of = [&](NodeId node) {
    ReplicaState::Position ballot = inventories_.at(node).replica.position;
    std::get<4>(ballot) = 0;
    return ballot;
  };
  std::vector<Copy> copies;
  const Holdings& holdings = streams_.at(stream);
  for (const auto* place : {&holdings.chunk, &holdings.logged}) {
    for (const auto& [node, held] : *place) {
      if (position < held.from || position >= held.to()) continue;
      const std::size_t item = (position - held.from) / positions_per_item(stream);
      const bool firm = position < held.firm_to;
      copies.push_back({node, held.hashes[item], firm, firm ? ReplicaState::Position() : ballot_of(node)});
    }
  }
  // An earlier leader's last entries may have been replaced, also before any disk has the commit mark.
  const auto standing = [](const Copy& copy) { return std::tuple(copy.firm, copy.ballot); };
  const auto best = std::ranges::max_element(copies, {}, standing);
  bool differ = false;
  for (const Copy& copy : copies) {
    const bool equal = copy.hash == best->hash;
    if (!equal && standing(copy) < standing(*best)) continue;
    differ |= !equal;
    if (std::ranges::count(have, copy.node) == 0) have.push_back(copy.node);
  }
  std::ranges::sort(have);
  if (differ) return {.reason = "the copies differ between " + names(have)};
  const auto name = [&] {
    const std::int64_t end =
        stream == kLogStream ? position + 1 : std::min(position + kBlockTicks, result_.progress.saved);
    return describe(stream, position, end, setup_.model);
  };
  if (const std::optional<HeldItems>& held = holdings.archived;
      held && position >= held->from && position < held->to()) {
    if (!copies.empty() && held->hashes[(position - held->from) / kBlockTicks] != best->hash)
      return {.reason = "the copies differ between the archive and " + names(have)};
    archived = true;
  }
  if (archived) return judge_archived(have, std::cref(name));
  const std::vector<NodeId> staying = leaving_.staying(have, std::cref(name));
  // A live run's last entries are still on their way to one member, so there the members' zones decide.
  // But a member that is alone in its zone should have had them before they counted.
  if (stream != kLogStream || result_.progress.over() || has_lone_member_ ||
      position + kChunkPositions < result_.progress.entries)
    risks_.see_copies(staying, std::cref(name));
  if (machines(staying) >= 2) return {};
  if (archive_unread_ && stream != kLogStream &&
      round_up(position + 1, kChunkTicks) <= result_.progress.saved)
    return {.copies = -1, .reason = "cannot be counted without the archive"};
  const int count = have.empty() ? 0 : 1;
  if (!stalled_.empty()) return {.copies = count, .reason = beside_stalled_disks(have)};
  const std::vector<NodeId> lack = lacking(stream, have);
  const std::string left = have.empty()
                               ? "no good copy is left"
                               : "the only good copy is on " + names(staying.empty() ? have : staying);
  return {.copies = count,
          .reason = lack.empty() ? left : fmt::format("missing or damaged on {}; {}", names(lack), left)};
}

void Checker::judge_chunk(StreamId stream, std::int64_t from, bool was_read) {
  Holdings& holdings = streams_[stream];
  if (stream != kLogStream && from < kept_from_) return holdings.chunk.clear();
  std::vector<NodeId> listing;
  for (const auto& [node, inventory] : inventories_) {
    if (!was_read && inventory.holding(stream).has_chunk(from)) listing.push_back(node);
  }
  const bool archived =
      !was_read && archive::is_archived(with_archive_, {archive::RepairUnit::Kind::kChunk, stream, from});
  const auto stays = [&](NodeId node) { return !leaving_.contains(node); };
  if (archived && (archive_.replicated || std::ranges::any_of(listing, stays))) return;
  if (machines(listing) >= 2) {
    const auto name = [&] { return describe(stream, from, from + kChunkPositions, setup_.model); };
    if (const auto staying = leaving_.staying(listing, name); machines(staying) >= 2)
      return risks_.see_copies(staying, name);
  }
  const std::int64_t limit = stream == kLogStream ? result_.progress.entries : result_.progress.saved;
  const std::int64_t step = positions_per_item(stream);
  std::vector<Shortage>& shortages = holdings.shortages;
  for (std::int64_t position = from; position < std::min(from + kChunkPositions, limit); position += step) {
    Shortage found = judge_item(stream, position, listing, archived);
    if (found.reason.empty()) continue;
    if (shortages.empty() || shortages.back().to != position || shortages.back().reason != found.reason)
      shortages.push_back({stream, position, position, found.copies, std::move(found.reason)});
    shortages.back().to = std::min(position + step, limit);
  }
  holdings.chunk.clear();
  holdings.archived.reset();
}

void Checker::judge_state(ModuleId module) {
  const Progress& progress = result_.progress;
  std::vector<NodeId> have;
  for (const auto& [node, inventory] : inventories_) {
    const auto [base, end] = inventory.holding(module).state;
    // A live run may have moved on, and then a later state does as well.
    const Tick from = latest_base(setup_.options.first_tick, progress.over() ? progress.saved : end);
    if (end >= progress.saved && base <= from && inventory.has_lists(module)) have.push_back(node);
  }
  if (progress.saved == setup_.options.first_tick) return;
  const auto name = [&] { return "the state of module " + setup_.model.part_name(module); };
  const std::vector<NodeId> staying = leaving_.staying(have, name);
  risks_.see_copies(staying, name);
  if (machines(staying) >= 2) return;
  const std::string reason = stalled_.empty() ? "missing or damaged on " + names(lacking(module, staying))
                                              : beside_stalled_disks(have);
  const char* advice =
      have.empty() && stalled_.empty() ? "; `myelin resume` recomputes it from the input log" : "";
  result_.problems.push_back(fmt::format("module {}, state at tick {}: {}{}", setup_.model.part_name(module),
                                         result_.progress.saved, reason, advice));
  if (have.empty()) result_.lost_states.push_back(result_.problems.back());
  result_.thin_states |= !have.empty();
}

std::string Checker::exposure_of_a_founding() const {
  std::vector<Replica> replicas;
  replicas.reserve(inventories_.size());
  for (const auto& [node, inventory] : inventories_)
    replicas.push_back({setup_.nodes[node].name, &inventory.replica});
  const std::string_view node = indispensable_seed(std::move(replicas));
  if (node.empty()) return {};
  return fmt::format(
      "the run is not over, and could not go on after the loss of {}: a `resume` or `stop` was cut short "
      "while it moved the input log",
      node);
}

std::string Checker::exposure() {
  if (!result_.progress.over()) {
    std::vector<NodeId> sound;
    for (const auto& [node, inventory] : inventories_) {
      if (std::ranges::count(members_, node) > 0 && inventory.holding(kLogStream).reach >= 0 &&
          !inventory.replica.lost_log())
        sound.push_back(node);
    }
    if (std::cmp_greater_equal(machines(sound), kMembers)) {
      if (without_a_vote_.empty()) return exposure_of_a_founding();
      return fmt::format("the run is not over, and could not go on after another loss: {} does not vote yet",
                         names(without_a_vote_));
    }
    const std::vector<NodeId> lack = lacking(kLogStream, sound);
    return "the run is not over, and could not go on after another loss: " +
           (lack.empty() ? "two members of its input log are on one machine"
                         : "its input log is missing on " + names(lack));
  }
  if (result_.from_disks) return {};
  // The repair that follows a loss copies only what one disk alone can show to be saved.
  std::vector<archive::Disk> disks;
  for (const auto& [node, inventory] : inventories_) {
    const NodeSpec& spec = setup_.nodes[node];
    disks.push_back({.machine = {spec.name, spec.machine, spec.zone},
                     .writable = !leaving_.contains(node),
                     .inventory = inventory,
                     .draining = leaving_.contains(node)});
    for (archive::Holding& holding : disks.back().inventory.holdings) {
      // Forks can do without these. A tail that needs such pages has been judged already.
      holding.snapshots.clear();
      holding.kept_pages.clear();
    }
  }
  std::vector<std::string> silent;
  for (NodeId node = 0; node < setup_.nodes.size(); ++node) {
    if (!setup_.nodes[node].retired && !inventories_.contains(node))
      silent.push_back(setup_.nodes[node].name);
  }
  const archive::Assessment assessment = archive::assess(setup_.id, disks, silent);
  const auto is_avoidable = [&](const auto& sole) { return risks_.has_node_outside(sole.first); };
  result_.thin_for_repair = assessment.copies < 2;
  if (result_.thin_for_repair || std::ranges::any_of(assessment.sole_zones, is_avoidable))
    return "the nodes count " + assessment.verdict();
  for (const archive::Disk& disk : disks) {
    const auto order = assessment.orders.find(disk.machine.name);
    if (order == assessment.orders.end()) continue;
    const auto is_log = [](const archive::Transfer& transfer) {
      return transfer.unit.kind == archive::RepairUnit::Kind::kInputLog;
    };
    if (order->second.admission.inventory != 0 ||
        (disk.inventory.replica.lost_log() && std::ranges::any_of(order->second.transfers, is_log)))
      return fmt::format("the input log on {} does not count yet, until the repair has checked it",
                         disk.machine.name);
  }
  return {};
}

void Checker::judge_zones() {
  if (!result_.progress.over()) risks_.see_members(members_);
  result_.zone_risks = risks_.all();
  result_.zone_of_two_members = risks_.zone_of_two(members_);
  const auto avoidable = std::ranges::find(result_.zone_risks, false, &ZoneRisk::lasting);
  if (avoidable != result_.zone_risks.end()) result_.exposure = avoidable->text;
}

RecordCheck Checker::check_all(Nanos reading_time, const WorkMeter& meter) {
  const ModuleId modules = setup_.model.part_count();
  inspect({.saved = result_.progress.saved, .brief = reading_time == kBriefCheck});
  const std::int64_t positions =
      std::max(result_.progress.saved - setup_.options.first_tick, result_.progress.entries);
  const auto began = std::chrono::steady_clock::now();
  for (msg::Inspect chunk{setup_.options.first_tick, 0};
       chunk.tick < result_.progress.saved || chunk.entry < result_.progress.entries;
       chunk = {chunk.tick + kChunkPositions, chunk.entry + kChunkPositions}) {
    const bool read = (std::chrono::steady_clock::now() - began).count() < reading_time;
    if (meter) meter(chunk.entry, positions);
    if (read) inspect(chunk);
    if (!read) result_.unread_from = std::min(result_.unread_from, chunk.tick);
    judge_chunk(kLogStream, chunk.entry, read);
    for (ModuleId module = 0; module < modules; ++module) judge_chunk(module, chunk.tick, read);
  }
  result_.shortages = std::move(streams_[kLogStream].shortages);
  for (ModuleId module = 0; module < modules; ++module) {
    std::ranges::move(streams_[module].shortages, std::back_inserter(result_.shortages));
    judge_state(module);
  }
  result_.may_be_mended =
      with_damage_.size() >= 2 &&
      (!result_.lost_states.empty() || std::ranges::count(result_.shortages, 0, &Shortage::copies) > 0);
  SnapshotCheck snapshots = check_snapshots(setup_, result_.progress, inventories_, risks_, leaving_);
  result_.relied_on = leaving_.relied_on();
  result_.thin_snapshots = snapshots.short_of_copies;
  std::ranges::move(snapshots.short_of_copies, std::back_inserter(result_.problems));
  if (stalled_.empty() && !archive_unread_) result_.lost_snapshots = std::move(snapshots.lost);
  if (!result_.intact() && with_damage_.empty() && !result_.from_disks)
    std::ranges::copy(std::views::values(stalled_), std::back_inserter(result_.worth_awaiting));
  judge_zones();
  if (result_.intact() && result_.exposure.empty()) result_.exposure = exposure();
  if (result_.intact() && result_.exposure.empty()) result_.exposure = std::move(snapshots.unwritten);
  return std::move(result_);
}

}  // namespace

std::string RecordCheck::loss(const Model& model) const {
  const auto lost = std::ranges::find(shortages, 0, &Shortage::copies);
  if (lost != shortages.end())
    return describe(lost->stream, lost->from, lost->to, model) + ": " + lost->reason;
  return lost_states.empty() ? "" : lost_states.front();
}

std::string RecordCheck::need_for(NodeId node) const {
  if (const auto found = relied_on.find(node); found != relied_on.end())
    return found->second.first + " would lack a second good copy, or a second zone";
  const auto disk = has_a_part.find(node);
  if (disk != has_a_part.end()) return disk->second ? doubt : "";
  return intact() && lost_snapshots.empty() ? ""
                                            : "it lacks copies, and this node cannot tell all that it has";
}

RecordCheck check_record(const Setup& setup, const ClusterView& cluster, const AskNodes& ask,
                         Nanos reading_time) {
  return Checker(setup, cluster, ask, false).check_all(reading_time);
}

RecordCheck check_record(const Setup& setup, Session& session, Nanos reading_time, const WorkMeter& meter) {
  const ClusterView cluster = session.change([](Client& client) { return client.cluster(); });
  const auto ask = [&](const std::vector<NodeId>& nodes, const msg::Inspect& request) {
    return await_inspections(session, nodes, request);
  };
  // A node that is out of reach may be starting, have exited just before the others, or have lost a
  // connection. Only a check that is in a hurry leaves out those of a cluster that it has never heard from.
  return Checker(setup, cluster, ask, session.local() || reading_time == kNever)
      .check_all(reading_time, meter);
}

}  // namespace myelin
