#include "control/refounding.h"

#include <fmt/core.h>

#include <numeric>

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "control/ledger.h"
#include "control/reseating.h"
#include "protocol/roster.h"

namespace myelin {
namespace {

// A generation counts up in its high bits. The low ones differ between attempts, of which one may have died
// halfway.
constexpr unsigned kAttemptBits = 16;

using AllHoldings = std::vector<std::optional<msg::Holdings>>;

class Planner {
 public:
  Planner(const Setup& setup, const AllHoldings& holdings)
      : present_(setup), holdings_(holdings), run_(setup) {
    rosters_.push_back({setup.generation, setup.roster()});
    for (NodeId node = 0; node < holdings.size(); ++node) {
      silent_ += holdings[node] || setup.nodes[node].retired ? 0 : 1;
      if (!holdings[node]) continue;
      if (!holdings[node]->roster.nodes.empty()) rosters_.push_back(holdings[node]->roster);
      if (!holdings[node]->log.empty()) logs_.push_back(decode<LogCopy>(holdings[node]->log));
      const std::optional<Progress>& known = holdings[node]->known;
      if (known && (!known_ || known->entries > known_->entries)) known_ = known;
    }
    for (const msg::Roster& roster : rosters_) newest_ = std::max(newest_, roster.generation);
    for (const LogCopy& log : logs_) newest_ = std::max(newest_, log.generation);
  }

  Refounding plan(Intent intent, std::uint64_t random) {
    const LogCopy* best = best_log();
    Refounding plan{.roster = roster_of(best == nullptr ? newest_ : best->generation)};
    seat(plan.roster);
    const Tick first = run_.options.first_tick;
    plan.known_saved = known_ ? known_->saved : first;
    plan.end = end_as_it_is(best, plan.roster);
    if (best == nullptr) return plan;

    LogCopy log = *best;
    Ledger ledger = replay(log, log.position.end);
    const Tick saved = ledger.progress().saved;
    plan.over =
        replay(log, log.commit).progress().over() && ledger.progress().over() && plan.known_saved <= saved;
    log.members = choose_members(run_, seats_, best->members);
    const std::string crowding = crowding_in(plan.roster);
    if (intent == Intent::kResume && log.members.size() < kMembers && !crowding.empty())
      plan.obstacle = crowding + ", which leaves fewer than three machines that answer";
    // A stop needs no leader afterwards, so two copies of the log will do.
    const auto answering =
        std::ranges::count_if(log.members, [&](NodeId node) { return !seats_[node].silent(); });
    if (log.members.size() < kMembers || answering < (intent == Intent::kStop ? 2 : 3) ||
        may_be_outdated(*best, ledger.progress()))
      return plan;
    const entry::Place place = follow_states(run_, seats_, ledger.placement(), saved);
    if (intent == Intent::kResume) {
      if (place.moves.empty() && crowding.empty() && fits_the_cluster(*best, plan.roster)) return plan;
      plan.obstacle = obstacle(*best, ledger);
      if (!plan.obstacle.empty()) return plan;
    }
    const auto append = [&](const Entry& entry) {
      ledger.apply(entry);
      log.entries.push_back(encode_entry(entry));
    };
    if (!place.moves.empty()) append(place);
    if (intent == Intent::kStop && !ledger.progress().over()) append(entry::Stop{});
    log.generation = ((newest_ >> kAttemptBits) + 1) << kAttemptBits | random % (1U << kAttemptBits);
    plan.order = {{log.generation, run_.nodes}, encode(log)};
    plan.end = {ledger.progress(), ledger.placement(), log.members, plan.order->roster};
    return plan;
  }

 private:
  const msg::Roster& roster_of(std::uint32_t generation) const {
    // A later one begins with the nodes of the one that it was founded from.
    return *std::ranges::max_element(rosters_, {}, [&](const msg::Roster& roster) {
      return std::pair(roster.generation == generation, roster.generation);
    });
  }

  // Makes `run_` the run with that roster and the outsiders that answer, on their present machines.
  void seat(const msg::Roster& roster) {
    run_.nodes = roster.nodes;
    seats_.assign(run_.nodes.size(), {});
    std::map<std::string, NodeId> numbers;
    for (NodeId node = 0; const NodeSpec& spec : roster.nodes) numbers[spec.name] = node++;
    std::vector<NodeSpec> cluster = present_.nodes;
    std::erase_if(cluster, [](const NodeSpec& spec) { return spec.retired; });
    readdress(run_.nodes, cluster);
    for (NodeId node = 0; node < present_.nodes.size(); ++node) {
      NodeSpec spec = present_.nodes[node];
      const Seat seat{spec.retired, holdings_[node] ? &*holdings_[node] : nullptr};
      if (numbers.contains(spec.name)) {
        seats_[numbers[spec.name]] = seat;
      } else if (seat.holdings != nullptr) {
        spec.threads = std::clamp(spec.threads != 0 ? spec.threads : seat.holdings->threads, 1U, kMaxThreads);
        run_.nodes.push_back(std::move(spec));
        seats_.push_back(seat);
      }
    }
  }

  // Names two nodes that the roster counts as two machines, and that are now one.
  std::string crowding_in(const msg::Roster& roster) const {
    std::map<std::uint32_t, const NodeSpec*> first_on;
    for (NodeId node = 0; node < roster.nodes.size(); ++node) {
      if (seats_[node].retired) continue;
      const NodeSpec& first =
          *first_on.try_emplace(run_.nodes[node].machine, &roster.nodes[node]).first->second;
      if (first.machine != roster.nodes[node].machine)
        return fmt::format("nodes {} and {} are now on one machine", first.name, roster.nodes[node].name);
    }
    return {};
  }

