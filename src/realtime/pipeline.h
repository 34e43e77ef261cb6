// A computing copy's work, as tasks that any compute thread may take. Only in a Crew does a thread wait for
// another.
//
// A cheap tick is one task. Any other goes through stages, each with a tick of its own:
//
//   open ──▶ pieces ──▶ slices ──▶ send (after the slices that send) ──▶ close (after all)
//
// The next tick may open before this one is closed, so slices can be a tick apart. Only at the end of a block
// must they all meet, for the digest of the state. A large module's block is encoded beside its next two
// ticks.
//
// A slice that is overdue has probably lost its core. An idle thread then *hedges* it: it sums the same band,
// and whichever is done first goes on.
//
// A tick of several rounds is one task too, whatever it costs. Other threads help with it in a Crew.
#pragma once

#include "base/mailbox.h"
#include "realtime/crew.h"
#include "realtime/piece_pool.h"
#include "realtime/runner_orders.h"
#include "realtime/stepper.h"
#include "realtime/timekeeper.h"

namespace myelin {

// Waking a thread for less work than this gains little, and so does cutting such a tick into slices.
inline constexpr Nanos kShortTask = kTickLength / 4;

struct Task {
  enum class Kind : std::uint8_t {
    kWhole,
    kOpen,
    kPiece,
    kSlice,
    kHedge,
    kCloseBlock,
    kEncodeBlock,
    kCutStub,
    kSaveMidway,
    kHelp
  };
  bool is_slice() const { return kind == Kind::kSlice || kind == Kind::kHedge; }

  Pipeline* pipeline = nullptr;
  Kind kind = Kind::kWhole;
  Tick tick = 0;
  std::size_t index = 0;    // of a slice or a piece
  Nanos cost = kShortTask;  // or less, if it is known to be
  // Once it is under way.
  Nanos began = 0;
  Tick stop = 0;  // how far it has come; for a slice, only if this thread ended its tick
  std::size_t pieces = 0;
  bool encodes_later = false;
};

// The tasks that are ready on a node, as one thread sees them.
struct Choice {
  void offer(const Task& task, std::int64_t its_rank, std::size_t count = 1) {
    work += task.cost * static_cast<Nanos>(count);
    if (its_rank < std::exchange(rank, std::min(rank, its_rank))) best = task;
  }
  unsigned threads_wanted() const { return static_cast<unsigned>((work + kShortTask - 1) / kShortTask); }

  unsigned thread;
  Nanos now;
  Task best;
  std::int64_t rank = INT64_MAX;
  Nanos work = 0;
  bool more_soon = false;   // as soon as those under way have ended
  Nanos hedge_at = kNever;  // when a slice that holds its module up will be overdue
};

class Pipeline {
 public:
  // The stepper has been loaded, and the module's tracks end at its tick.
  Pipeline(TickContext& context, ModuleId module, std::shared_ptr<Stepper> stepper,
           std::shared_ptr<RunnerOutput> output);

  ModuleId module() const { return module_; }
  // The next to be opened.
  Tick tick() const { return front_.tick(); }
  Nanos tick_cost() const { return timekeeper_.cost(); }
  // It has its inputs at least this far, as of the last offer.
  Tick input_until() const { return input_until_; }
  // The causal gate: the first tick from `tick` on for which the feed has not said what it sent.
  Tick known_until(FeedId feed, Tick tick) const;

  // --- For the receiving thread.
  std::atomic<Tick> limit = 0;             // the first tick that may not begin
  std::atomic<Tick> needed_from = 0;       // nobody waits for earlier ticks, which therefore give way
  std::atomic<Tick> logged_end = 0;        // earlier ticks are recomputed
  std::atomic<Tick> turn = 0;              // among the copies that give way
  std::atomic<Tick> stepped = 0;           // a robot's step ends here, and must be saved
  std::atomic<bool> wants_midway = false;  // a checkpoint within the open block
  // It is made at the first block's end by which its memory is ready, and within two.
  void ask_for_checkpoint();
  // No more ticks begin. Gives the stepper up once those under way have ended, and until then null.
  std::shared_ptr<Stepper> halt();

  // --- For any thread.
  void offer(Choice& choice);
  // False if another thread was quicker.
  bool take(Task& task, unsigned thread);
  void work(Task& task, const RunView& view);
  // Instead of work() and finish(). `others` gives the rank of the other modules' most pressing task.
  void help(unsigned thread, const std::function<std::int64_t()>& others);
  // Says whether the module's tracks have grown.
  bool finish(Task& task, const RunView& view);

