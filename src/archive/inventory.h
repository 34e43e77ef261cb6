// What one disk holds of one run. `verify`, `status`, `cluster runs` and every repair go by this.
#pragma once

#include <compare>

#include "protocol/archive_place.h"
#include "protocol/pages.h"
#include "protocol/replica_state.h"
#include "protocol/setup.h"

namespace myelin::archive {

// What is checked, and copied, as one.
struct RepairUnit {
  enum class Kind : std::uint8_t {
    kSetup,
    kOutcome,
    kInputLog,
    kTails,
    kFragments,
    kChunk,
    kList,
    kSnapshot,
    kPage,
    kKeptPage
  };
  Kind kind = Kind::kSetup;
  StreamId stream = 0;  // of fragments, and of an immutable one
  std::int64_t position =
      0;  // a chunk's start, a list's or snapshot's number, a page's tick, or how far others must reach
  std::vector<ModuleId> modules;  // of tails, in order
  Tick base = kMaxTick;           // of tails: they begin with a checkpoint no later than this
  bool scraps = false;            // a damaged copy of an immutable one, to mend another with
  Digest digest = 0;  // of a page, if a checkpoint has told it. It is the same unit with or without
  NodeId nodes = 0;   // of a setup: it has at least so many
  MYELIN_FIELDS(kind, stream, position, modules, base, scraps, digest, nodes)
  auto identity() const { return std::tie(kind, stream, position, modules, base, scraps); }
  auto operator<=>(const RepairUnit& other) const { return identity() <=> other.identity(); }
  bool operator==(const RepairUnit& other) const { return identity() == other.identity(); }

  // Any disk's will do, and it never changes.
  bool is_immutable() const { return kind >= Kind::kChunk; }
  // Of an immutable one that is no chunk.
  FileId file() const;
};

// Of two outcomes of one generation the greater is newer. A run can be ended without an entry that says so.
constexpr std::int64_t edition(std::int64_t entries, bool over) { return 2 * entries + (over ? 1 : 0); }

struct Span {
  std::int64_t from = 0;
  std::int64_t to = 0;
  MYELIN_FIELDS(from, to)
};

struct PartialSnapshot {
  std::uint32_t number = 0;
  std::vector<Tick> lacking;  // kept pages
  MYELIN_FIELDS(number, lacking)
};

struct Holding {
  StreamId stream = 0;
  std::vector<Span> chunks;  // in order
  // The disk's logs have the stream from its last whole chunk up to here, and a module's state there.
  std::int64_t reach = -1;
  Span state{
      -1, -1};  // the ticks to which they rebuild the module, whether this disk knows them to be saved or not
  Digest fragments = 0;                  // as in RecoveredLog; 0 if they have no record of the module
  std::vector<std::uint32_t> lists;      // the pieces of a module's synapse lists, in order
  std::vector<std::uint32_t> snapshots;  // their numbers, in order
  std::vector<Tick> pages;               // both in order
  std::vector<Tick> kept_pages;
  // Those of the checkpoints that it could go on from, whether it has them or not.
  std::vector<RepairUnit> needed_pages;
  std::vector<PartialSnapshot> partial_snapshots;  // among `snapshots`, and in order
  std::vector<std::uint32_t> unwritten_snapshots;  // saved ones that have no file, and that its log can give
  MYELIN_FIELDS(stream, chunks, reach, state, fragments, lists, snapshots, pages, kept_pages, needed_pages,
                partial_snapshots, unwritten_snapshots)

  bool has_anything() const {
    return reach >= 0 || fragments != 0 || !chunks.empty() || !lists.empty() || !snapshots.empty() ||
           !pages.empty() || !kept_pages.empty();
  }
  void add_chunk(std::int64_t start);  // after those that it has
  bool has_chunk(std::int64_t position) const;
  bool has_page(const RepairUnit& page) const;
  bool has_whole_snapshot(std::uint32_t number) const;
};

// What a node has found in the run's archive, after it has looked at its own disk.
struct Archived {
  std::vector<Holding> holdings;  // chunks and snapshots of the modules that it has looked up, in order
  std::vector<RepairUnit> damaged;
  std::string trouble;  // why it could not look. The archive may have anything then
  MYELIN_FIELDS(holdings, damaged, trouble)

  bool holds(const RepairUnit& unit) const;
};

struct Inventory {
  std::int64_t bytes = 0;
  std::int64_t module_log_bytes = 0;
  // The generation of the setup, and the edition of the outcome. -1 if missing or damaged.
  std::int64_t setup = -1;
  std::int64_t outcome = -1;
  std::vector<Holding> holdings;    // by stream
  std::vector<RepairUnit> damaged;  // immutable ones, in order
  // Those of them that could not be read, or are not durable. Good copies replace them, and nothing drops
  // them.
  std::vector<RepairUnit> unread;
  std::vector<std::string> problems;         // with those, and with the other files
  std::vector<std::string> unread_segments;  // the paths of the module log's files that could not be read
  bool input_log_unread = false;
  bool module_log_damaged = false;
  bool input_log_damaged = false;
  bool full = false;  // the disk has no room for another module log
  // The rest is the run as this disk knows it, and needs the setup.
  ReplicaState replica{ReplicaState::Log::kNone};
  std::int64_t entries = -1;
  bool over = false;
  Tick first_tick = 0;
  Tick saved = 0;
  std::vector<std::string> nodes;          // which the next two number
  std::vector<Homes> holders;              // by module
  std::vector<NodeId> members;             // of the input log
  std::vector<std::string> modules;        // their names
  std::vector<std::uint32_t> list_pieces;  // by module
  RunLabel label;
  ArchivePlace archive;
  Archived archived;
  Tick kept_from = 0;  // in a run with `--keep`
  MYELIN_FIELDS(bytes, module_log_bytes, setup, outcome, holdings, damaged, unread, problems, unread_segments,
                input_log_unread, module_log_damaged, input_log_damaged, full, replica, entries, over,
                first_tick, saved, nodes, holders, members, modules, list_pieces, label, archive, archived,
                kept_from)
  static constexpr std::size_t kFixedFields = 24;

  const Holding& holding(StreamId stream) const;
  bool holds(const RepairUnit& unit) const;
  bool has_lists(ModuleId module) const;
  bool has_damage() const {
    return module_log_damaged || input_log_damaged || damaged.size() > unread.size();
  }
};

// Whether any of those nodes has found it in the archive, and none has found it damaged there.
bool is_archived(std::span<const Inventory* const> inventories, const RepairUnit& unit);

}  // namespace myelin::archive
