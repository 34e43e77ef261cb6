// Everything that is fixed when a run is created. Every node stores it before tick 0.
#pragma once

#include <algorithm>

#include "model/wiring.h"
#include "protocol/arms.h"
#include "protocol/plan.h"

namespace myelin {

using RunId = std::uint64_t;  // random, and never 0

inline constexpr Tick kBlockTicks = 32;           // ticks are saved in blocks, aligned to multiples of this
inline constexpr Tick kChunkTicks = 4096;         // and archived in chunks
inline constexpr Tick kMaxTick = Tick{1} << 42;   // 139 years, whose nanoseconds still fit in 63 bits
inline constexpr Nanos kMaxOptionTime = kSecond;  // of the lead, the link delay and its jitter
inline constexpr double kMaxLinkLoss = 0.5;
inline constexpr std::size_t kMaxSnapshots = 4096;

enum class SensorMode : std::uint8_t {
  kLive,      // a tick is sealed with its sample or after its deadline; unpaced, at once
  kLockstep,  // unpaced: the run waits for a sample for every tick
  kReplay,    // unpaced: the run waits to be told what another run logged for every tick
};

// Where a fork came from. It is only told to users.
struct ForkOrigin {
  Tick tick = 0;
  RunId parent_id = 0;
  std::string parent;  // its folder at the time
  std::uint64_t interventions_left_behind = 0;
  MYELIN_FIELDS(tick, parent_id, parent, interventions_left_behind)
};

// A fork has that run's chunks, as the same files, up to `end`.
struct Ancestor {
  RunId run = 0;
  Tick end = 0;
  MYELIN_FIELDS(run, end)
  bool operator==(const Ancestor&) const = default;
};

struct RunOptions {
  Tick first_tick = 0;  // a multiple of kChunkTicks
  Tick end = 0;         // until a stop or a resume moves it
  std::uint32_t copies = 2;
  bool paced = true;
  Nanos lead = kDefaultLead;  // tick k may begin this long before start + k
  Nanos link_delay = 0;
  Nanos link_jitter = 0;
  std::vector<SensorMode> sensor_modes;  // one for each sensor
  std::uint32_t fan_out = 6;             // of the tree that carries reports and bulletins
  double link_loss = 0;                  // the chance that a datagram is dropped
  bool lockstep = false;                 // unpaced, with every sensor in kLockstep: a robot takes steps
  bool stay = false;                     // modules move only for failures
  std::vector<Tick> snapshots;           // the starts of the blocks at which holders keep the state, in order
  std::optional<Tick> forked_at;         // the run's ticks and samples before it are another run's
  std::optional<std::uint32_t> unused;   // keeps its place in stored runs
  std::optional<ForkOrigin> origin;      // also in a replay of a fork
  // For modules that learn: see pages.h. Only tests change these.
  std::uint32_t page_bytes = 1 << 20;
  Tick sweep_step = kChunkTicks;  // the time between their checkpoints is a multiple of this
  bool reserves = false;          // a third node keeps each module's tail in memory
  // No tick past the end is computed or sealed, so that an extension finds them open. Lock-step implies it.
  bool exact_end = false;
  bool also_unused = false;
  std::vector<Tick> unasked_snapshots;  // those of `snapshots` that the run keeps by default
  Nanos random_moves = 0;               // if not 0, copies move to random nodes about so often, as a test
  // The user's word that nodes may let go of what they have copied there: see archive_place.h.
  std::string archive;
  bool archive_replicated = false;
  Arms arms;
  // Without `reserves`: from this saved mark on, modules have ones that are only for the loss of holders.
  Tick quiet_reserves_from = kMaxTick;
  Tick keep = 0;        // if not 0, the user's word that older ticks of the modules' record may be dropped
  bool edited = false;  // a fork that has no blocks of its parent: it computes its dormant ticks
  std::vector<Ancestor> ancestors;  // the oldest first
  MYELIN_FIELDS(first_tick, end, copies, paced, lead, link_delay, link_jitter, sensor_modes, fan_out,
                link_loss, lockstep, stay, snapshots, forked_at, unused, origin, page_bytes, sweep_step,
                reserves, exact_end, also_unused, unasked_snapshots, random_moves, archive,
                archive_replicated, arms, quiet_reserves_from, keep, edited, ancestors)
  static constexpr std::size_t kFixedFields = 22;

