// What the input log's entries add up to. Members derive it, and tell the other nodes and the clients.
#pragma once

#include <map>
#include <span>

#include "protocol/input_index.h"
#include "protocol/setup.h"

namespace myelin {

enum class Phase : std::uint8_t {
  kPreparing,  // nodes build their modules and compute, unpaced, up to `hold`
  kRunning,
  kFinished,  // every tick before `end` is saved
  kFailed,
};

struct Activity {
  std::uint64_t spikes = 0;  // recorded or not
  std::uint64_t link_spikes = 0;
  std::uint64_t synaptic_events = 0;
  MYELIN_FIELDS(spikes, link_spikes, synaptic_events)

  Activity& operator+=(const Activity& other) {
    spikes += other.spikes;
    link_spikes += other.link_spikes;
    synaptic_events += other.synaptic_events;
    return *this;
  }
};

// Counted only while the run is running.
struct Usage {
  Nanos cpu = 0;
  std::int64_t messages = 0;
  std::int64_t null_frames = 0;
  std::int64_t received = 0;  // messages from other nodes
  MYELIN_FIELDS(cpu, messages, null_frames, received)

  Usage& operator+=(const Usage& other) { return *this = plus(other, 1); }
  Usage operator-(const Usage& other) const { return plus(other, -1); }

 private:
  Usage plus(const Usage& other, int sign) const {
    // The figures come from other nodes, so the sums wrap and never overflow.
    const auto sum = [&](std::uint64_t one, std::uint64_t two) {
      return static_cast<std::int64_t>(one + sign * two);
    };
    return {sum(cpu, other.cpu), sum(messages, other.messages), sum(null_frames, other.null_frames),
            sum(received, other.received)};
  }
};

struct Totals {
  Activity activity;  // of the saved ticks
  Usage usage;        // of all nodes
  Nanos wall = 0;     // from the first tick to the last saved one, without the time between stop and resume
  std::int64_t overrun_ticks = 0;
  std::int64_t inputs_accepted = 0;
  std::int64_t inputs_late = 0;
  std::int64_t stragglers = 0;  // the late ones that came after msg::oldest_usual_marker() had passed them
  MYELIN_FIELDS(activity, usage, wall, overrun_ticks, inputs_accepted, inputs_late, stragglers)
};

// A saved mark, and the digest of a module's block that holds the tick before it. Digests chain, so a copy
// with that digest is right in every tick before the mark.
struct SavedDigest {
  Tick tick = 0;
  Digest digest = 0;
  MYELIN_FIELDS(tick, digest)
};

struct Newcomer {
  NodeId number = 0;
  NodeSpec node;
  MYELIN_FIELDS(number, node)
};

// A run that keeps real time saves within so many ticks.
inline constexpr Tick kHealthySavingLag = 200;

// Ticks that were already late when their clock ended.
struct Overdue {
  Tick to = 0;       // the unsaved ones before this were
  Tick reached = 0;  // by that clock, at least
  MYELIN_FIELDS(to, reached)
  bool operator==(const Overdue&) const = default;
};

struct Progress {
  std::int64_t entries = 0;  // applied so far: of two Progress, the one with more is newer
  Phase phase = Phase::kPreparing;
  std::uint64_t clock = 0;  // names the run's clock, which a resume replaces; 0 before the first
  Nanos origin = 0;         // while running: tick k is due at origin + (k + 1) ms on that clock
  Tick hold = 0;            // the first tick that this clock paces
  Tick end = 0;
  Tick saved = 0;                // every tick before it is saved
  std::vector<Tick> sealed;      // by sensor: every tick before it is sealed
  std::int64_t lateness_us = 0;  // of the last saved tick
  Totals totals;
  std::string failure;
  // By module, once the run is over: any node's word then suffices to tell which disks hold the saved copy.
  std::vector<SavedDigest> last_digests;
  // Those of the input log that have lost their seats since the run ended. A resume needs them too.
  std::vector<NodeId> former_members;
  bool reopening = false;  // it has been over, and has not started again yet
  // How many of the last entries follow the run's end, with no start, tick or input since.
  std::int64_t upkeep = 0;
  std::optional<Newcomer> newcomer;  // the last node to join the live run
  std::vector<NodeId> draining;      // they get no work, and hand over what they have
  Tick leased = 0;                   // by the greatest entry::Lease
  InputIndex inputs;
  // In lock-step: where the last step ends that may have returned before another program supplied its ticks,
  // and how many of those ticks need no further input.
  Tick ahead = 0;
  Tick savable_ahead = 0;
  Tick failing =
      kMaxTick;  // in lock-step: the first tick that a module is known to fail in, under this clock
  Overdue overdue;
  MYELIN_FIELDS(entries, phase, clock, origin, hold, end, saved, sealed, lateness_us, totals, failure,
                last_digests, former_members, reopening, upkeep, newcomer, draining, leased, inputs, ahead,
                savable_ahead, failing, overdue)
  static constexpr std::size_t kFixedFields = 19;

