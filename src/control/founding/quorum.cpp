#include "control/founding/quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/members.h"
#include "control/founding/rivals.h"

namespace myelin {
namespace {

constexpr int kMajority = 2;

// The logs of one generation.
struct Generation {
  Replica newest;
  const ReplicaState* latest_epoch = nullptr;
  int seeded = 0;

  void add(const Replica& node) {
    const ReplicaState& log = *node.state;
    // A later seed has the same entries as the first, and knows that they are committed.
    const auto rank = [](const ReplicaState& one) { return std::pair(one.position, !one.is_first_seed()); };
    if (newest.state == nullptr || rank(log) > rank(*newest.state)) newest = node;
    if (latest_epoch == nullptr || log.epoch > latest_epoch->epoch) latest_epoch = &log;
    seeded += log.lost_log() ? 0 : 1;
  }
  // Otherwise its founding may have died halfway, and the one before it may have gone on.
  bool established() const { return seeded >= kMajority || newest.state->had_a_leader(); }
  bool overtaken_by(const Generation& older) const {
    if (established()) {
      return has_rival_history(*older.newest.state, newest.state->foundings) &&
             !has_rival_history(*newest.state, older.newest.state->foundings);
    }
    // Attempts that did not know of each other are numbered by chance.
    if (!older.newest.state->had_a_leader()) {
      return older.origin() > origin() ||
             (older.origin() == origin() && older.established() && newest.state->is_first_seed());
    }
    // Whatever the older one has committed since, it did under a later ballot. Earlier releases did not note
    // it.
    return std::get<1>(origin()) > 0 ? older.newest.state->position > origin() : reach() < older.reach();
  }
  // All of the ballot that it was founded from.
  ReplicaState::Position origin() const { return ReplicaState::end_of_ballot(newest.state->epoch_start); }
  std::pair<Tick, Tick> reach() const { return {newest.state->saved_at_end, newest.state->sealed_at_end}; }
};

std::string listed(const std::vector<std::string_view>& names) {
  constexpr std::size_t kMost = 5;
  return fmt::format("{}{}", fmt::join(std::span(names).first(std::min(names.size(), kMost)), ", "),
                     names.size() > kMost ? " and others" : "");
}

class QuorumCheck {
 public:
  QuorumCheck(std::span<const Replica> nodes, const RunHints& folder) : nodes_(nodes), folder_(folder) {
    choose_generation();
    for (const auto& [name, log] : nodes) {
      if (log->silent()) {
        silent_.push_back(name);
        if (std::ranges::count(electorate_, name) > 0) result_.absent.push_back(name);
      } else {
        note_marks(*log);
      }
    }
  }

  Quorum result() && {
    result_.needed = result_.absent.empty() ? silent_ : result_.absent;
    result_.intact = count_members(&ReplicaState::intact);
    result_.readable = readable();
    result_.lone_entries = has_lone_entries();
    const std::string rivalry = rival_histories();
    result_.rivals = !rivalry.empty();
    result_.doubt = result_.rivals ? rivalry : doubt();
    result_.shown = result_.doubt.empty() && has_quorum();
    return std::move(result_);
  }

 private:
  void choose_generation() {
    std::map<std::uint32_t, Generation> generations;
    for (const Replica& node : nodes_) {
      if (node.state->has_log()) generations[node.state->generation].add(node);
      if (!node.state->silent()) result_.generation = std::max(result_.generation, node.state->generation);
    }
    for (const auto& [number, logs] : generations) {
      if (!logs_ || !logs.overtaken_by(*logs_)) {
        logs_ = logs;
        result_.generation = number;
        electorate_.clear();
        if (!logs.established()) enrol(logs.newest.state->predecessors);
      }
      if (number != folder_.tried || !folder_.tried_one_seed || logs.established())
        enrol(logs.latest_epoch->members);
    }
    if (!logs_) return;
    result_.newest = logs_->newest;
    result_.epoch = logs_->latest_epoch->epoch;
    result_.members = logs_->latest_epoch->members;
  }

