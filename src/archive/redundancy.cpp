#include "archive/redundancy.h"

#include <fmt/core.h>

#include <set>

#include "archive/admission.h"
#include "base/hash.h"
#include "model/wording.h"
#include "protocol/failure_domains.h"
#include "store/tail.h"

namespace myelin::archive {
namespace {

using Kind = RepairUnit::Kind;
using Disks = std::vector<const Disk*>;

constexpr std::size_t kMostTransfers = 1024;  // in one order
constexpr std::int64_t kTailBytesAtOnce = 32 << 20;

bool any_on(const Disks& disks, std::uint32_t machine) {
  return std::ranges::any_of(disks, [&](const Disk* disk) { return disk->machine.number == machine; });
}

FailureDomains domains_of(const std::vector<Disk>& disks) {
  std::vector<NodeSpec> nodes;
  nodes.reserve(disks.size());
  for (const Disk& disk : disks) nodes.push_back({.zone = disk.machine.zone, .machine = disk.machine.number});
  return FailureDomains(nodes);
}

bool may_have_missed_a_founding(const Inventory& disk, const Inventory& newest) {
  return disk.setup >= 0 ? disk.setup < newest.setup : newest.setup > 0 && disk.bytes > 0;
}

// A disk that wrote its snapshot from an earlier checkpoint may have a whole one, though a page of the
// others' is lost. Theirs are no copies then, and it takes their place.
void pass_over_lost_snapshots(const RepairUnit& unit, const Disks& known, Disks& having) {
  const auto is_whole = [&](const Disk* disk) {
    return disk->inventory.holding(unit.stream).has_whole_snapshot(unit.position);
  };
  const auto is_nowhere = [&](Tick page) {
    return std::ranges::none_of(
        known, [&](const Disk* disk) { return disk->inventory.holds({Kind::kKeptPage, unit.stream, page}); });
  };
  if (std::ranges::none_of(having, is_whole)) return;
  std::erase_if(having, [&](const Disk* disk) {
    return std::ranges::any_of(
        disk->inventory.holding(unit.stream).partial_snapshots, [&](const auto& partial) {
          return partial.number == unit.position && std::ranges::any_of(partial.lacking, is_nowhere);
        });
  });
}

class Assessor {
 public:
  Assessor(RunId run, const std::vector<Disk>& disks, const Inventory& newest, bool member_retired)
      : run_(run), disks_(disks), newest_(newest), member_retired_(member_retired) {
    for (const Disk& disk : disks) {
      by_name_[disk.machine.name] = &disk;
      if (disk.inventory.bytes > 0 || !disk.inventory.problems.empty() || &disk.inventory == &newest)
        involved_.push_back(&disk);
      // One without a setup has looked where `verify` told it to.
      const bool same_history = disk.inventory.setup < 0 || disk.inventory.setup == newest.setup;
      if (same_history && !disk.inventory.archived.holdings.empty()) with_archive_.push_back(&disk.inventory);
      result.unfinished |= disk.open && !newest.over;
    }
    for (const Disk* disk : involved_) describe_to(disk);
    secure(setup_, {}, involved_);
    secure_stream(kLogStream, 0, newest.entries, newest.members);
    for (ModuleId module = 0; module < newest.holders.size(); ++module)
      secure_stream(module, newest.first_tick, newest.saved, newest.holders[module]);
    for (const Disk* disk : involved_) pool_scraps(disk);
    // With several logs unread, the run may be longer than any disk says.
    const bool end_known =
        std::ranges::count_if(disks, [](const Disk& disk) { return disk.inventory.input_log_unread; }) < 2;
    for (const Disk& disk : disks) {
      if (result.copies == 2 && end_known && disk.inventory.has_damage())
        result.orders[disk.machine.name].tidy = version_of(disk.inventory);
    }
    if (result.unfinished) keep_only_pooling();
    for (auto& [name, order] : result.orders) batch_tails(order);
  }

  Assessment result{.copies = 2};

 private:
  NodeId number_of(const Disk* disk) const { return disk - disks_.data(); }
  std::vector<NodeId> numbers_of(const Disks& disks) const {
    std::vector<NodeId> numbers(disks.size());
    std::ranges::transform(disks, numbers.begin(), [&](const Disk* disk) { return number_of(disk); });
    return numbers;
  }

