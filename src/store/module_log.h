#pragma once

#include "platform/lifeline.h"
#include "protocol/run_context.h"
#include "store/log_segments.h"

namespace myelin {

// Owns a node's tails, and keeps its disk in step with them: one write and one sync for all modules.
class ModuleLog {
 public:
  ModuleLog(RunContext& context, RecoveredLog recovered);

  std::vector<ModuleId> modules() const;  // but for reserves
  Tail& tail(ModuleId module) { return logged_.at(module).tail; }
  // Replaces any tail that the module has.
  void put(ModuleId module, Tail tail);
  void drop(ModuleId module) { logged_.erase(module); }
  // A reserve's tail may trail the saved mark, and nothing waits for it.
  void count_as_reserve(ModuleId module, bool is) { logged_.at(module).in_reserve = is; }

  // Extends the tail by the blocks that were found beyond damage, if it has come to reach them.
  void splice(ModuleId module);
  // Of those, for a tail that has not.
  std::vector<BlockPtr> salvaged_blocks(ModuleId module, Tick from, const SavedDigest& vouched) const;

  // The tail is synced up to this tick.
  Tick durable(ModuleId module) const { return logged_.at(module).durable; }
  // And so are its checkpoints up to this one.
  Tick durable_checkpoint(ModuleId module) const { return logged_.at(module).durable_checkpoint; }
  bool idle() const { return !writing_ && waiting_since_ == kNever && spare_since_ == kNever; }
  // Not empty from a failed write until the whole of every tail is in a new segment.
  const std::string& error() const { return error_; }

  // Spills the oldest blocks that are synced, a few in each call, until the tails have no more in memory.
  void keep_within(std::size_t bytes);
  // They have more, and so much has yet to be written that none should grow.
  bool is_backed_up() const { return backed_up_; }
  // Without a pace to keep, no tail should grow past this. Its blocks would keep the segments that they are
  // in, with all that the other modules wrote meanwhile.
  Tick furthest_worth_writing() const { return furthest_; }

  // Writes every tail to a new segment, after which the old ones go.
  void rewrite();
  // The same for a log that was found faulty. Files that it did not write are set aside, if they are the
  // cause.
  void repair();

  // A file could not be read at the start, and it is too soon to do without it.
  bool awaits_unread() const { return !unread_.empty() && context_.now < give_up_at_; }
  // It can be read now, and has what a tail may lack, or else a spilled block is lost. The node should then
  // recover its log again.
  bool worth_recovering() const;

  void poll();

 private:
  struct Logged {
    Tail tail;
    std::uint64_t identity;  // tells a tail from one that it replaced while a write was under way
    Tick written = tail.start();
    Tick written_stub = -1;  // its reach
    Tick written_checkpoint = -1;
    Tick durable = tail.start();
    Tick durable_checkpoint = -1;
    bool in_reserve = false;
    std::map<Tick, SpilledBlock> spillable;  // where its synced blocks are, if they are large and resident
    bool behind() const {
      return std::max(written, written_stub) < tail.reach() ||
             (!tail.blank() && written_checkpoint < tail.checkpoints().back()->tick);
    }
  };
  struct Segment {
    std::map<ModuleId, Tick> newest;  // the last tick at which one of the module's records begins
    Tick from = 0;                    // the saved mark when it began, rounded down
  };
  struct Mark {
    ModuleId module;
    std::uint64_t identity;
    Tick durable;
    Tick checkpoint;
  };

  bool is_level(const Tail& tail) const;
  bool is_level() const;
  bool knows_what_is_saved() const;
  void release_salvage();
  void release_spill_files();
  void try_unread();
  bool is_large() const;
  void find_furthest();
  Tick starts() const;
  bool is_spare(ModuleId module) const;
  void write_spare_tails();
  void write();
  void note_places(const std::vector<LogRecord>& records, const std::vector<FileExtent>& places);
  bool holds_spilled(SegmentNumber segment) const;
  std::vector<LogRecord> take_unwritten(Segment& segment);
  std::vector<SegmentNumber> obsolete() const;

  RunContext& context_;
  std::map<ModuleId, Logged> logged_;
  std::uint64_t identities_ = 0;
  std::map<SegmentNumber, Segment> segments_;
  SegmentNumber next_segment_;
  // It may be the last copy of saved ticks. While there is any, the segments that it came from stay.
  std::map<ModuleId, Salvage> salvage_;
  const SegmentNumber first_own_segment_ = next_segment_;
  std::vector<std::shared_ptr<const SpillFile>> spill_files_;
  bool lost_spilled_ = false;
  bool backed_up_ = false;
  Tick furthest_ = kMaxTick;
  std::vector<std::string> unread_;
  bool readable_again_ = false;
  Nanos try_unread_at_ = 0;
  const Nanos give_up_at_;
  bool needs_new_segment_ = true;
  Tick written_starts_ = 0;
  bool writing_ = false;
  Nanos waiting_since_ = kNever;
  Nanos spare_since_ = kNever;  // the same, while only spare tails have grown
  Nanos retry_at_ = 0;
  std::string error_;
  Lifeline lifeline_;
};

}  // namespace myelin