  void enrol(std::span<const std::string> members) {
    electorate_.insert(electorate_.end(), members.begin(), members.end());
  }

  void note_marks(const ReplicaState& log) {
    if ((!log.has_log() || log.generation != log.founded) && log.founded != folder_.tried)
      unseen_generation_ = std::max(unseen_generation_, log.founded);
    if (log.generation == result_.generation &&
        std::pair(log.entries, log.over) > std::pair(result_.entries, over_))
      std::tie(result_.entries, result_.saved, over_) = std::tie(log.entries, log.saved, log.over);
  }

  const ReplicaState& newest() const { return *result_.newest.state; }

  // Null if it has been given up.
  const ReplicaState* find(std::string_view name) const {
    const auto found = std::ranges::find(nodes_, name, &Replica::node);
    return found == nodes_.end() ? nullptr : found->state;
  }

  int count_members(const auto& test) const {
    return std::ranges::count_if(result_.members, [&](const std::string& name) {
      const ReplicaState* log = find(name);
      return log != nullptr && std::invoke(test, *log);
    });
  }

  int lost_disks() const {
    // Until its first leader, a generation has only what each seed has. A member may never have got one.
    const bool only_seeded = result_.generation != 0 && !newest().had_a_leader();
    return std::ranges::count_if(result_.members, [&](const std::string& name) {
      // It has cast no vote in this epoch, so both others have every commit.
      if (std::ranges::count(newest().written_off, name) > 0) return false;
      const ReplicaState* log = find(name);
      return log == nullptr || (log->lost_log() && !only_seeded);
    });
  }

  // Whether the newest log has everything that was ever committed.
  bool has_quorum() const {
    if (!logs_ || newest().end() < result_.entries || newest().position < logs_->latest_epoch->epoch_start)
      return false;
    // A voter has been admitted since it last started, so it has forgotten nothing.
    return count_members(&ReplicaState::voting) >= kMajority ||
           (result_.absent.empty() && lost_disks() <= 1) || (logs_->established() && has_quorum_for_an_end());
  }

  // All three members sync a reopening, so any two show it, even if one of their disks is old.
  bool has_quorum_for_an_end() const {
    if (!over_ || !newest().over_at_end) return false;
    if (result_.intact >= kMajority) return true;
    // The repair replaces the log of a member that is given up. Only a founding reopens such a run, and that
    // marks every node that answers.
    const auto has_the_end = [&](const Replica& node) {
      return node.state->intact() && node.state->epoch == result_.epoch && node.state->over_at_end;
    };
    const auto given_up = [&](const std::string& name) { return find(name) == nullptr; };
    return silent_.size() <= 1 && std::ranges::any_of(result_.members, given_up) &&
           std::ranges::count_if(nodes_, has_the_end) >= kMajority;
  }

  // With nobody left to ask, an end stands if the folder or a second disk bears it out.
  bool end_is_undisputed() const {
    const auto knows_the_run = [](const Replica& node) { return node.state->entries > 0; };
    return silent_.empty() && over_ &&
           (result_.saved >= folder_.ordered_end || std::ranges::count_if(nodes_, knows_the_run) >= 2);
  }

  // Readers may then have had the founding's entries. They stay, since no older log can vote any more.
  bool may_have_lost_second_seed() const {
    const auto unmarked = [&](const Replica& node) {
      return node.state->has_log() && node.state->founded < result_.generation;
    };
    const auto lost = [&](const std::string& name) {
      const ReplicaState* log = find(name);
      // One that the founding gave up got no seed, whether or not this reader's cluster file still lists it.
      return (log == nullptr || log->lost_log()) && std::ranges::count(newest().predecessors, name) > 0 &&
             std::ranges::count(newest().written_off, name) == 0;
    };
    return result_.absent.empty() && std::ranges::none_of(nodes_, unmarked) &&
           std::ranges::any_of(result_.members, lost);
  }

