#include "control/founding/refounding.h"

#include <fmt/format.h>

#include <functional>
#include <set>

#include "base/codec.h"
#include "consensus/log_copy.h"
#include "control/founding/horizon.h"
#include "control/founding/reseating.h"
#include "control/input_log/ledger.h"
#include "protocol/failure_domains.h"
#include "protocol/roster.h"

namespace myelin {
namespace {

// A generation counts up in its high bits. The low ones differ between attempts, of which one may have died
// halfway.
constexpr unsigned kAttemptBits = 16;

using AllHoldings = std::vector<std::optional<msg::Holdings>>;

std::vector<Replica> replicas_of(const Setup& setup, const AllHoldings& holdings) {
  static const ReplicaState silence;
  std::vector<Replica> replicas;
  for (NodeId node = 0; node < holdings.size(); ++node) {
    if (!setup.nodes[node].retired)
      replicas.push_back({setup.nodes[node].name, holdings[node] ? &holdings[node]->replica : &silence});
  }
  return replicas;
}

// Whether the log is later than `earlier`, and has ended or gone on without that member.
bool does_without(const ReplicaState& log, const ReplicaState& earlier, const std::string& member) {
  return log.has_log() &&
         std::pair(log.generation, log.position) > std::pair(earlier.generation, earlier.position) &&
         (log.over_at_end || std::ranges::count(log.members, member) == 0 ||
          std::ranges::count(log.written_off, member) > 0);
}

bool has_no_computer(const entry::Move& move) {
  return std::ranges::none_of(move.holders, &Holder::computes);
}

class Planner {
 public:
  Planner(const Setup& setup, const AllHoldings& holdings, const RunHints& folder)
      : present_(setup), holdings_(holdings), folder_(folder), run_(setup) {
    rosters_.push_back(msg::Roster::of(setup));
    replicas_ = replicas_of(setup, holdings);
    quorum_ = find_quorum(replicas_, folder);
    for (const auto& found : holdings) {
      if (!found) continue;
      if (!found->roster.nodes.empty()) rosters_.push_back(found->roster);
      if (&found->replica == quorum_.newest.state) {
        best_ = decode<LogCopy>(found->log);
        roster_of_best_ = found->roster;
      }
      if (found->known && found->roster.generation >= quorum_.generation &&
          (!known_ || found->known->entries > known_->entries))
        known_ = found->known;
      newest_ = std::max({newest_, found->roster.generation, found->replica.generation});
      for (const std::uint32_t undone : found->replica.undone) newest_ = std::max(newest_, undone);
    }
    // Every node begins with an empty log.
    if (best_ && best_->position.end == 0 && known_ && known_->entries > 0) best_.reset();
  }

  Refounding plan(Intent intent, std::uint64_t random) {
    Refounding plan = survey();
    if (quorum_.rivals) {
      plan.needed.clear();
      plan.obstacle = "the run stays as it is: " + plan.doubt;
      return plan;
    }
    if (!best_) return without_a_log(std::move(plan), intent);
    Ledger ledger = replay(*best_, best_->position.end);
    plan.over = replay(*best_, best_->commit).progress().over() && ledger.progress().over() &&
                plan.known_saved <= ledger.progress().saved;
    if (!plan.needed.empty()) return plan;
    check_horizon(ledger, intent, plan);
    if (intent == Intent::kLook) return plan;
    if (intent == Intent::kSpread && !may_spread(plan)) return plan;
    if (intent == Intent::kStop) {
      plan.over = plan.over && plan.lack.empty() && !can_replace_a_given_up_member();
      if (plan.over) return plan;
    }
    require_all_members(ledger, plan);
    if (!plan.doubt.empty() || !plan.lack.empty() || plan.known_saved > ledger.progress().saved)
      require_word_on_the_retired(plan);
    if (!ledger.progress().over()) require_word_on_missed_members(ledger, plan);
    if (!plan.needed.empty()) return plan;

    Change change{intent == Intent::kSpread ? spread_members(run_, seats_, members_)
                                            : choose_members(run_, seats_, members_),
                  follow_states(run_, seats_, ledger.placement(), ledger.progress().saved)};
    if (leaves_it_ended(intent)) {
      std::erase_if(change.place.moves, has_no_computer);
    } else {
      if (intent == Intent::kResume && goes_on_as_it_is(plan, ledger, change)) return plan;
      plan.obstacle = obstacle(plan, ledger, change, intent);
    }
    if (plan.obstacle.empty() && answering(change.members) >= 2) {
      LogCopy log = next_log(*best_, change, intent, ledger);
      log.generation = ((newest_ >> kAttemptBits) + 1) << kAttemptBits | random % (1U << kAttemptBits);
      write_order(std::move(log), ledger, plan);
    }
    return plan;
  }