  // How many of a finished chunk's two copies may be the archive's.
  unsigned archive_copies() const { return archive.empty() ? 0 : archive_replicated ? 2 : 1; }
};

inline bool is_asked_snapshot(const RunOptions& options, Tick tick) {
  return std::ranges::binary_search(options.snapshots, tick) &&
         !std::ranges::binary_search(options.unasked_snapshots, tick);
}

// The chunks before this are no part of the stored record, once so many ticks are saved.
inline Tick kept_from(const RunOptions& options, Tick saved) {
  const Tick oldest =
      options.keep == 0 ? options.first_tick : std::max(saved - options.keep, options.first_tick);
  return round_down(oldest, kChunkTicks);
}

inline bool saves_stubs(const RunOptions& options) { return options.lockstep || options.exact_end; }
// Otherwise only whole blocks are saved, so the last is computed past the run's end,
inline Tick computed_end(const RunOptions& options, Tick end) {
  return saves_stubs(options) ? end : round_up(end, kBlockTicks);
}
// and may take in a sensor's ticks from there.
inline Tick inputs_end(const RunOptions& options, const Sensor& sensor, Tick end) {
  return std::max(end, computed_end(options, end) - sensor.delay);
}

// What a generation of the input log took over. A node that missed it may have later ticks, which were given
// up.
struct Founding {
  std::uint32_t generation = 0;
  std::int64_t entries = INT64_MAX;
  Tick saved = kMaxTick;
  bool lossy = false;  // entries may have been given up, so no block past `saved` can be trusted
  // By sensor, or empty. The same holds for a disk that has passed their horizon: see
  // control/founding/horizon.h.
  std::vector<Tick> sealed{};
  // Generations that it does not descend from, and that its command knew of. The operator gave their disks
  // up.
  std::vector<std::uint32_t> overruled{};
  MYELIN_FIELDS(generation, entries, saved, lossy, sealed, overruled)
};

// How much of the history of generation `from` is also that of `to`. None, if it is not among its ancestors.
Founding inherited(std::span<const Founding> foundings, std::uint32_t from, std::uint32_t to);

// What users are told of a run on a cluster.
struct RunLabel {
  std::string name;
  std::string user;
  std::string started;  // in UTC, as ISO 8601. Empty in a run that has no label
  std::string model;
  MYELIN_FIELDS(name, user, started, model)
};

// A run's share of its cluster.
struct Allotment {
  static constexpr std::size_t kMostExtra = 2;

  std::uint32_t nodes = 0;     // how many it should have that work; 0 for all
  std::vector<NodeSpec> pool;  // those that it left to other runs, and asks if it falls short
  MYELIN_FIELDS(nodes, pool)

  // For a node that has been added to the cluster since.
  bool has_room(std::size_t working) const { return nodes == 0 || working < nodes + kMostExtra; }
};

struct Setup {
  RunId id = 0;
  std::uint32_t numerics = 0;
  Model model;
  std::vector<NodeSpec> nodes;
  Plan plan;
  RunOptions options;
  // Whether nodes get this setup without its synapse lists, and each module's holders get those. Not so in a
  // run that was begun in store format 1.
  bool lists_apart = false;
  // Rises each time that the input log is founded anew, which may add nodes at the end. So may a live run.
  std::uint32_t generation = 0;
  std::vector<Founding> foundings;
  // In a client that has fitted `nodes` to the cluster file: the run's own, as they are stored. The rest of
  // `nodes` are the cluster's outsiders, which may hold copies of its record.
  std::vector<NodeSpec> stored_nodes;
  RunLabel label{};
  Allotment allotment{};
  MYELIN_FIELDS(id, numerics, model, nodes, plan, options, lists_apart, generation, foundings, label,
                allotment)

  const std::vector<NodeSpec>& roster() const { return stored_nodes.empty() ? nodes : stored_nodes; }
  NodeId own_nodes() const { return roster().size(); }
};

// Where readers begin. Dormant ticks are of no use to them.
inline Tick first_live_tick(const Setup& setup) {
  return setup.model.carried ? setup.model.carried->tick : setup.options.first_tick;
}
// What --ticks counts from.
inline Tick first_counted_tick(const Setup& setup) {
  return setup.model.carried ? setup.model.carried->counted_from : setup.options.first_tick;
}

// As the nodes get it.
Setup without_lists(Setup setup);

// Throws InputError if it does not fit in a message.
void check_packed_size(const Setup& setup);
// A setup as a file's bytes, after that check.
Bytes setup_file(const Setup& setup);
// Throws DecodeError, also for a setup whose parts do not fit together.
Setup read_setup_file(ByteView file);

}  // namespace myelin