  // Of the newest log's entries, under its ballot.
  std::int64_t on_two_disks() const {
    std::int64_t entries = -1;
    for (const auto& [name, log] : nodes_) {
      if (log != &newest() && log->has_log() && log->ballot() == newest().ballot())
        entries = std::max(entries, log->end());
    }
    return entries;
  }

  // Of what a first seed has inherited: in a log of the ballot that it was founded from, or in another seed.
  std::int64_t inherited_on_two_disks() const {
    std::int64_t entries = result_.entries;
    for (const auto& [name, log] : nodes_) {
      if (log == &newest() || !log->has_log()) continue;
      if (ReplicaState::end_of_ballot(log->had_a_leader() ? log->position : log->epoch_start) ==
          logs_->origin())
        entries = std::max(entries, log->readable);
    }
    return entries;
  }

  bool has_lone_entries() const {
    if (!logs_ || over_) return false;
    if (newest().had_a_leader()) {
      return std::cmp_equal(result_.intact, kMembers) &&
             newest().end() > std::max(result_.entries, on_two_disks());
    }
    const auto has_lost_nothing = [&](const std::string& name) {
      const ReplicaState* log = find(name);
      return log != nullptr && log->intact() && !log->spoiled;
    };
    return newest().is_first_seed() && !logs_->established() &&
           std::ranges::all_of(newest().predecessors, has_lost_nothing) &&
           newest().readable > inherited_on_two_disks();
  }

  // A ballot that only its leader has synced has committed nothing, but an earlier one may have.
  std::int64_t committed_at_most() const {
    if (on_two_disks() >= 0 || !newest().had_a_leader()) return on_two_disks();
    std::int64_t entries = -1;
    for (const auto& [name, log] : nodes_) {
      if (log != &newest() && log->has_log() && log->epoch == newest().epoch)
        entries = std::max(entries, log->end());
    }
    return entries;
  }

  // Members store a commit mark after they have acted on it.
  std::int64_t readable() const {
    if (!logs_) return result_.entries;
    if (newest().is_first_seed() && (logs_->established() || may_have_lost_second_seed()))
      return std::max(result_.entries, newest().end());
    if (newest().is_first_seed() && has_lone_entries()) return inherited_on_two_disks();
    // An entry that only one of three members has was not committed, unless another has lost it.
    const bool none_lost = std::cmp_equal(result_.intact, kMembers) &&
                           count_members(&ReplicaState::spoiled) == 0 &&
                           committed_at_most() >= result_.entries;
    // Only notes follow a run's end. A member that is away may return, and replace one that a single disk
    // has.
    const bool may_be_replaced = over_ && newest().over_at_end && !result_.absent.empty();
    std::int64_t limit = none_lost ? committed_at_most() : INT64_MAX;
    if (may_be_replaced) limit = on_two_disks();
    return std::max(result_.entries, std::min(newest().readable, limit));
  }

  // All three members sync a reopening. If two missed it, both disks are old, or the third is from a copy.
  bool outvotes_the_newest(const ReplicaState& log) const {
    const auto has_missed_it = [&](const ReplicaState& member) {
      return member.intact() && member.epoch == newest().epoch && member.clock == log.clock &&
             may_have_parted(member, newest());
    };
    return !newest().voting && has_missed_it(log) && count_members(has_missed_it) >= kMajority;
  }

  // Null if there is none.
  const ReplicaState* stray_member() const {
    std::vector<const ReplicaState*> logs;
    std::vector<ClockHistory> histories;
    for (const std::string& name : result_.members) {
      const ReplicaState* log = find(name);
      if (log == nullptr || !log->intact() || log->generation != result_.generation) return nullptr;
      logs.push_back(log);
      histories.push_back(log->clocks);
    }
    const std::optional<std::size_t> stray = find_stray(histories);
    return stray ? logs[*stray] : nullptr;
  }