  // Until it has the run's setup, a disk that missed a founding may have ticks that were given up.
  bool is_behind(const Disk* disk) const { return may_have_missed_a_founding(disk->inventory, newest_); }

  void secure_stream(StreamId stream, std::int64_t first, std::int64_t end, const std::vector<NodeId>& own) {
    Disks homes;
    for (const NodeId node : own) {
      const auto found = by_name_.find(newest_.nodes[node]);
      if (found != by_name_.end()) homes.push_back(found->second);
    }
    Disks known;
    for (const Disk* disk : involved_) {
      if (is_behind(disk)) continue;
      if (disk->inventory.holding(stream).has_anything() || !disk->inventory.damaged.empty())
        known.push_back(disk);
    }
    if (end == first) return;
    const RepairUnit last = stream == kLogStream
                                ? RepairUnit{Kind::kInputLog, stream, end}
                                : RepairUnit{Kind::kTails, stream, end, {stream}, latest_base(first, end)};
    Disks with_last = secure(last, homes, known);
    // A disk that could go on from an older checkpoint has its newest mended too, or it would recompute more.
    for (const Disk* target : known) {
      if (with_last.empty() || target->inventory.holds(last))
        copy_pages(target, target->inventory.holding(stream), known);
    }
    if (with_last.empty()) {
      if (stream != kLogStream) pool_fragments(stream, known);
      // What is left of it is no less worth keeping.
      RepairUnit shorter = last;
      shorter.position = first;
      shorter.base = kMaxTick;
      for (const Disk* disk : known)
        shorter.position = std::max(shorter.position, disk->inventory.holding(stream).reach);
      if (shorter.position > first) with_last = secure(shorter, homes, known);
    }
    if (stream != kLogStream) {
      // A module's state is rebuilt from one disk, so the lists go wherever the tail is.
      for (std::uint32_t number = 0; number < newest_.list_pieces[stream]; ++number)
        secure({Kind::kList, stream, number}, with_last, known);
      // One that no disk has can be recomputed, and is not missed.
      std::set<std::uint32_t> snapshots;
      for (const Disk* disk : known) {
        const std::vector<std::uint32_t>& held = disk->inventory.holding(stream).snapshots;
        snapshots.insert(held.begin(), held.end());
      }
      for (const std::uint32_t number : snapshots) secure({Kind::kSnapshot, stream, number}, homes, known);
      std::set<Tick> kept_pages;
      for (const Disk* disk : known) {
        const std::vector<Tick>& held = disk->inventory.holding(stream).kept_pages;
        kept_pages.insert(held.begin(), held.end());
      }
      for (const Tick tick : kept_pages) secure({Kind::kKeptPage, stream, tick}, homes, known);
    }
    const std::int64_t kept = stream == kLogStream ? first : std::clamp(newest_.kept_from, first, end);
    for (std::int64_t start = kept; start + kChunkPositions <= end; start += kChunkPositions)
      secure({Kind::kChunk, stream, start}, homes, known);
  }

  // Each disk gets what the others can read of the module's log, until they all have the same.
  void pool_fragments(ModuleId module, const Disks& known) {
    for (const Disk* target : known) {
      const Digest own = target->inventory.holding(module).fragments;
      for (const Disk* source : known) {
        const Digest other = source->inventory.holding(module).fragments;
        if (target->writable && own != 0 && other != 0 && own != other)
          order(target, source, {Kind::kFragments, module});
      }
    }
  }

  // Of its damaged files that no disk has whole, it gets the others' damaged copies.
  void pool_scraps(const Disk* target) {
    for (const RepairUnit& unit : target->inventory.damaged) {
      const auto has_it = [&](const Disk* disk) { return disk->inventory.holds(unit); };
      if (!target->writable || unit.kind == Kind::kList || std::ranges::any_of(involved_, has_it)) continue;
      RepairUnit scraps = unit;
      scraps.scraps = true;
      for (const Disk* source : involved_) {
        if (source != target && !is_behind(source) &&
            std::ranges::binary_search(source->inventory.damaged, unit))
          order(target, source, scraps);
      }
    }
  }