 private:
  // What a founding would change.
  struct Change {
    std::vector<NodeId> members;
    entry::Place place;
  };

  // The run as the nodes have it now.
  Refounding survey() {
    Refounding plan{.roster = roster_of(quorum_.generation), .doubt = quorum_.doubt};
    seat(plan.roster);
    if (best_) members_ = members_in(plan.roster);
    if (!plan.doubt.empty()) plan.needed.assign(quorum_.needed.begin(), quorum_.needed.end());
    plan.known_saved = known_ ? known_->saved : run_.options.first_tick;
    if (folder_.generation >= quorum_.generation)
      plan.known_saved = std::max(plan.known_saved, folder_.saved);
    plan.end = end_as_it_is();
    return plan;
  }

  Refounding without_a_log(Refounding plan, Intent intent) const {
    if (intent != Intent::kLook) require_word_on_the_retired(plan);
    // Their data folders may be the wrong ones, and a stop must not call that a run of no ticks.
    const bool never_began = intent == Intent::kStop && rosters_.size() > 1;
    if (plan.needed.empty() && intent != Intent::kLook && !never_began)
      plan.obstacle =
          "no node has the input log: either the run ended before it began, or their data is lost";
    return plan;
  }

  bool may_spread(const Refounding& plan) const {
    const auto retired = std::ranges::count_if(members_, [&](NodeId node) { return seats_[node].retired; });
    const bool for_a_drain =
        std::ranges::any_of(members_, [&](NodeId node) { return seats_[node].draining(); });
    return plan.over && plan.lack.empty() && quorum_.shown &&
           std::cmp_equal(quorum_.intact + retired, kMembers) && (retired <= 1 || for_a_drain) &&
           spread_members(run_, seats_, members_) != members_;
  }

  // Otherwise readers would go on waiting for it.
  bool can_replace_a_given_up_member() const {
    return quorum_.absent.empty() && std::ranges::any_of(members_, [&](NodeId node) {
             return is_named(run_.nodes[node]) && !is_written_off(node);
           });
  }

  // They have lost their seats since the run ended, and may not know it. Two of them would pass for a quorum.
  std::vector<NodeId> former_members(const Ledger& ledger) const {
    std::vector<NodeId> former = ledger.progress().former_members;
    if (ledger.progress().over()) std::ranges::copy(ledger.noted_members(), std::back_inserter(former));
    std::erase_if(former, [&](NodeId node) { return consensus::contains(members_, node); });
    return former;
  }

  void require_all_members(const Ledger& ledger, Refounding& plan) const {
    std::set<std::string> absent(quorum_.absent.begin(), quorum_.absent.end());
    for (const NodeId node : former_members(ledger)) {
      if (seats_.at(node).silent()) absent.insert(run_.nodes[node].name);
    }
    if (absent.empty()) return;
    plan.needed.assign(absent.begin(), absent.end());
    plan.doubt =
        fmt::format("that takes all three members of the input log{}, and there is no answer from {}",
                    plan.over ? " that ended the run" : "", fmt::join(absent, ", "));
  }

  // As given up, by the command itself.
  bool is_named(const NodeSpec& node) const {
    const auto spec = std::ranges::find(present_.nodes, node.name, &NodeSpec::name);
    return spec != present_.nodes.end() && spec->retired && !spec->unlisted;
  }

