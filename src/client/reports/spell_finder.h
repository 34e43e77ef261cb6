#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "client/reports/critical_path.h"
#include "client/reports/machine_history.h"

namespace myelin {

// Late ticks with at most 30 others between any two.
struct Spell {
  enum class Reason : std::uint8_t { kSlowerMachine, kMoreWork, kFault, kWaiting, kUnknown };
  static constexpr std::array kReasons = {"slower_machine", "more_work", "fault", "waiting", "unknown"};

  Tick from = 0;
  Tick to = 0;
  std::int64_t late_ticks = 0;
  std::int64_t worst_us = 0;
  Reason reason = Reason::kUnknown;
  // Where most of its time was lost, and another node that computed the same module.
  NodeId node = kNoNode;
  NodeId twin = kNoNode;
};

// Finds a run's spells in the input log's entries, and judges each once the machines' times for it have come.
class SpellFinder {
 public:
  // By then the log has every machine's times for a tick, and any failure in it.
  static constexpr Tick kTicksUntilJudged = 3000;

  SpellFinder(const Setup& setup, std::function<void(const Spell&)> found);

  // Returns the critical path that the entry adds.
  std::vector<PathStage> add(const Entry& entry);
  // Judges those that are left.
  void finish();

  // For one that has just been found.
  nlohmann::ordered_json describe(const Spell& spell) const;
  const MachineHistory& machines() const { return machines_; }
  const Feeds& feeds() const { return feeds_; }

 private:
  struct Share {
    std::int64_t us = 0;
    NodeId twin = kNoNode;
  };
  struct Pending {
    Spell spell;
    std::map<OverrunCause, std::int64_t> blames;
    std::map<std::pair<NodeId, ModuleId>, Share> path;
  };

  void add_late_ticks(const entry::Save& save);
  void add_stage(const PathStage& stage);
  void judge_first();
  std::optional<Service> service(NodeId node, const Spell& spell) const;

  const Setup& setup_;
  const std::function<void(const Spell&)> found_;
  const Feeds feeds_;
  CriticalPath path_{setup_, feeds_};
  MachineHistory machines_{setup_};
  Placement placement_;
  std::deque<Pending> pending_;
  std::map<NodeId, Tick> failed_at_;  // the saved mark when each last did
};

}  // namespace myelin
