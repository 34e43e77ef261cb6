#pragma once

#include <atomic>
#include <future>
#include <set>

#include "client/client.h"
#include "fork/restoration.h"

namespace myelin {

// Watches for modules of which no node that answers has a whole copy. It recomputes them on a thread of its
// own, and has the leader place them where they then are.
class Restorer {
 public:
  explicit Restorer(const RunFolder& folder) : folder_(folder) {}
  ~Restorer() { called_off_ = true; }

  // Otherwise a run with two damaged copies is left to fail, since the repair may put those together sooner.
  void include_damage() { includes_damage_ = true; }
  // Gives the lines to tell the user.
  std::vector<std::string> poll(Client& client, Nanos now);
  // It is recomputing, or will if no holder returns.
  bool attends() const { return !losses_.empty() && failures_ < kMostFailures; }
  bool busy() const { return work_.valid() || !announced_.stored.empty(); }
  bool computes() const { return work_.valid(); }
  Nanos surveyed_at() const { return surveyed_at_; }
  // A loss has lasted for long enough that the nodes are told to wait.
  bool tells() const { return tells_; }
  // The user has been told that the nodes recompute a module, and not yet how that has ended.
  bool follows_refill() const { return attends() && !refilled_.empty(); }
  // For the progress line, or empty.
  std::string progress() const;

 private:
  static constexpr int kMostFailures = 3;

  struct Loss {
    bool certain = false;      // every holder has answered
    bool only_files = false;   // a holder has the state, and every node answers
    bool refilled = false;     // the nodes recompute it themselves
    std::int64_t headway = 0;  // changes while any holder is copying what it lacks
    Nanos since = 0;
  };

  std::optional<Loss> find_loss(const ClusterView& view, ModuleId module) const;
  void survey(const ClusterView& view, Nanos now);
  void follow_refill(const ClusterView& view);
  void begin(const ClusterView& view);
  void end_work(Nanos now);
  void fail(const std::string& cause, Nanos now);
  bool is_needed() const;

  const RunFolder& folder_;
  bool includes_damage_ = false;
  std::map<ModuleId, Loss> losses_;
  Nanos surveyed_at_ = INT64_MIN;
  int failures_ = 0;
  std::multiset<NodeId> tried_;  // in those
  bool tells_ = false;
  std::vector<std::string> news_;

  std::set<ModuleId> refilled_;  // the user has been told that the nodes recompute them
  std::string refill_progress_;

  Restoration order_;
  Tick first_tick_ = 0;
  std::string subject_;  // such as "modules a, b"
  msg::Restoring announced_;
  Nanos announced_at_ = 0;
  std::atomic<bool> called_off_ = false;
  std::atomic<std::int64_t> done_ = 0;  // ticks
  std::future<void> work_;              // last, since its end waits for the thread
};

}  // namespace myelin