 private:
  // Work that goes through the ticks in order, on one thread at a time. Its tick never goes back, so what a
  // thread has seen of it stays true however long that thread is stalled.
  class Stage {
   public:
    Tick tick() const { return state_ >> 1; }
    std::optional<Tick> taken_at() const {
      const Tick state = state_;
      return state % 2 != 0 ? std::optional(state >> 1) : std::nullopt;
    }
    std::optional<Tick> free_at() const {
      const Tick state = state_;
      return state % 2 == 0 ? std::optional(state / 2) : std::nullopt;
    }
    bool take(Tick tick) {
      Tick free = 2 * tick;
      return state_.compare_exchange_strong(free, 2 * tick + 1);
    }
    void release(Tick tick) { state_ = 2 * tick; }
    // Releases it for the next tick, unless another thread has.
    bool pass(Tick tick) {
      Tick taken = 2 * tick + 1;
      return state_.compare_exchange_strong(taken, taken + 1);
    }

   private:
    std::atomic<Tick> state_ = 0;
  };
  struct Slice {
    Stage stage;
    engine::BandClaims claims;
    std::atomic<unsigned> thread = 0;  // that has its neurons in cache
    std::atomic<Nanos> joined = 0;     // when a thread last began on it
    bool sends = false;
  };

  std::optional<Task> task_at_front(Tick tick, Nanos now);
  std::int64_t rank_of_help() const;
  void offer_hedge(std::size_t index, Nanos cost, Choice& choice);
  bool take_slice(const Task& task, unsigned thread);
  bool advance(const Task& task);
  bool finish_slice(const Task& task, const RunView& view);
  void run_whole(const Task& task);
  std::int64_t rank_of_giving_way(Tick tick) const;
  bool has_input(Tick tick);
  Tick take_intake(Tick tick, Tick stop);
  Tick ticks_for_a_task(Tick tick, const RunView& view) const;
  void begin_timing(const Task& task);
  void compute(Task& task, const RunView& view);
  void finish_front(Task& task, const RunView& view);
  bool settle(const RunView& view);
  void send(const RunView& view);
  void closed(Tick from, Tick to, const RunView& view);
  void hand_back_block();
  void order_room(std::size_t bytes);

  TickContext& context_;
  const ModuleId module_;
  const std::vector<FeedId>& feeds_;
  std::shared_ptr<Stepper> stepper_;
  const std::shared_ptr<RunnerOutput> output_;
  const bool has_helpers_;
  const bool dominates_;  // its node
  const bool allows_hedges_;
  // Its pieces go through the targets in order, and leave their sums and records in their owners' caches. So
  // each slice stays with one of those, even after another thread has taken it.
  const bool learns_;
  bool sends_ = false;
  std::unique_ptr<Crew> crew_;
  std::vector<Slice> slices_;
  const std::shared_ptr<Mailbox<Bytes>> checkpoint_rooms_ = std::make_shared<Mailbox<Bytes>>();
  std::atomic<bool> wants_checkpoint_ = false;
  std::atomic<std::size_t> checkpoint_room_ = stepper_->checkpoint_room();

  alignas(64) Stage front_;  // opening, until its pieces are done, and all that needs the module to itself
  Stage sending_;
  Stage closing_;  // which is also held until a block is encoded
  PiecePool pieces_{context_.run->nodes[context_.self].threads};
  std::atomic<unsigned> in_slices_ =
      0;  // threads; a hedge's loser may be there long after its tick has closed
  std::atomic<Tick> block_end_;
  std::atomic<Tick> input_until_ = 0;  // at least
  std::atomic<FeedId> awaited_ = kNoFeed;
  std::atomic<unsigned> thread_ = 0;     // that last had the front
  std::atomic<Tick> begins_alone_ = -1;  // a tick that may not overlap the one before
  std::atomic<Tick> stub_reach_ = -1;
  std::atomic<Tick> ready_tick_ = -1;
  std::atomic<Nanos> ready_at_ = 0;
  std::atomic<bool> has_block_to_encode_ = false;
  std::atomic<bool> halted_ = false;
  std::atomic<bool> passed_log_ = false;
  // A slice has failed in it. From there on the open ticks pass their stages undone, so that halt() can end.
  std::atomic<Tick> failing_ = kMaxTick;

  std::array<Timekeeper::Times, 2> times_;  // by the tick's parity
  Timekeeper timekeeper_{context_, module_};
};

}  // namespace myelin
