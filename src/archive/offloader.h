#pragma once

#include "archive/context.h"
#include "archive/disk_index.h"
#include "store/archive_jobs.h"

namespace myelin::archive {

// Moves this disk's finished chunks and snapshots to the archives of their runs, live or stored. It keeps
// nothing that must outlast a crash: each pass lists the disk, and begins with what it finds.
class Offloader {
 public:
  Offloader(Context& context, DiskIndex& index) : context_(context), index_(index) {}

  // By module: the names of the nodes that may be asked to keep a chunk which this one then lets go.
  using Keepers = std::vector<std::vector<std::string>>;
  // Asks for a pass.
  void attend(const ArchivePlace& place, Keepers keepers);
  // This disk's copy or the archive's was found damaged.
  void suspect(RunId run, const RepairUnit& unit);
  // Those that no node has, from an archive that counts as only one copy.
  void recall(RunId run, std::vector<RepairUnit> chunks);
  void receive(Peer from, RunId run, const KeepRequest& request, bool draining);
  void receive(RunId run, const KeepAnswer& answer);
  // Why the run's files stay on this disk, if they do.
  std::string trouble(RunId run) const;
  void poll();

 private:
  // The user's word, as this disk's setup has it.
  struct Terms {
    Digest stamp = 0;  // of that setup
    ArchivePlace place;
    std::vector<bool> moves_snapshots;  // by module
  };
  struct File {
    Nanos due = INT64_MIN;
    Nanos pause = 0;  // after the last time that nobody would keep it
    bool suspect = false;
    std::string error;
    Nanos asked = INT64_MIN;
  };
  struct Run {
    ArchivePlace place;
    Keepers keepers;
    std::shared_ptr<const Terms> terms;
    std::map<RepairUnit, File> files;
    std::vector<RepairUnit> queue;  // what is left of this pass, from the back
    std::vector<RepairUnit> recalls;
    bool wanted = false;
    bool busy = false;
    Nanos rest_until = INT64_MIN;
    std::string error;  // of the last listing
  };
  using Listing = std::pair<std::shared_ptr<const Terms>, std::vector<RepairUnit>>;

  static Listing list(Files& own, RunId run, std::shared_ptr<const Terms> terms);
  void begin_pass(Run& run);
  void take_listing(Run& run, Listing listing);
  std::vector<Peer> higher_keepers(const Run& run, const RepairUnit& chunk) const;
  void offload(Run& run, const RepairUnit& unit);
  void let_go(Run& run, const RepairUnit& unit, Digest stamp);
  void bring_back(Run& run, const RepairUnit& chunk);

  Context& context_;
  DiskIndex& index_;
  std::map<RunId, Run> runs_;
  ArchiveJobs jobs_{context_.host};
  unsigned checks_ = 0;  // for other nodes, under way
  Lifeline lifeline_;
};

}  // namespace myelin::archive