  // The other generations that the folder or a node knows of, if each of their nodes answers or is named.
  // And those that the operator has undone.
  std::vector<std::uint32_t> overruled_by(std::span<const Founding> ancestors) const {
    const auto is_accounted_for = [&](const NodeSpec& node) {
      const auto replica = std::ranges::find(replicas_, node.name, &Replica::node);
      return is_named(node) || (replica != replicas_.end() && !replica->state->silent());
    };
    std::set<std::uint32_t> known;
    for (const msg::Roster& roster : rosters_) {
      if (!std::ranges::all_of(roster.nodes, is_accounted_for)) continue;
      for (const Founding& founding : roster.foundings) known.insert(founding.generation);
    }
    for (const auto& [name, replica] : replicas_)
      known.insert(replica->undone.begin(), replica->undone.end());
    for (const Founding& founding : ancestors) known.erase(founding.generation);
    return {known.begin(), known.end()};
  }

  // For a plan that may give saved ticks up. Nodes are also retired by mistake, as with an old cluster file.
  void require_word_on_the_retired(Refounding& plan) const {
    std::set<std::string> retired;
    for (NodeId node = 0; node < seats_.size(); ++node) {
      if (seats_[node].retired && !is_named(run_.nodes[node])) retired.insert(run_.nodes[node].name);
    }
    // The folder may know of nodes that joined after the newest log that answers.
    for (const NodeSpec& node : present_.nodes) {
      if (node.unlisted) retired.insert(node.name);
    }
    require_word_on(retired, plan);
  }

  // Its log is behind, and it lacks blocks that the newest log says it has synced.
  bool was_set_back(NodeId member, const Ledger& ledger) const {
    const msg::Holdings* found = seats_[member].holdings;
    if (found == nullptr || found->replica.position >= quorum_.newest.state->position) return false;
    const Placement& placement = ledger.placement();
    for (ModuleId module = 0; module < run_.model.part_count(); ++module) {
      const auto furthest = found->furthest.find(module);
      const Tick has = furthest == found->furthest.end() ? run_.options.first_tick : furthest->second;
      // A former holder may have dropped them.
      const bool keeps_it = placement.find(module, member) != nullptr ||
                            consensus::contains(placement.homes(run_.plan, module), member);
      if (keeps_it && has + kBlockTicks <= ledger.digests_for(module, member).compared.tick) return true;
    }
    return false;
  }

  // Of a halted run. An old file may have retired a member that has the only good copy of the last entries.
  // It must be named if the command has not heard of it, or if it is not the only disk that is lost.
  void require_word_on_missed_members(const Ledger& ledger, Refounding& plan) const {
    const bool any_set_back =
        std::ranges::any_of(members_, [&](NodeId node) { return was_set_back(node, ledger); });
    std::set<std::string> missed;
    for (const NodeId node : members_) {
      const NodeSpec& spec = run_.nodes[node];
      const bool unknown = std::ranges::count(present_.nodes, spec.name, &NodeSpec::name) == 0;
      if (!is_written_off(node) && (unknown || (any_set_back && seats_[node].retired && !is_named(spec))))
        missed.insert(spec.name);
    }
    require_word_on(missed, plan);
  }

  static void require_word_on(const std::set<std::string>& retired, Refounding& plan) {
    if (retired.empty() || !plan.needed.empty()) return;
    plan.doubt = fmt::format("the rest of its input log may be on {}, which the cluster file lacks",
                             fmt::join(retired, ", "));
    plan.needed.assign(retired.begin(), retired.end());
  }

  bool answers(NodeId node) const { return seats_[node].holdings != nullptr; }
  std::size_t answering(const std::vector<NodeId>& nodes) const {
    return std::ranges::count_if(nodes, std::bind_front(&Planner::answers, this));
  }

  bool goes_on_as_it_is(const Refounding& plan, const Ledger& ledger, const Change& change) const {
    // A founding that has been begun may have left its number on a disk that then failed.
    if (plan.unchecked || folder_.tried != 0 || !former_members(ledger).empty()) return false;
    // The disks may be from a backup, and the archive then has other chunks for this generation's next ticks.
    if (!run_.options.archive.empty() && folder_.goal > ledger.progress().saved) return false;
    // A member that missed the founding may lack the log, and no leader has been there to give it.
    const bool unled = quorum_.generation != 0 && !quorum_.newest.state->had_a_leader();
    // Nodes learn of added machines and of new zones only by a founding.
    const bool same_nodes =
        std::ranges::equal(plan.roster.nodes, run_.nodes, {}, &NodeSpec::zone, &NodeSpec::zone);
    return !unled && change.place.moves.empty() && same_nodes && crowding_in(plan.roster).empty() &&
           can_elect(replicas_, quorum_, present_.generation);
  }