  // The run's leader copies what is whole, but cannot put damaged or partial copies together.
  void keep_only_pooling() {
    for (auto& [name, order] : result.orders) {
      order.tidy = 0;
      order.recalls.clear();
      std::erase_if(order.transfers, [&](const Transfer& transfer) {
        return !transfer.unit.scraps && transfer.unit.kind != Kind::kFragments;
      });
    }
    std::erase_if(result.orders, [](const auto& order) { return order.second.transfers.empty(); });
  }

  // Those that `holding` needs, and the target lacks.
  void copy_pages(const Disk* target, const Holding& holding, const Disks& known) {
    for (const RepairUnit& page : holding.needed_pages) {
      const auto has_it = [&](const Disk* disk) { return disk->inventory.holds(page); };
      const auto source = std::ranges::find_if(known, has_it);
      if (target->writable && !has_it(target) && source != known.end()) order(target, *source, page);
    }
  }

  // The run's own nodes come first, so that it resumes and reads as it was left. Only `known` may have it.
  // Gives those that will.
  Disks secure(const RepairUnit& unit, const Disks& homes, const Disks& known) {
    Disks having;
    Disks wanting = homes;
    for (const Disk* disk : known) {
      if (disk->inventory.holds(unit)) having.push_back(disk);
      if (std::ranges::binary_search(disk->inventory.damaged, unit)) wanting.push_back(disk);
    }
    if (unit.kind == Kind::kSnapshot) pass_over_lost_snapshots(unit, known, having);
    const Disk* source = having.empty() ? nullptr : having[unit.stream % having.size()];
    std::erase_if(having, [](const Disk* disk) { return disk->draining; });
    if (is_archived(with_archive_, unit)) return secure_archived(unit, homes, having, source);
    count_copies(unit, numbers_of(having));
    if (source == nullptr) return {};
    const auto add = [&](const Disk* target) {
      if (target == nullptr || !target->writable || std::ranges::count(having, target) > 0) return;
      having.push_back(target);
      describe_to(target);
      if (unit.kind == Kind::kTails) copy_pages(target, source->inventory.holding(unit.stream), known);
      if (unit.kind != Kind::kSetup) order(target, source, unit);
    };
    // A substitute would fill up as the disk did whose place it has taken.
    const auto is_full = [](const Disk* disk) { return disk->inventory.full; };
    if (unit.kind == Kind::kChunk && std::ranges::any_of(having, is_full) &&
        domains_.spread(numbers_of(having)))
      wanting.erase(wanting.begin(), wanting.begin() + std::ssize(homes));
    for (const Disk* disk : wanting) add(disk);
    if (const std::vector<NodeId> nodes = numbers_of(having); !domains_.spread(nodes)) {
      const Disk* other = substitute(unit.stream, having);
      if (other != nullptr &&
          (!domains_.on_two_machines(nodes) || domains_.apart(number_of(other), nodes[0])))
        add(other);
    }
    // It takes two logs to do without a silent node.
    if (unit.kind == Kind::kInputLog && member_retired_ && having.size() < 3)
      add(substitute(unit.stream, having));
    return having;
  }

  // No failure takes both the archive and a node.
  Disks secure_archived(const RepairUnit& unit, const Disks& homes, const Disks& having, const Disk* source) {
    if (newest_.archive.replicated || !having.empty()) return having;
    if (result.copies == 2) std::tie(result.copies, result.shortfall) = std::pair(1, name_of(unit));
    // The one that would keep it in any case.
    const Disk* target = nullptr;
    for (const Disk* home : homes) {
      if (home->writable && (target == nullptr ||
                             outranks(home->machine.name, target->machine.name, unit.stream, unit.position)))
        target = home;
    }
    if (target == nullptr) target = substitute(unit.stream, {});
    if (target == nullptr) return {};
    describe_to(target);
    if (source != nullptr) {
      order(target, source, unit);
    } else if (auto& recalls = result.orders[target->machine.name].recalls; recalls.size() < kMostTransfers) {
      recalls.push_back(unit);
    }
    return {target};
  }

  void count_copies(const RepairUnit& unit, const std::vector<NodeId>& nodes) {
    const unsigned copies = domains_.on_two_machines(nodes) ? 2 : nodes.empty() ? 0 : 1;
    if (copies < result.copies) {
      result.copies = copies;
      result.shortfall = name_of(unit);
    }
    const std::string zone = domains_.sole_zone(nodes);
    if (!zone.empty() && !result.sole_zones.contains(zone)) result.sole_zones[zone] = name_of(unit);
  }

