#pragma once

#include "store/module_log.h"

namespace myelin {

// Lets a new guest compute from a fresh checkpoint, without the earlier blocks of its chunk. Such a tail is
// only in memory and counts for no saved tick, until it has passed the start of the next chunk.
// See docs/internals/moves.md.
class HeadStart {
 public:
  HeadStart(const RunContext& context, ModuleLog& log, ModuleId module)
      : context_(context), log_(log), module_(module) {}

  bool is_on() const { return ahead_.has_value(); }
  // The one to compute on. Without a head start, that is the log's.
  Tail& tail() { return ahead_ ? *ahead_ : log_.tail(module_); }
  const Tail& tail() const { return ahead_ ? *ahead_ : log_.tail(module_); }
  // The log has never had a block of the module, so nothing is lost if it gets a later tail.
  bool log_is_empty() const;

  // False if it is there already.
  bool begin(CheckpointPtr checkpoint);
  void give_up() { ahead_.reset(); }
  // Whether a runner at that tick is to make the checkpoint that the log's tail will begin with.
  bool orders_base(Tick tick);

  // Either of these ends it. The first gives the log's tail, once that can count.
  std::optional<Tail> take_whole();
  // The log has been given a tail after all, which has come as far.
  bool is_overtaken() const;
  // Adds the further blocks to that. False if they have another past.
  bool rejoin();

 private:
  Tick next_chunk() const { return round_up(ahead_->start(), kChunkTicks); }

  const RunContext& context_;
  ModuleLog& log_;
  const ModuleId module_;
  std::optional<Tail> ahead_;
  Tick orders_from_ = 0;
};

}  // namespace myelin