  // The newest log with the entries that make the change. The ledger takes them too.
  LogCopy next_log(LogCopy log, const Change& change, Intent intent, Ledger& ledger) const {
    // Readers may have had the entries of a founding that died, and this one may die too.
    if (quorum_.newest.state->is_first_seed() && quorum_.readable == log.position.end)
      log.commit = quorum_.readable;
    log.predecessors = members_;
    log.members = change.members;
    // A retired member is on no machine. An ended run needs no leader, so its third seat may be on any.
    for (const bool retired : {true, false}) {
      for (const NodeId node : members_) {
        if (log.members.size() < kMembers && seats_[node].retired == retired &&
            !consensus::contains(log.members, node))
          log.members.push_back(node);
      }
    }
    for (const NodeId member : log.members) {
      if (seats_[member].retired) log.written_off.push_back(run_.nodes[member].name);
    }
    const auto append = [&](const Entry& entry) {
      ledger.apply(entry);
      log.entries.push_back(encode_entry(entry));
    };
    const Progress& progress = ledger.progress();
    if ((intent == Intent::kStop || progress.over()) &&
        !(progress.former_members.empty() &&
          std::ranges::is_permutation(ledger.noted_members(), log.members)))
      append(founding_note(log.members, progress.saved));
    if (!change.place.moves.empty()) append(change.place);
    if (intent == Intent::kStop && !progress.over()) append(entry::Stop{});
    // So the first member's log, which keeps the old commit mark, shows that the founding is not complete.
    if (log.commit == log.first + std::ssize(log.entries)) append({});
    return log;
  }

  entry::Note founding_note(const std::vector<NodeId>& members, Tick saved) const {
    std::vector<std::string> names(members.size());
    std::ranges::transform(members, names.begin(), [&](NodeId node) { return run_.nodes[node].name; });
    return {.saved = saved,
            .text = fmt::format("the input log is set up again on {}", fmt::join(names, ", ")),
            .members = members,
            .founding = true};
  }

  void write_order(LogCopy log, const Ledger& ledger, Refounding& plan) const {
    plan.committed = std::exchange(log.commit, log.first + std::ssize(log.entries));
    std::vector<Founding> foundings = plan.roster.foundings;
    std::erase_if(foundings,
                  [&](const Founding& attempt) { return attempt.generation > quorum_.generation; });
    // Earlier releases listed none, and one that is not listed is no ancestor.
    if (foundings.empty() && quorum_.generation != 0) foundings.push_back({quorum_.generation});
    const bool lossy = may_cut_ && (!quorum_.shown || quorum_.intact < 2 || !plan.lack.empty());
    foundings.push_back({log.generation, log.position.end, ledger.progress().saved, lossy,
                         may_cut_ ? ledger.progress().sealed : std::vector<Tick>(), overruled_by(foundings)});
    const msg::Roster roster{log.generation, run_.nodes, std::move(foundings)};
    const auto is_new = [&](NodeId node) {
      return answers(node) && seats_[node].holdings->roster.nodes.empty();
    };
    if (std::ranges::any_of(log.members, is_new)) {
      Setup setup = without_lists(run_);
      roster.put_into(setup);
      log.setup_file = setup_file(setup);
    }
    plan.order = {roster, encode(log)};
    plan.end = {ledger.progress(), ledger.placement(), log.members, roster};
  }