  Ledger replay(const LogCopy& log, LogIndex end) const {
    MYELIN_WELL_FORMED(end <= log.first + std::ssize(log.entries));
    Ledger ledger(run_);
    if (log.first > 0) ledger.restore(log.snapshot);
    for (LogIndex index = log.first; index < end; ++index)
      ledger.apply(decode_entry(log.entries[index - log.first]));
    return ledger;
  }

  // An attempt that died halfway leaves a later generation, which the earlier one may since have overtaken.
  const LogCopy* best_log() {
    std::map<std::uint32_t, const LogCopy*> by_generation;
    for (const LogCopy& log : logs_) {
      const LogCopy*& best = by_generation[log.generation];
      if (best == nullptr || log.position > best->position) best = &log;
    }
    const LogCopy* best = nullptr;
    std::pair<Tick, Tick> furthest;
    for (const auto& [generation, log] : by_generation) {
      run_.nodes = roster_of(generation).nodes;
      const Progress progress = replay(*log, log->position.end).progress();
      const std::pair reached(progress.saved, std::reduce(progress.sealed.begin(), progress.sealed.end()));
      // A founding that was cut short can leave a log without its list of nodes. It then adds nothing.
      const bool has_roster = roster_of(generation).generation == generation;
      if (reached < furthest || (reached == furthest && best != nullptr && !has_roster)) continue;
      furthest = reached;
      best = log;
    }
    return best;
  }

  std::size_t members_with(const LogCopy& log) const {
    return std::ranges::count_if(log.members, [&](NodeId node) {
      MYELIN_WELL_FORMED(node < seats_.size());
      return seats_[node].holdings != nullptr && !seats_[node].holdings->log.empty();
    });
  }

  // Whether a silent node may have committed entries that this log lacks.
  bool may_be_outdated(const LogCopy& log, const Progress& progress) const {
    if (silent_ == 0) return false;
    if (known_ && known_->saved > progress.saved) return true;
    if (members_with(log) >= 2) return false;
    const bool member_silent =
        std::ranges::any_of(log.members, [&](NodeId node) { return seats_[node].silent(); });
    return silent_ > 1 || (member_silent && !progress.over());
  }

  bool fits_the_cluster(const LogCopy& log, const msg::Roster& roster) const {
    const bool any_retired =
        std::ranges::any_of(log.members, [&](NodeId node) { return seats_[node].retired; });
    return log.generation == newest_ && roster.nodes.size() == run_.nodes.size() && members_with(log) >= 2 &&
           !any_retired && !half_founded(log);
  }

  // Its first ballot has not begun, so no member has more of it.
  static bool half_founded(const LogCopy& log) {
    return log.generation != 0 && log.position.ballot.round == 0;
  }

  // Only a stop may give up what the lost disks might have had.
  std::string obstacle(const LogCopy& log, const Ledger& ledger) const {
    const Tick saved = ledger.progress().saved;
    if (known_ && known_->saved > saved) {
      return fmt::format("the input log of ticks {} to {} is lost; `myelin stop` ends the run before them",
                         saved, known_->saved - 1);
    }
    if (!ledger.progress().over() && members_with(log) < 2 && !half_founded(log)) {
      return "the input log needs two of its three members to have it on disk, and their data is lost; "
             "`myelin stop` "
             "ends the run with what is left";
    }
    for (ModuleId module = 0; module < run_.model.part_count() && saved > run_.options.first_tick; ++module) {
      const auto& holders = ledger.placement().holders[module];
      if (std::ranges::any_of(seats_, [&](const Seat& seat) { return seat.has_state(module, saved); }) ||
          std::ranges::any_of(holders, [&](const Holder& holder) { return !seats_[holder.node].retired; }))
        continue;
      return fmt::format("no node that answers has the state of module {}, whose holders have been retired",
                         run_.model.part_name(module));
    }
    return {};
  }

  msg::Dismiss end_as_it_is(const LogCopy* log, const msg::Roster& roster) const {
    msg::Dismiss end{known_.value_or(initial_progress(run_)), initial_placement(run_), run_.plan.members};
    if (log != nullptr) {
      check_members(log->members, roster.nodes.size());
      const Ledger ledger = replay(*log, log->commit);
      end = {ledger.progress(), ledger.placement(), log->members};
      for (ModuleId module = end.progress.last_digests.size(); module < run_.model.part_count(); ++module)
        end.progress.last_digests.push_back(ledger.digests_for(module, kNoNode).newest);
      // Those entries are on the silent members, who may come back.
      if (known_ && known_->saved > end.progress.saved) end.progress = *known_;
    }
    if (end.progress.over()) return end;
    end.progress.phase = Phase::kFinished;
    end.progress.end = end.progress.saved;
    return end;
  }

  const Setup& present_;
  const AllHoldings& holdings_;
  Setup run_;
  std::vector<Seat> seats_;  // by node of `run_`
  std::vector<msg::Roster> rosters_;
  std::vector<LogCopy> logs_;
  std::optional<Progress> known_;
  std::uint32_t newest_ = 0;  // generation
  std::size_t silent_ = 0;
};

}  // namespace

Refounding plan_refounding(const Setup& setup, const AllHoldings& holdings, Intent intent,
                           std::uint64_t random) {
  return Planner(setup, holdings).plan(intent, random);
}

}  // namespace myelin
