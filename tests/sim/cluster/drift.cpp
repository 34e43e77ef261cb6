// Two nodes do all the work beside idle ones, until activity or a machine changes: for good, or in passing.
#include <set>

#include "sim/cluster/stopwatch.h"
#include "sim/cluster/trial.h"

namespace myelin::sim {
namespace {

constexpr Nanos kWatchedTime = 22 * kSecond;
constexpr Nanos kTimeToMove = 12 * kSecond;
// A tick takes so many of the scenario's steps. If all modules' are heavy, they fill 90% of a node.
constexpr int kHeavySteps = 9;

// The steps that a module's tick takes, so long after the change.
int steps_in(const std::string& change, ModuleId module, std::size_t modules, Tick since) {
  if (change == "activity") return kHeavySteps;
  if (change == "bursts") return since % 3000 < 100 ? 5 * kHeavySteps : kCalmSteps;
  // Every other 3 s, the next module fills its node as far.
  const bool up = change == "wave" && since / 3000 % (2 * modules) == 2 * module;
  return kCalmSteps + (up ? (kHeavySteps - kCalmSteps) * static_cast<int>(modules) : 0);
}

}  // namespace

void Trial::follow_drift() {
  const std::size_t modules = cluster_.setup().model.part_count();
  const std::string change = cluster_.random().one_of({"activity", "machine", "bursts", "wave"});
  Stopwatch stopwatch(cluster_);
  Tick from = kMaxTick;
  std::map<std::pair<ModuleId, NodeId>, std::pair<Nanos, Nanos>>
      spells;  // of a copy: its first and last tick
  std::map<std::pair<ModuleId, NodeId>, Tick> helped;
  cluster_.on_step = [&](Cluster::Step step, TickOutput&) {
    const int steps =
        step.tick < from ? kCalmSteps : steps_in(change, step.module, modules, step.tick - from);
    for (int more = 1; more < steps; ++more) step.finished = Machine::current()->spend_step();
    stopwatch.see(step);
    // A reserve may help with a burst. That is no move, since both holders must still compute throughout.
    if (change == "bursts" && cluster_.setup().options.reserves && step.node > 1) {
      return require(++helped[{step.module, step.node}] * kTickLength < kWatchedTime * 3 / 4,
                     "n{} goes on helping module {} between the bursts", step.node, step.module);
    }
    auto& spell = spells.try_emplace({step.module, step.node}, step.finished, step.finished).first->second;
    require(step.finished < spell.second + kSecond, "module {} went back to n{}", step.module, step.node);
    spell.second = step.finished;
  };
  add_user<Reader>(std::vector{kLogStream});
  await_ticks(cluster_.progress().saved + 1000);
  stopwatch.origin = cluster_.history().start_of(0, cluster_.progress().clock);
  from = cluster_.progress().saved + 100;
  cluster_.note("drift: " + change);
  if (change == "machine") world()[0].speed.step = scenario_.speed.step * kHeavySteps / kCalmSteps;
  const Nanos changed = world().now();
  world().run_for(kWatchedTime);
  const Nanos ended = world().now();
  const Tick to = cluster_.progress().saved;
  const auto moves = spells.size() - modules * cluster_.setup().options.copies;
  std::set<NodeId> relieved;
  std::size_t still_computing = 0;
  for (const auto& [copy, spell] : spells) {
    if (spell.second < changed + kTimeToMove) relieved.insert(copy.second);
    still_computing += spell.second > ended - 100 * kMillisecond ? 1 : 0;
  }
  stop_and_finish();
  cluster_.on_step = nullptr;

  const Nanos lateness = stopwatch.worst_lateness(from, to).first;
  cluster_.tally().times["drift of " + change + ": worst lateness"].push_back(lateness);
  cluster_.tally().counts["drift of " + change + ": copies moved"] += static_cast<std::int64_t>(moves);
  require(!cluster_.history().log().mentions("too slow"), "{}: a node that keeps time was called slow",
          change);
  require(still_computing == modules * cluster_.setup().options.copies, "{}: a hand-over never ended",
          change);
  if (change == "bursts" || change == "wave") {
    require(!cluster_.history().log().mentions("moves from"), "{}: a module was to move", change);
    return require(moves == 0, "{} moved {} copies", change, moves);
  }
  require(relieved.contains(0), "{}: nothing left the busy node", change);
  require(cluster_.history().log().mentions("moves from n0"), "{}: the log does not say so", change);
  require(lateness <= 0, "{}: a tick was {} us late", change, lateness / kMicrosecond);
}

}  // namespace myelin::sim
