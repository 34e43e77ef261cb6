#pragma once

#include <map>
#include <set>

#include "archive/context.h"
#include "archive/disk_scan.h"
#include "store/archive_jobs.h"

namespace myelin::archive {

// Knows what this node's disk holds. It looks at a run whenever that may have changed, and patrols them all,
// reading every byte, to find what has rotted or gone.
class DiskIndex {
 public:
  // `on_archive` hears of each look at a run that has an archive.
  DiskIndex(Context& context, std::function<void(const Inventory&)> on_archive)
      : context_(context), on_archive_(std::move(on_archive)) {}

  // Nothing until the disk has been listed.
  const std::optional<Contents>& contents() const { return contents_; }
  Digest version() const { return version_; }
  bool deleted(RunId run) const { return deleted_.contains(run); }
  // Of any run but a live one.
  bool has_anything() const { return !deleted_.empty() || runs_.size() > (is_held_live() ? 1 : 0); }
  // Null until it has looked, and empty if the disk has nothing of the run.
  const Bytes* inventory(RunId run) const;

  // Looks at the run now.
  void look(RunId run, std::function<void(const Inventory&)> then = {});
  void look_soon(RunId run) { expired_.insert(run); }
  // It is read at the next look.
  void suspect(RunId run, const RepairUnit& unit);
  void suspect_archived(RunId run, const RepairUnit& unit);
  // Its files may have changed.
  void expire(RunId run);
  void erase(RunId run);
  void poll();

 private:
  struct Entry {
    Bytes inventory;
    Digest digest = 0;
    std::vector<RepairUnit> suspects;
    Archived archived;  // as last listed
    std::set<RepairUnit> archived_suspects;
  };

  bool is_held_live() const { return context_.open.live && runs_.contains(context_.open.run); }
  void look_up_archived(const Inventory& inventory, std::function<void(Inventory)> then);
  void note(RunId run, const std::vector<RepairUnit>& asked, const Inventory& inventory);
  void sweep(RunId run);
  void fail_to_erase(RunId run, const std::string& error);
  void list();
  void take_listing(const Contents& listed);
  void publish();
  void patrol();
  void scrub();
  void rest();

  Context& context_;
  const std::function<void(const Inventory&)> on_archive_;
  ArchiveJobs archive_{context_.host};
  std::map<RunId, Entry> runs_;
  std::set<RunId> deleted_;
  std::set<RunId> erasing_;
  std::set<RunId> swept_;  // their folders may stay for as long as another program has a file open
  std::optional<Contents> contents_;
  Digest version_ = 0;
  bool changed_ = false;

  Nanos list_at_ = INT64_MIN;  // kNever while under way, as is patrol_at_
  std::set<RunId> expired_;
  std::map<RunId, Nanos> settling_;  // when to look again, after an error or other lanes' writes
  unsigned looks_ = 0;               // under way

  RunId patrolled_ = 0;
  std::shared_ptr<Scrub> scrub_;
  Nanos patrol_at_ = INT64_MIN;
  Nanos round_began_ = INT64_MIN;
};

}  // namespace myelin::archive
