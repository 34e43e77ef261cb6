// Whether a node is too slow. Being late does not show that, since a sound node is as late as what it waits
// for. It must also take longer over a tick than the same work takes elsewhere, and than is usual here.
#pragma once

#include <map>

#include "protocol/messages.h"

namespace myelin {

// A copy as its node last reported it.
struct Sighting {
  const CopyStatus* status = nullptr;
  Tick due = 0;           // the tick that the run's clock was then in
  double service_ms = 0;  // of its node
  Tick lag() const { return due - status->computed; }
};

class Slowness {
 public:
  struct Copy {
    Sighting own;
    Sighting twin;                        // without a status if that node is down
    std::optional<std::uint64_t> events;  // in its newest block, if the report has one
    bool in_burst = false;                // by its twin's cost
    bool is_movable = false;              // its computing can go to a better machine without a verdict
    bool is_covered = false;              // other holders save the module in time without it
  };
  struct Evidence {
    std::vector<Copy> copies;     // those that are meant to stay
    Tick due = 0;                 // now
    double usual_service_ms = 0;  // of the median node
    Tick usual_round_trip = 0;    // likewise, to the leader
    Tick run_lag = 0;             // of the latest module's furthest copy
    bool run_far_behind = false;
    bool awaits_another = false;  // the run stands still for a failure elsewhere
    double slowdown = 1;          // of this node against its twins, over that of the median node
    double planned_load = 0;
  };
  struct Verdict {
    enum class Kind : std::uint8_t { kSaves, kComputes, kHoldsUpTheRun };
    Kind kind;
    ModuleId module;
  };

  explicit Slowness(const RunOptions& options);

  void see(const Evidence& evidence);
  std::optional<Verdict> verdict() const;

 private:
  // What is held against one copy.
  struct Charges {
    Tick saves_until = 0;  // the time by which it must next have kept up with saving
    Tick slow_for = 0;     // the time for which it was late and slow, less half of that for which it was not
    Tick grace = 0;        // on top of that, while nothing waits for it
    std::uint32_t files_lacking = 0;
    // Without a twin, the copy is measured against its own past.
    Tick lag_before = 0;  // when `slow_for` was last 0
    double events = 0;
    double usual_events = 0;
    double usual_service_ms = 0;  // 0 until it has been on time
  };

  static bool trails_in_saving(const Copy& copy, const Evidence& evidence);
  // A module that depends on no late one may keep time, though its nodes have no threads to spare.
  bool is_late(const Sighting& twin, const Evidence& evidence) const {
    return std::max(twin.lag(), evidence.run_lag) > 2 * allowed_lag_;
  }
  bool slower_than_twin(const Copy& copy, const Evidence& evidence) const;
  static bool slower_than_before(const Copy& copy, const Evidence& evidence, Tick elapsed, Charges& charges);

  bool has_twins_;  // that compute
  Tick allowed_lag_;
  Tick patience_;
  Tick seen_at_ = 0;
  std::map<ModuleId, Charges> charges_;
};

}  // namespace myelin
