// What one node can say of a run's input log. control/founding/quorum.h goes by it.
#pragma once

#include <string>
#include <tuple>

#include "protocol/setup.h"

namespace myelin {

// The clocks that a log's committed entries have begun, and their leaders' signatures. Each is drawn at
// random, and a leader logs nothing before one of its own. So they tell a run from any copy of it that has
// gone on.
struct ClockHistory {
  struct Start {
    std::int64_t entry = 0;
    std::uint64_t clock = 0;
    MYELIN_FIELDS(entry, clock)
    bool operator==(const Start&) const = default;
  };
  std::vector<Start> starts;
  std::int64_t entries = 0;  // from the first start up to here, none is left out
  // Of a run that an earlier release began, which signed nothing: its notes' entries and hashes. From
  // `notes_from` on, none is left out.
  std::vector<std::pair<std::int64_t, Digest>> notes{};
  std::int64_t notes_from = INT64_MAX;
  MYELIN_FIELDS(starts, entries, notes, notes_from)
};

struct ReplicaState {
  enum class Log : std::uint8_t {
    kSilent,   // it has not answered, or cannot tell yet, or cannot read its disk
    kNone,     // it has no log
    kPartial,  // its log is damaged, or is a copy of another's
    kIntact,   // it may still be an old one
  };
  // A ballot's epoch, round, node and incarnation, and a length, as in consensus::Position.
  using Position = std::tuple<std::uint64_t, std::uint64_t, NodeId, std::uint64_t, std::int64_t>;

  Log log = Log::kSilent;
  std::uint32_t generation = 0;  // of its log, or else of its setup
  std::uint32_t founded = 0;     // of its setup
  // The most that it knows to be committed, also by an outcome.
  std::int64_t entries = 0;
  Tick saved = 0;
  bool over = false;

  // The rest is of its log. Nodes go by their names, since the asker may know another generation's numbers.
  Position position;
  std::int64_t commit = 0;
  std::uint64_t epoch = 0;
  Position epoch_start;
  std::vector<std::string> members;
  std::vector<std::string> predecessors;  // of a generation that has not had a leader
  std::vector<std::string> written_off;
  // If the entries past the commit mark count too: the saved mark, the sum of the seals, and the number of
  // entries that readers get.
  Tick saved_at_end = 0;
  Tick sealed_at_end = 0;
  std::int64_t readable = 0;
  std::vector<std::string> given_up;  // the ticks from which the run went on without what the node keeps
  bool over_at_end = false;           // no entry past the commit mark reopens the run
  bool voting = false;                // it has been admitted since its node last started
  bool spoiled = false;               // its file ends in a record that no write that was cut short explains
  std::vector<Founding> foundings{};  // of its setup, without the sealed marks
  std::uint64_t clock = 0;            // under which it has saved the ticks from `hold` on
  Tick hold = 0;
  ClockHistory clocks{};
  std::vector<std::uint32_t> undone{};  // the generations that `reclaim --undo` has taken back on its disk
  MYELIN_FIELDS(log, generation, founded, entries, saved, over, position, commit, epoch, epoch_start, members,
                predecessors, written_off, saved_at_end, sealed_at_end, readable, given_up, over_at_end,
                voting, spoiled, foundings, clock, hold, clocks, undone)

  bool silent() const { return log == Log::kSilent; }
  bool has_log() const { return log > Log::kNone; }
  bool intact() const { return log == Log::kIntact; }
  bool lost_log() const { return log == Log::kNone || log == Log::kPartial; }
  std::int64_t end() const { return std::get<4>(position); }
  // The position past every entry of its ballot.
  static Position end_of_ballot(Position position) {
    std::get<4>(position) = INT64_MAX;
    return position;
  }
  Position ballot() const { return end_of_ballot(position); }
  bool had_a_leader() const { return std::get<1>(position) > 0; }
  // Of a founding that is not known to have got any further.
  bool is_first_seed() const { return !had_a_leader() && commit < end(); }
};

}  // namespace myelin