  // How many the run has, if any have joined it while it was live. Otherwise 0.
  std::size_t nodes_in_log() const {
    if (!best_ || roster_of_best_.nodes.empty()) return 0;
    const auto is_shorter = [&](const msg::Roster& roster) {
      return roster.nodes.size() < roster_of_best_.nodes.size();
    };
    if (std::ranges::none_of(rosters_, is_shorter)) return 0;
    Setup setup = without_lists(run_);
    roster_of_best_.put_into(setup);
    const std::optional<Newcomer> last = replay(setup, *best_, best_->position.end).progress().newcomer;
    return last ? std::min<std::size_t>(last->number + 1, setup.nodes.size()) : 0;
  }

  const msg::Roster& roster_of(std::uint32_t generation) const {
    const std::size_t least = nodes_in_log();
    // A later one begins with the nodes of the one that it was founded from. One of the same
    // generation may be from before nodes joined which the log names.
    return *std::ranges::max_element(rosters_, {}, [&](const msg::Roster& roster) {
      return std::tuple(roster.nodes.size() >= least, roster.generation == generation, roster.generation,
                        roster.nodes.size());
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
    const std::vector<bool> left_out = bystanders(present_, holdings_);
    for (NodeId node = 0; node < present_.nodes.size(); ++node) {
      NodeSpec spec = present_.nodes[node];
      const Seat seat{spec.retired, holdings_[node] ? &*holdings_[node] : nullptr};
      if (numbers.contains(spec.name)) {
        seats_[numbers[spec.name]] = seat;
        // The nodes of a local run count as machines, though they have one address.
        run_.nodes[numbers[spec.name]].machine = spec.machine;
      } else if (seat.holdings != nullptr && !left_out[node]) {
        spec.threads = std::clamp(spec.threads != 0 ? spec.threads : seat.holdings->threads, 1U, kMaxThreads);
        run_.nodes.push_back(std::move(spec));
        seats_.push_back(seat);
      }
    }
  }

  // Names two nodes on one machine that are members, or that the roster counts as two machines.
  std::string crowding_in(const msg::Roster& roster) const {
    const auto is_member = [&](NodeId node) { return consensus::contains(members_, node); };
    std::map<std::uint32_t, std::vector<NodeId>> nodes_on;
    for (NodeId node = 0; node < roster.nodes.size(); ++node) {
      if (seats_[node].retired) continue;
      std::vector<NodeId>& neighbours = nodes_on[run_.nodes[node].machine];
      for (const NodeId other : neighbours) {
        if (roster.nodes[other].machine != roster.nodes[node].machine ||
            (is_member(other) && is_member(node))) {
          return fmt::format("nodes {} and {} are now on one machine", roster.nodes[other].name,
                             roster.nodes[node].name);
        }
      }
      neighbours.push_back(node);
    }
    return {};
  }

  Ledger replay(const LogCopy& log, LogIndex end) const { return replay(run_, log, end); }
  static Ledger replay(const Setup& setup, const LogCopy& log, LogIndex end) {
    MYELIN_WELL_FORMED(end <= log.first + std::ssize(log.entries));
    Ledger ledger(setup);
    if (log.first > 0) ledger.restore(log.snapshot);
    for (LogIndex index = log.first; index < end; ++index)
      ledger.apply(decode_entry(log.entries[index - log.first]));
    return ledger;
  }

  std::vector<NodeId> members_in(const msg::Roster& roster) const {
    std::vector<NodeId> members;
    for (const std::string& name : quorum_.members)
      members.push_back(std::ranges::find(roster.nodes, name, &NodeSpec::name) - roster.nodes.begin());
    check_members(members, roster.nodes.size());
    return members;
  }

  bool is_written_off(NodeId member) const {
    return std::ranges::count(quorum_.newest.state->written_off, run_.nodes[member].name) > 0;
  }

  // Logs can be lost unseen, so every node must show that it has nothing from entries that this one lacks.
  void check_horizon(const Ledger& ledger, Intent intent, Refounding& plan) {
    const Progress& progress = ledger.progress();
    // The files with a damaged module's later ticks may be all that has earlier ones.
    may_cut_ = intent == Intent::kResumeWithWhatIsLeft || !has_damaged_module(ledger);
    if (!may_cut_ || progress.sealed.empty()) return;
    const Horizon horizon(run_.model, Feeds(run_.model, Wiring(run_.model)), progress.sealed);
    for (NodeId node = 0; node < seats_.size(); ++node) {
      const msg::Holdings* found = seats_[node].holdings;
      plan.unchecked |= found == nullptr;
      // One that missed a founding is judged by that.
      if (found == nullptr || found->roster.generation < quorum_.generation) continue;
      for (const auto& [module, end] : found->furthest) {
        if (took_in_lost_samples_ || module >= run_.model.part_count() || !horizon.passed(module, end))
          continue;
        plan.lack = horizon.lack(module, end, run_.nodes[node].name);
        took_in_lost_samples_ = horizon.passed_directly(module, end);
      }
    }
    const bool goes_on = folder_.goal >= progress.saved + (progress.phase == Phase::kFinished ? 1 : 0);
    plan.unchecked = goes_on && (plan.unchecked || !plan.lack.empty());
  }

  // Why the run cannot be resumed. Only a stop, or the operator's word, gives up what lost disks may have
  // had.
  std::string obstacle(const Refounding& plan, const Ledger& ledger, const Change& change,
                       Intent intent) const {
    if (const std::string crowding = crowding_in(plan.roster);
        change.members.size() < kMembers && !crowding.empty())
      return crowding + ", which leaves fewer than three machines that answer";
    const Tick saved = ledger.progress().saved;
    if (plan.known_saved > saved) {
      return fmt::format("the input log of ticks {} to {} is lost; `myelin stop` ends the run before them",
                         saved, plan.known_saved - 1);
    }
    if (!plan.doubt.empty() && intent == Intent::kResume && !plan.over) {
      return "the input log needs two of its three members to have it on disk, and their data is lost; "
             "`myelin stop` ends the run with what is left";
    }
    // Past a run's end, the spikes of a lost extension are given up without a `stop`.
    const bool finished = ledger.progress().phase == Phase::kFinished;
    if (!plan.lack.empty() && intent == Intent::kResume && (took_in_lost_samples_ || !finished))
      return plan.lack + "; `myelin stop` gives up what followed from them";
    if (const auto move = std::ranges::find_if(change.place.moves, has_no_computer);
        move != change.place.moves.end())
      return "no node that answers has the memory for module " + run_.model.part_name(move->module);
    return answering(change.members) < 2 ? "the input log needs two machines that answer" : "";
  }

  // No node shows some module's saved state, but its holders have files of it, and none is silent.
  bool has_damaged_module(const Ledger& ledger) const {
    const Tick saved = ledger.progress().saved;
    for (ModuleId module = 0; module < run_.model.part_count() && saved > run_.options.first_tick; ++module) {
      const auto& holders = ledger.placement().holders[module];
      const auto has_files = [&](NodeId node) {
        return answers(node) && seats_[node].holdings->furthest.contains(module);
      };
      if (std::ranges::none_of(seats_, [&](const Seat& seat) { return seat.has_state(module, saved); }) &&
          std::ranges::none_of(holders, [&](const Holder& holder) { return seats_[holder.node].silent(); }) &&
          std::ranges::any_of(holders, has_files, &Holder::node))
        return true;
    }
    return false;
  }

  msg::Dismiss end_as_it_is() const {
    msg::Dismiss end{known_.value_or(initial_progress(run_)), initial_placement(run_), run_.plan.members};
    if (best_) {
      const Ledger ledger = replay(*best_, best_->commit);
      end = {ledger.progress(), ledger.placement(), members_};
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
  const RunHints& folder_;
  Setup run_;
  std::vector<Seat> seats_;  // by node of `run_`
  std::vector<msg::Roster> rosters_;
  std::vector<Replica> replicas_;
  Quorum quorum_;
  std::optional<LogCopy> best_;
  msg::Roster roster_of_best_;   // from the same disk
  std::vector<NodeId> members_;  // of that log
  bool may_cut_ = false;         // nodes may be told to set ticks past the saved mark aside
  bool took_in_lost_samples_ = false;
  std::optional<Progress> known_;
  std::uint32_t newest_ = std::max(present_.generation, folder_.tried);
};

}  // namespace

bool can_elect(std::span<const Replica> nodes, const Quorum& quorum, std::uint32_t generation) {
  std::size_t answering = 0;
  std::size_t with_log = 0;
  for (const auto& [name, replica] : nodes) {
    generation = std::max({generation, replica->generation, replica->founded});
    // A backup may still have such a generation, which would outrank the run until a founding overrules it.
    for (const std::uint32_t undone : replica->undone) generation = std::max(generation, undone);
    if (replica->silent() || std::ranges::count(quorum.members, name) == 0) continue;
    ++answering;
    with_log += replica->has_log() && replica->generation == quorum.generation ? 1 : 0;
  }
  // The leader would reopen the run without waiting for a member that is written off.
  return quorum.shown && quorum.newest.state->written_off.empty() && generation == quorum.generation &&
         answering == kMembers && with_log >= 2;
}

NodeId source_of_log(const Setup& setup, const AllHoldings& holdings, const RunHints& folder) {
  const std::vector<Replica> replicas = replicas_of(setup, holdings);
  const ReplicaState* newest = find_quorum(replicas, folder).newest.state;
  for (NodeId node = 0; node < holdings.size(); ++node) {
    if (holdings[node] && &holdings[node]->replica == newest) return node;
  }
  return kNoNode;
}

std::vector<bool> bystanders(const Setup& setup, const AllHoldings& holdings) {
  std::vector<bool> left_out(holdings.size());
  std::vector<NodeId> taking_part;
  std::vector<NodeId> idle;
  for (NodeId node = 0; node < holdings.size(); ++node) {
    if (!holdings[node]) continue;
    const bool is_taken = setup.nodes[node].taken || holdings[node]->draining;
    left_out[node] = node >= setup.own_nodes() && (is_taken || holdings[node]->roster.nodes.empty());
    if (!left_out[node] && !holdings[node]->draining) taking_part.push_back(node);
    if (left_out[node] && !is_taken) idle.push_back(node);
  }
  const FailureDomains domains(setup.nodes);
  // The heir to a draining node's seat must be from its zone, or another that has none.
  const bool any_drains = std::ranges::any_of(std::span(holdings).first(setup.own_nodes()),
                                              [](const auto& found) { return found && found->draining; });
  const auto adds_a_zone = [&](NodeId node) {
    return any_drains && !setup.nodes[node].zone.empty() && domains.lost_with(node, taking_part) == 0;
  };
  while (!idle.empty() && (setup.allotment.nodes == 0 || taking_part.size() < setup.allotment.nodes ||
                           std::ranges::any_of(idle, adds_a_zone))) {
    const NodeId best =
        std::ranges::min(idle, {}, [&](NodeId node) { return domains.lost_with(node, taking_part); });
    std::erase(idle, best);
    taking_part.push_back(best);
    left_out[best] = false;
  }
  return left_out;
}

std::vector<NodeSpec> overlooked_nodes(const Setup& setup, const AllHoldings& holdings) {
  std::set<std::string> left_out;
  for (const auto& found : holdings) {
    if (!found) continue;
    for (const NodeSpec& node : found->roster.nodes) left_out.insert(node.name);
  }
  for (const NodeSpec& node : setup.nodes)
    node.unlisted ? void(left_out.insert(node.name)) : void(left_out.erase(node.name));
  std::vector<NodeSpec> overlooked;
  const auto is_left_out = [&](const NodeSpec& node) { return left_out.erase(node.name) > 0; };
  for (const auto& found : holdings) {
    if (!found) continue;
    std::ranges::copy_if(found->cluster, std::back_inserter(overlooked), is_left_out);
    for (const NodeSpec& member : found->missed) {
      const auto releases_it = [&](const std::optional<msg::Holdings>& other) {
        return other && does_without(other->replica, found->replica, member.name);
      };
      if (std::ranges::none_of(holdings, releases_it) && is_left_out(member)) overlooked.push_back(member);
    }
  }
  return overlooked;
}

Refounding plan_refounding(const Setup& setup, const AllHoldings& holdings, const RunHints& folder,
                           Intent intent, std::uint64_t random) {
  return Planner(setup, holdings, folder).plan(intent, random);
}

}  // namespace myelin
