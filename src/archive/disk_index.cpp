#include "archive/disk_index.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "archive/archived_units.h"
#include "base/hash.h"
#include "store/layout.h"

namespace myelin::archive {
namespace {

constexpr Nanos kListGap = kSecond;
// In megabytes a second: a terabyte in three days.
constexpr std::int64_t kPatrolRate = 4;
constexpr Nanos kShortestRound = 3 * kSecond;

std::vector<RunId> runs_in(Files& files, const std::string& folder) {
  std::vector<RunId> runs;
  for (const std::string& name : files.list(folder)) {
    RunId run = 0;
    std::from_chars(name.data(), name.data() + name.size(), run, 16);
    if (run != 0 && name == layout::run_folder(run)) runs.push_back(run);
  }
  return runs;
}

}  // namespace

const Bytes* DiskIndex::inventory(RunId run) const {
  static const Bytes nothing;
  const auto found = runs_.find(run);
  if (found == runs_.end()) return contents_ ? &nothing : nullptr;
  return found->second.digest == 0 ? nullptr : &found->second.inventory;
}

void DiskIndex::look(RunId run, std::function<void(const Inventory&)> then) {
  expired_.erase(run);
  ++looks_;
  const auto found = runs_.find(run);
  const auto asked = found == runs_.end() ? std::vector<RepairUnit>() : found->second.suspects;
  // A node that is in the run writes its chunks itself.
  const auto take = run == context_.open.run ? scan_disk : complete_and_scan;
  const Archived archived = found == runs_.end() ? Archived() : found->second.archived;
  const auto finish = [this, run, asked, then = std::move(then)](const Inventory& inventory) {
    --looks_;
    note(run, asked, inventory);
    if (then) then(inventory);
  };
  context_.on_disk([=](Files& files) { return take(files, run, asked, archived); },
                   [this, run, finish](Inventory inventory, const std::string& error) {
                     if (!error.empty()) {
                       inventory.problems.push_back(error);
                       // It shows nothing of what the disk has, so it must not stand until the next patrol.
                       settling_.try_emplace(run, context_.now + kListGap);
                     }
                     inventory.archive ? look_up_archived(inventory, finish) : finish(inventory);
                   });
}

// After the disk, so that a file which moves meanwhile is seen at least once.
void DiskIndex::look_up_archived(const Inventory& inventory, std::function<void(Inventory)> then) {
  std::vector<ModuleId> modules;
  for (const Holding& holding : inventory.holdings) {
    if (holding.stream != kLogStream) modules.push_back(holding.stream);
  }
  const RunId run = inventory.archive.run;
  const auto found = runs_.find(run);
  const auto suspects = found == runs_.end() ? std::set<RepairUnit>() : found->second.archived_suspects;
  archive_.run(
      inventory.archive,
      [modules, suspects](Files& /*own*/, ArchiveFolder& archive) {
        return list_archived(archive, modules,
                             [&](const RepairUnit& unit) { return suspects.contains(unit); });
      },
      [this, run, suspects, inventory, then = std::move(then)](Archived archived, const std::string& error) {
        context_.wake = context_.now = context_.host.now();
        if (const auto entry = runs_.find(run); entry != runs_.end() && error.empty()) {
          std::erase_if(entry->second.archived_suspects, [&](const RepairUnit& unit) {
            return suspects.contains(unit) && archived.holds(unit);
          });
        }
        Inventory both = inventory;
        both.archived = std::move(archived);
        both.archived.trouble = error;
        then(std::move(both));
      });
}

void DiskIndex::note(RunId run, const std::vector<RepairUnit>& asked, const Inventory& inventory) {
  if (deleted(run) || (inventory.bytes == 0 && !runs_.contains(run))) return;
  Entry& entry = runs_[run];
  std::erase_if(entry.suspects, [&](const RepairUnit& unit) {
    return std::ranges::count(asked, unit) > 0 && std::ranges::count(inventory.damaged, unit) == 0;
  });
  entry.inventory = encode_inventory(inventory);
  entry.archived = inventory.archived;
  const Digest digest = hash(entry.inventory) | 1U;
  changed_ |= std::exchange(entry.digest, digest) != digest;
  if (inventory.archive && !context_.open.is_live(run)) on_archive_(inventory);
}

void DiskIndex::suspect_archived(RunId run, const RepairUnit& unit) {
  const auto found = runs_.find(run);
  if (found != runs_.end() && found->second.archived_suspects.insert(unit).second) expired_.insert(run);
}

void DiskIndex::suspect(RunId run, const RepairUnit& unit) {
  const auto found = runs_.find(run);
  if (found == runs_.end()) return;
  if (std::ranges::count(found->second.suspects, unit) == 0) found->second.suspects.push_back(unit);
  expired_.insert(run);
}

void DiskIndex::expire(RunId run) {
  if (run == 0 || deleted(run)) return;
  changed_ |= !runs_.contains(run);
  changed_ |= std::exchange(runs_[run].digest, 0) != 0;
  settling_[run] = context_.now + kListGap;
  expired_.insert(run);
}

// On the lane that opens runs, so that none is opened halfway.
void DiskIndex::erase(RunId run) {
  if (!erasing_.insert(run).second) return;
  context_.on_disk(
      [run](Files& files) {
        const auto bury = [&] {
          if (!files.exists(layout::tombstone(run))) files.replace(layout::tombstone(run), {});
        };
        try {
          bury();
        } catch (const DiskError&) {
          // Deleting is how a full disk gets room.
          files.remove_folder(layout::record(run));
          files.remove_folder(layout::module_log(run));
          bury();
        }
        files.remove(layout::setup(run));
        return true;
      },
      [this, run](bool buried, const std::string& error) {
        if (!buried) return fail_to_erase(run, error);
        // A command waits for as long as the run is listed.
        if (!swept_.contains(run)) changed_ |= runs_.try_emplace(run).second;
        changed_ |= deleted_.insert(run).second;
        sweep(run);
      },
      DiskLane::kArchive);
}

// This may take long, so it is not on that lane, which a live run needs for its chunks and pages.
void DiskIndex::sweep(RunId run) {
  context_.on_disk(
      [run](Files& files) {
        files.remove_folder(layout::run_folder(run));
        return true;
      },
      [this, run](bool swept, const std::string& error) {
        if (!swept) return fail_to_erase(run, error);
        erasing_.erase(run);
        if (swept_.insert(run).second) spdlog::info("deleted run {}", layout::run_folder(run));
        changed_ |= runs_.erase(run) > 0;
      });
}

void DiskIndex::fail_to_erase(RunId run, const std::string& error) {
  erasing_.erase(run);
  spdlog::error("run {} cannot be deleted: {}", layout::run_folder(run), error);
}

void DiskIndex::list() {
  list_at_ = kNever;
  context_.on_disk(
      [](Files& files) {
        Contents listed{.deleted = runs_in(files, layout::kDeleted)};
        for (const RunId run : runs_in(files, "")) listed.runs.push_back({run});
        return listed;
      },
      [this](const Contents& listed, const std::string& error) {
        list_at_ = context_.now + kListGap;
        // A disk that cannot be listed has nothing to count on, and its node falls silent.
        error.empty() ? take_listing(listed) : contents_.reset();
      });
}

void DiskIndex::take_listing(const Contents& listed) {
  changed_ |= !std::ranges::equal(deleted_, listed.deleted);
  deleted_ = {listed.deleted.begin(), listed.deleted.end()};
  changed_ |= 0 < std::erase_if(runs_, [&](const auto& entry) {
                return !std::ranges::binary_search(listed.runs, entry.first, {}, &Listing::run);
              });
  for (const Listing& listing : listed.runs) {
    if (deleted(listing.run)) erase(listing.run);  // a crash, or a late write, has left some of it
    if (swept_.contains(listing.run) || !runs_.try_emplace(listing.run).second) continue;
    expired_.insert(listing.run);
    changed_ = true;
  }
  std::erase_if(settling_, [&](const auto& entry) {
    if (context_.now >= entry.second) look_soon(entry.first);
    return context_.now >= entry.second;
  });
  if (!contents_) publish();
}

void DiskIndex::publish() {
  contents_ = {.deleted = {deleted_.begin(), deleted_.end()}};
  for (const auto& [run, entry] : runs_) contents_->runs.push_back({run, entry.digest});
  version_ = version_of(*contents_);
  changed_ = false;
}

void DiskIndex::rest() { patrol_at_ = context_.now + time_for(context_.last_cost(), kPatrolRate); }

void DiskIndex::patrol() {
  if (scrub_) return scrub();
  const auto next = runs_.upper_bound(patrolled_);
  if (next == runs_.end()) {
    // A node that often restarts must not always begin with the same runs.
    patrolled_ = round_began_ == INT64_MIN ? context_.host.random() : 0;
    patrol_at_ = round_began_ = std::max(context_.now, round_began_ + kShortestRound);
    return;
  }
  const RunId run = patrolled_ = next->first;
  if (context_.open.is_live(run)) return;
  patrol_at_ = kNever;
  look(run, [this, run](const Inventory& inventory) {
    scrub_ = std::make_shared<Scrub>(run, inventory);
    rest();
  });
}

void DiskIndex::scrub() {
  patrol_at_ = kNever;
  context_.on_disk([scrub = scrub_](Files& files) { return scrub->check_next(files); },
                   [this](bool more, const std::string& /*error*/) {
                     for (const RepairUnit& unit : scrub_->take_damaged()) suspect(scrub_->run(), unit);
                     if (!more) scrub_.reset();
                     rest();
                   });
}

void DiskIndex::poll() {
  if (context_.reached(list_at_)) list();
  context_.wake = std::min(context_.wake, archive_.poll());
  if (!contents_) return;
  if (changed_) publish();
  const auto next = std::ranges::find_if_not(expired_, [&](RunId run) { return context_.open.is_live(run); });
  if (looks_ == 0 && next != expired_.end()) look(*next);
  while (context_.reached(patrol_at_)) patrol();
}

}  // namespace myelin::archive