  // The same for all of a stream's units, and whichever node asks.
  const Disk* substitute(StreamId stream, const Disks& having) const {
    const std::vector<NodeId> nodes = numbers_of(having);
    const auto merit = [&](const Disk& disk) {
      const std::vector<char> name(disk.machine.name.begin(), disk.machine.name.end());
      return std::tuple(domains_.lost_with(number_of(&disk), nodes) == 0,
                        disk.inventory.holding(stream).has_anything(), disk.inventory.bytes > 0,
                        hash(bytes_of(name), run_ + stream));
    };
    const Disk* best = nullptr;
    for (const Disk& disk : disks_) {
      if (!disk.writable || any_on(having, disk.machine.number)) continue;
      if (best == nullptr || merit(disk) > merit(*best)) best = &disk;
    }
    return best;
  }

  // A disk with any of the run gets all that it takes to read that.
  void describe_to(const Disk* target) {
    // A draining disk takes nothing else, but without these it cannot hand its copies over.
    if (!target->writable && !target->draining) return;
    // An outcome fits only its own generation.
    if (target->inventory.setup > newest_.setup || !described_.insert(target).second) return;
    const Disk* source =
        *std::ranges::find(involved_, &newest_, [](const Disk* disk) { return &disk->inventory; });
    const RepairUnit outcome{Kind::kOutcome, 0, edition(newest_.entries, newest_.over)};
    const bool has_setup = target->inventory.holds(setup_);
    if (!has_setup) order(target, source, setup_);
    if (!has_setup || !target->inventory.holds(outcome)) order(target, source, outcome);
  }

  void order(const Disk* target, const Disk* source, const RepairUnit& unit) {
    std::vector<Transfer>& transfers = result.orders[target->machine.name].transfers;
    if (unit.kind == Kind::kChunk && !transfers.empty() && transfers.back().source == source->machine.name &&
        transfers.back().unit_at(transfers.back().count) == unit) {
      ++transfers.back().count;
    } else if (transfers.size() < kMostTransfers) {
      transfers.push_back({source->machine.name, unit});
    }
  }

  // Packing any tails costs a source a pass over its whole module log.
  void batch_tails(Order& order) const {
    std::vector<Transfer> batched;
    std::map<std::tuple<std::string, Tick, Tick>, std::size_t> filling;  // by source and extent
    for (Transfer& transfer : order.transfers) {
      if (transfer.unit.kind == Kind::kTails) {
        const Inventory& source = by_name_.at(transfer.source)->inventory;
        const auto [batch, is_new] = filling.try_emplace(
            {transfer.source, transfer.unit.position, transfer.unit.base}, batched.size());
        const std::int64_t each = source.module_log_bytes / std::ssize(source.holdings);
        if (!is_new && (std::ssize(batched[batch->second].unit.modules) + 1) * each <= kTailBytesAtOnce) {
          batched[batch->second].unit.modules.push_back(transfer.unit.stream);
          continue;
        }
        batch->second = batched.size();
      }
      batched.push_back(std::move(transfer));
    }
    order.transfers = std::move(batched);
  }

  std::string name_of(const RepairUnit& unit) const {
    if (unit.kind == Kind::kSetup) return "the setup";
    const std::string stream =
        unit.stream == kLogStream ? "the input log" : "module " + newest_.modules[unit.stream];
    if (unit.kind == Kind::kList) return "the synapse lists of " + stream;
    if (unit.kind == Kind::kSnapshot || unit.kind == Kind::kKeptPage) return "a snapshot of " + stream;
    if (unit.kind != Kind::kChunk) return "the end of " + stream;
    return fmt::format("{} {} to {} of {}", unit.stream == kLogStream ? "entries" : "ticks", unit.position,
                       unit.position + kChunkPositions - 1, stream);
  }

