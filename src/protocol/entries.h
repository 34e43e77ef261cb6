// The entries of the input log. They are stored for good, and are the run's only history of inputs,
// timing and failures.
#pragma once

#include <optional>
#include <variant>

#include "base/errors.h"
#include "base/mostly_narrow.h"
#include "base/packed_floats.h"
#include "platform/machine_times.h"
#include "protocol/arms.h"
#include "protocol/holdups.h"
#include "protocol/hop_stages.h"
#include "protocol/state.h"

namespace myelin {

// The lateness of a tick that no clock paced.
inline constexpr std::int64_t kUntimed = INT32_MIN;

// An accepted one without values, of a sensor that holds, repeats the accepted one before it.
struct PackedSample {
  Tick tick = 0;
  PackedFloats values;
  std::uint64_t turn = 0;  // the interventions of a tick act in the order of these, and then of their stamps
  MYELIN_FIELDS(tick, values, turn)
};

// The same, as programs give it and read it.
struct Sample {
  Tick tick = 0;
  std::vector<float> values;
  std::uint64_t turn = 0;

  // NOLINTBEGIN(*-explicit-constructor, *-explicit-conversions): nothing is lost
  operator PackedSample() const& { return {tick, values, turn}; }
  operator PackedSample() && { return {tick, std::move(values), turn}; }
  // NOLINTEND(*-explicit-constructor, *-explicit-conversions)
};

// Throws DecodeError.
inline Sample unpacked_sample(const PackedSample& sample) {
  return {sample.tick, sample.values.unpacked(), sample.turn};
}

// How a sample of a paced run left its sender. Moments count from the beginning of its tick.
struct SampleDeparture {
  std::int32_t left_us = 0;
  std::int32_t least_transit_us = 0;  // half the sender's best round trip
  MYELIN_FIELDS(left_us, least_transit_us)
};

// Where a late sample lost its time.
struct SampleTrace {
  Tick tick = 0;
  SampleDeparture departure;
  std::int32_t arrived_us = 0;  // at the leader
  MYELIN_FIELDS(tick, departure, arrived_us)
};

inline std::int32_t trace_time(Nanos time) {
  return static_cast<std::int32_t>(std::clamp<Nanos>(time / kMicrosecond, INT32_MIN, INT32_MAX));
}

// Tells interventions apart.
struct InterventionKey {
  Tick tick = 0;
  std::uint64_t stamp = 0;
  std::uint32_t fingerprint = 0;
  MYELIN_FIELDS(tick, stamp, fingerprint)
  auto operator<=>(const InterventionKey&) const = default;
};

struct Overrun {
  Tick tick = 0;
  ModuleId module = 0;
  std::int64_t lateness_us = 0;
  MYELIN_FIELDS(tick, module, lateness_us)
};

// A node's usage since its process started, which `incarnation` names.
struct NodeUsage {
  NodeId node = 0;
  std::uint64_t incarnation = 0;
  Usage usage;
  std::int64_t peak_memory = 0;  // in bytes
  Nanos round_trip = 0;          // of its frames of late, or 0
  HopStages stages;
  MachineTimes machine;
  Tick tick = 0;               // on the run's clock, when `machine` was read
  MachineUse use;              // while the run was running
  std::vector<ArmUsage> arms;  // with the lever off and on, if there is one
  // While the run prepares: how long ago the node had it, and had built its modules, if it has.
  Nanos since_opened = 0;
  Nanos since_built = 0;
  std::uint64_t refused_in_time = 0;  // samples that this member had by their deadlines, and that are late
  MYELIN_FIELDS(node, incarnation, usage, peak_memory, round_trip, stages, machine, tick, use, arms,
                since_opened, since_built, refused_in_time)
  static constexpr std::size_t kFixedFields = 6;

  Usage since(const NodeUsage& before) const {
    return before.incarnation == incarnation ? usage - before.usage : usage;
  }
};

// A holder whose copy was not among those that were compared.
struct Absence {
  ModuleId module = 0;
  NodeId node = 0;
  MYELIN_FIELDS(module, node)
  bool operator==(const Absence&) const = default;
};

struct NodeStanding {
  NodeId node = 0;
  std::uint64_t incarnation = 0;  // 0: no process is known under the present clock
  bool failed = false;
  bool slow = false;  // that is why
  MYELIN_FIELDS(node, incarnation, failed, slow)
};

// When half of the nodes or modules had done something, when 90% had, and the last: how long before a moment.
struct Arrivals {
  std::int64_t half_us = 0;
  std::int64_t most_us = 0;
  std::int64_t last_us = 0;
  MYELIN_FIELDS(half_us, most_us, last_us)
};

namespace entry {

// Begins the run, or resumes it, under a new clock.
struct Prepare {
  std::uint64_t clock = 0;
  Tick end = 0;
  MYELIN_FIELDS(clock, end)
};

struct Start {
  Nanos origin = 0;
  Nanos began = 0;  // when the first tick may begin
  // Before `began`: nodes had the run, and had built their modules.
  std::optional<Arrivals> opened;
  std::optional<Arrivals> built;
  MYELIN_FIELDS(origin, began, opened, built)
  static constexpr std::size_t kFixedFields = 2;
};

// Ticks [from, to) of a sensor have these samples and no others. Each late one is for a tick before `to`
// that has neither a sample nor a marker yet. Interventions differ: a tick may have several, and they are
// logged as they come, so an accepted one is for any tick from `from` on, and a late one for any tick.
struct Seal {
  std::uint32_t sensor = 0;
  Tick from = 0;
  Tick to = 0;
  std::vector<PackedSample> accepted;
  std::vector<PackedSample> late;
  // For want of room. They are logged so that no copy which another member holds can act.
  std::vector<InterventionKey> refused;
  std::vector<SampleTrace> traces;  // of the late ones whose senders knew the time
  // Half-open ranges of further sensors, for which it stands too. It then has no samples.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> silent;
  MYELIN_FIELDS(sensor, from, to, accepted, late, refused, traces, silent)
  static constexpr std::size_t kFixedFields = 7;