  bool contradicts_the_newest(const ReplicaState& log) const {
    // A later ballot has all that an earlier one committed, unless it is from a copy of the cluster.
    if (log.generation == result_.generation) {
      return have_parted(log, newest()) || outvotes_the_newest(log) ||
             (log.has_log() && log.commit > newest().end() && log.saved > newest().saved_at_end);
    }
    // One that is only later than every log that answers has a doubt of its own.
    if (result_.generation == 0 ||
        std::ranges::count(log.foundings, result_.generation, &Founding::generation) > 0)
      return false;
    if (has_rival_history(log, newest().foundings) || has_undone(log, newest().foundings)) return true;
    // A founding that gave nothing up has marked two members of the log that it went on from.
    const Founding kept = inherited(newest().foundings, log.generation, result_.generation);
    const auto went_on_unmarked = [&](const std::string& name) {
      const ReplicaState* member = find(name);
      return member != nullptr && member->intact() && member->founded == log.generation &&
             member->saved > kept.saved;
    };
    return !kept.lossy && log.saved > kept.saved &&
           std::ranges::count_if(log.members, went_on_unmarked) >= kMajority;
  }

  std::string rival_histories() const {
    if (!logs_) return {};
    std::vector<std::string_view> rivals;
    const ReplicaState* stray = stray_member();
    for (const auto& [name, log] : nodes_) {
      const bool across = stray != nullptr && (log == stray) != (&newest() == stray) &&
                          std::ranges::count(result_.members, name) > 0;
      if (across || contradicts_the_newest(*log)) rivals.push_back(name);
    }
    if (rivals.empty()) return {};
    return fmt::format(
        "it has two histories, one on {} and one on {}, and both are kept. To choose, move the "
        "run's folder out of the data folders of the nodes that have the other",
        result_.newest.node, listed(rivals));
  }

  std::string doubt() const {
    const std::string silence =
        silent_.empty() ? "" : ", and there is no answer from " + listed(result_.needed);
    const Tick reach = std::max(result_.saved, logs_ ? newest().saved_at_end : 0);
    if (folder_.generation >= result_.generation && folder_.saved > reach)
      return fmt::format("the run was seen to have saved up to tick {}{}", folder_.saved, silence);
    if (!silent_.empty() && std::max(folder_.generation, unseen_generation_) > result_.generation)
      return "a later command has rebuilt the input log" + silence;
    if (has_quorum() || end_is_undisputed()) return {};
    if (silent_.empty()) return "fewer than two members of the input log still have it";
    std::string doubt =
        fmt::format("that takes {} members of the input log{}", over_ ? "two" : "all three", silence);
    for (const std::string& name : result_.members) {
      if (const ReplicaState* log = find(name); log != nullptr && log->lost_log())
        doubt += fmt::format("; {} has {}", name,
                             log->has_log() ? "only a damaged or unchecked copy of it" : "lost its copy");
    }
    return doubt;
  }

  std::span<const Replica> nodes_;
  const RunHints& folder_;
  Quorum result_;
  std::optional<Generation> logs_;
  // The members, and those of the other side of any founding that may have died halfway.
  std::vector<std::string_view> electorate_;
  std::vector<std::string_view> silent_;
  std::uint32_t unseen_generation_ = 0;  // the latest of which a node has the number, but not the log
  bool over_ = false;
};

}  // namespace

Quorum find_quorum(std::span<const Replica> nodes, const RunHints& folder) {
  return QuorumCheck(nodes, folder).result();
}

std::string how_to_give_up(std::string_view command, std::span<const std::string> needed) {
  return fmt::format("bring {} back and try again. {}", needed.size() > 1 ? "them" : "it",
                     only_if_gone(command, needed));
}

std::string only_if_gone(std::string_view command, std::span<const std::string> needed) {
  const std::string line = fmt::format("`{}{}--without {}`", command, command.empty() ? "" : " ",
                                       fmt::join(needed, " --without "));
  if (needed.size() > 1) {
    return "Only if they are gone for good, give up what only they have with " + line +
           ". A run may lose only one disk, and each counts as one until it has caught up";
  }
  return "Only if it is gone for good, give up what only it has with " + line +
         ". It then counts as the one disk that the run may lose, until it has caught up";
}

}  // namespace myelin