  const RunId run_;
  const std::vector<Disk>& disks_;
  const FailureDomains domains_ = domains_of(disks_);
  const Inventory& newest_;
  const bool member_retired_;
  const RepairUnit setup_{
      .kind = Kind::kSetup, .position = newest_.setup, .nodes = static_cast<NodeId>(newest_.nodes.size())};
  std::map<std::string, const Disk*> by_name_;
  Disks involved_;
  std::vector<const Inventory*> with_archive_;  // they have looked there, for the newest history
  std::set<const Disk*> described_;
};

// Silent nodes may have gone on with the earlier generation or with the later one, and a disk of that one
// then has saved ticks. The older logs and their setups also show whether another founding has passed a first
// seed by.
void spare_other_generations(const std::vector<Disk>& disks, const std::vector<std::string>& silent,
                             const Inventory& newest, Assessment& assessment) {
  const Quorum quorum = quorum_of(disks, silent);
  const bool may_have_died = quorum.newest.state == nullptr || quorum.newest.state->is_first_seed();
  for (const auto& [machine, writable, open, disk, draining] : disks) {
    const ReplicaState& log = disk.replica;
    const bool older_log = log.has_log() && log.generation < quorum.generation;
    const bool earlier = older_log || may_have_missed_a_founding(disk, newest);
    const bool has_a_rivals_number =
        older_log && log.founded != log.generation && log.founded != quorum.generation;
    const bool in_doubt = (earlier && may_have_died) || (disk.setup > newest.setup && !quorum.shown);
    if ((in_doubt && !silent.empty()) || (has_a_rivals_number && may_have_died))
      assessment.orders.erase(machine.name);
  }
}

// With two copies of a stale log, its former members could elect a leader and go on from there.
void await_whole_log(const std::vector<std::string>& silent, const Inventory& newest,
                     Assessment& assessment) {
  const auto is_silent = [&](NodeId member) { return std::ranges::count(silent, newest.nodes[member]) > 0; };
  if (std::ranges::none_of(newest.members, is_silent)) return;
  for (auto& [name, order] : assessment.orders) {
    std::erase_if(order.transfers, [&](const Transfer& transfer) {
      return transfer.unit.kind == Kind::kInputLog && transfer.unit.position < newest.entries;
    });
  }
}

bool any_member_retired(const std::vector<Disk>& disks, const std::vector<std::string>& silent) {
  return std::ranges::any_of(quorum_of(disks, silent).members, [&](const std::string& name) {
    const auto stays = [&](const Disk& disk) { return disk.machine.name == name && !disk.draining; };
    return std::ranges::none_of(disks, stays) && std::ranges::count(silent, name) == 0;
  });
}

}  // namespace

std::string Assessment::verdict() const {
  if (copies < 2) return (copies == 0 ? "no good copy of " : "only one good copy of ") + shortfall;
  if (sole_zones.empty()) return "two good copies";
  const auto& [zone, unit] = *sole_zones.begin();
  return fmt::format("two good copies, but only zone {} has {}", in_quotes(zone), unit);
}

const Inventory* newest_of(const std::vector<Disk>& disks) {
  const std::uint32_t generation = quorum_of(disks, {}).generation;
  const auto newest = std::ranges::max_element(disks, {}, [&](const Disk& disk) {
    const Inventory& known = disk.inventory;
    // A founding that died may have left its setup and its outcome without its log.
    const bool overtaken = std::max<std::int64_t>(known.replica.generation, known.setup) > generation;
    // A disk gets the setup before the log, and its old one may go on with entries that were given up.
    const bool outlived = known.replica.has_log() && known.replica.generation < generation;
    return std::tuple(known.entries > 0, !overtaken, known.setup, !outlived,
                      edition(known.entries, known.over));
  });
  return newest == disks.end() || newest->inventory.entries < 0 ? nullptr : &newest->inventory;
}

Assessment assess(RunId run, const std::vector<Disk>& disks, const std::vector<std::string>& silent) {
  const Inventory* newest = newest_of(disks);
  if (newest == nullptr) return {.shortfall = "the setup"};
  Assessment assessment = Assessor(run, disks, *newest, any_member_retired(disks, silent)).result;
  spare_other_generations(disks, silent, *newest, assessment);
  await_whole_log(silent, *newest, assessment);
  if (quorum_of(disks, silent).rivals) assessment.orders.clear();  // only the operator chooses between them
  for (const auto& [name, admission] : admissions(disks, silent))
    assessment.orders[name].admission = admission;
  return assessment;
}

}  // namespace myelin::archive