  bool is_draining(NodeId node) const { return std::ranges::count(draining, node) > 0; }
  bool awaits_newcomer(std::size_t nodes) const { return newcomer && newcomer->number >= nodes; }
  bool over() const { return phase == Phase::kFinished || phase == Phase::kFailed; }
  // The entries that belong to the record. An ended run is read from any two members, and with one of their
  // disks old, neither need have the upkeep.
  std::int64_t recorded() const { return entries - upkeep; }
  bool is_indexed() const { return inputs.entries >= recorded(); }
  // In lock-step: where the robot's last step ends.
  Tick stepped() const { return sealed.empty() ? end : std::min(end, std::ranges::min(sealed)); }
  // In lock-step: how far the steps can be saved.
  Tick savable() const { return std::min({std::max(stepped(), savable_ahead), failing, end}); }
  // In lock-step: no step that has returned ends later.
  Tick returned_at_most() const {
    return sealed.empty() ? leased : std::max(std::ranges::min(sealed), ahead);
  }
  Nanos start_of(Tick tick) const { return origin + tick * kTickLength; }
};

// Modules may be a sensor's delay ahead of a robot's step, but only steps are saved.
inline Tick saving_end(const RunOptions& options, const Progress& progress) {
  return options.lockstep ? progress.savable() : progress.end;
}

// A guest is an extra holder that keeps no record. See control/repair/lodging.h.
enum class Visit : std::uint8_t {
  kNone,
  kCalled,    // it computes a keeper's copy, or is about to
  kRelieved,  // it computes that until the next node has drawn level
  kStores,
  kParts,  // it counts for no further tick, and waits for the keepers to have the earlier ones
};

struct Holder {
  NodeId node = 0;
  bool computes = false;
  bool helps = false;   // it is an extra that computes while the run is late
  bool unused = false;  // keeps its place in stored runs
  Visit visit = Visit::kNone;
  std::uint8_t slot = 0;  // of the keeper that a guest computes for
  Tick parted_at = 0;     // the saved mark when it began to part
  MYELIN_FIELDS(node, computes, helps, unused, visit, slot, parted_at)
  static constexpr std::size_t kFixedFields = 2;
  bool is_guest() const { return visit != Visit::kNone; }
  bool operator==(const Holder&) const = default;
};

// Among one module's holders, or null.
const Holder* find_guest(std::span<const Holder> holders, std::size_t slot, Visit visit);
// The node that computes that slot's copy now, and the one that is to. They differ during a move.
NodeId computer(std::span<const Holder> holders, std::size_t slot);
NodeId bound_for(std::span<const Holder> holders, std::size_t slot);

// What a node is to a module.
enum class HolderRole : std::uint8_t {
  kNone,
  kPrimary,    // with one computing copy, the one that computes
  kSecondary,  // the primary's twin
  kExtra,      // it is a guest, down, handing over, taking over, or standing in for a silent one
};

constexpr bool stays(HolderRole role) {
  return role == HolderRole::kPrimary || role == HolderRole::kSecondary;
}

struct Placement {
  std::int64_t version = 0;
  // By module, in the order of their roles.
  std::vector<std::vector<Holder>> holders;
  std::map<ModuleId, Homes> new_homes;  // in place of the plan's
  // Nodes that keep the module's tail in memory. One that is also an extra holder is standing in.
  std::map<ModuleId, NodeId> reserves;
  // While the run is overloaded: the holders that go first, in place of those that the plan would choose.
  std::map<ModuleId, NodeId> leaders;
  MYELIN_FIELDS(version, holders, new_homes, reserves, leaders)
  static constexpr std::size_t kFixedFields = 4;

  // Where a module belongs while all is well.
  const Homes& homes(const Plan& plan, ModuleId module) const;
  const Holder* find(ModuleId module, NodeId node) const;
  HolderRole role(ModuleId module, NodeId node) const;
  NodeId computer(ModuleId module, std::size_t slot) const { return myelin::computer(holders[module], slot); }
  NodeId bound_for(ModuleId module, std::size_t slot) const {
    return myelin::bound_for(holders[module], slot);
  }
  // The primary and the secondary, which keep the record.
  Homes staying(ModuleId module) const { return {holders[module][0].node, holders[module][1].node}; }
  std::span<const Holder> extras(ModuleId module) const { return std::span(holders[module]).subspan(2); }
  NodeId reserve(ModuleId module) const;  // or kNoNode
  // kNoNode unless the node stays.
  NodeId twin(ModuleId module, NodeId node) const;
  bool held_only_by(ModuleId module, NodeId one, NodeId other) const;
};

Progress initial_progress(const Setup& setup);
Placement initial_placement(const Setup& setup);

}  // namespace myelin