  bool is_silent() const { return accepted.empty() && late.empty() && refused.empty(); }
  // Throws DecodeError unless they are all below `count`.
  std::vector<std::uint32_t> sensors(std::size_t count) const {
    MYELIN_WELL_FORMED(sensor < count && (silent.empty() || is_silent()));
    std::vector<std::uint32_t> all{sensor};
    for (const auto& [first, last] : silent) {
      MYELIN_WELL_FORMED(first > all.back() && first < last && last <= count);
      for (std::uint32_t each = first; each < last; ++each) all.push_back(each);
    }
    return all;
  }
};

// Ticks [from, to) of every module are synced on two machines, with equal digests.
struct Save {
  Tick from = 0;
  Tick to = 0;
  Activity activity;
  MostlyNarrow lateness_us;       // for each tick; empty in an unpaced run
  std::vector<Overrun> overruns;  // by tick, then module; only in older runs
  Nanos finished = 0;             // when the last of them was; 0 if under an earlier clock
  std::vector<NodeUsage> usage;   // now and then, and at the end
  std::vector<Digest> digests;    // by module, of the last block
  std::vector<Absence> absent;    // in the placement's order
  std::vector<Blame> blames;      // for its late ticks
  std::vector<LateLoop> loops;
  std::vector<TimeLoss> losses;  // of its last tick, for the next leader to go on from
  // The ticks of all modules that one holder had computed and the others had only copied.
  std::uint64_t computed_once = 0;
  Bytes packed_overruns;         // see protocol/timings.h. Only readers unpack them
  MostlyNarrow spikes_by_block;  // of all that it touches, unless they are few
  // For each block, how long before the last module the others finished its sampled_tick().
  std::vector<Arrivals> finishes;
  Bytes critical_path;  // to the last late tick of each block: packed timings of one tick each. Only readers
                        // unpack it
  MYELIN_FIELDS(from, to, activity, lateness_us, overruns, finished, usage, digests, absent, blames, loops,
                losses, computed_once, packed_overruns, spikes_by_block, finishes, critical_path)
  static constexpr std::size_t kFixedFields = 14;
};

// Readers could have the ticks before `to` at that time.
struct Publish {
  Tick to = 0;
  Nanos at = 0;
  MYELIN_FIELDS(to, at)
};

struct Move {
  ModuleId module = 0;
  std::vector<Holder> holders;
  Homes homes;                    // from now on; empty if they stay
  std::optional<NodeId> reserve;  // likewise; kNoNode for none
  std::optional<NodeId> leader;   // likewise
  MYELIN_FIELDS(module, holders, homes, reserve, leader)
  static constexpr std::size_t kFixedFields = 4;
};

struct Place {
  std::vector<Move> moves;
  MYELIN_FIELDS(moves)
};

// Ends the run at its saved mark.
struct Stop {
  MYELIN_FIELDS()
};

struct Fail {
  std::string cause;
  MYELIN_FIELDS(cause)
};

// For the run's log: what failed, or came back.
struct Note {
  Tick saved = 0;
  std::string text;
  // What it says, so that no later leader says it again.
  std::optional<NodeStanding> standing;
  std::vector<NodeId> members;
  bool founding = false;  // every former member has taken part in it, or has been given up
  std::optional<Newcomer> newcomer;
  std::optional<std::vector<NodeId>> draining;  // from now on
  MYELIN_FIELDS(saved, text, standing, members, founding, newcomer, draining)
};

// How far steps in lock-step go, where the seals do not tell. Each field is as in Progress.
struct Lease {
  Tick to = 0;  // they may return up to this tick
  Tick ahead = 0;
  Tick failing = kMaxTick;
  MYELIN_FIELDS(to, ahead, failing)
  static constexpr std::size_t kFixedFields = 1;
  bool operator==(const Lease&) const = default;
};

// The entries that follow are that process's. See ClockHistory.
struct Signature {
  std::uint64_t process = 0;
  MYELIN_FIELDS(process)
};

}  // namespace entry

// Stored by position: new kinds go last.
using Entry =
    std::variant<std::monostate, entry::Prepare, entry::Start, entry::Seal, entry::Save, entry::Publish,
                 entry::Place, entry::Stop, entry::Fail, entry::Note, entry::Lease, entry::Signature>;

Bytes encode_entry(const Entry& entry);
// An empty one, which the log makes for itself, gives std::monostate. Throws DecodeError.
Entry decode_entry(ByteView bytes);

}  // namespace myelin
