#include "control/quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>

namespace myelin {
namespace {

using Log = Witness::Log;
using Names = std::span<const std::string>;

// The logs of one generation.
struct Generation {
  Testimony newest;
  const Witness* latest_epoch = nullptr;
  int seeded = 0;

  void add(const Testimony& node) {
    const Witness& log = *node.witness;
    if (newest.witness == nullptr || log.position > newest.witness->position) newest = node;
    if (latest_epoch == nullptr || log.epoch > latest_epoch->epoch) latest_epoch = &log;
    seeded += log.lost_log() ? 0 : 1;
  }
  // Otherwise its founding may have died halfway, and the one before it may have gone on.
  bool established() const { return seeded >= 2 || newest.witness->had_a_leader(); }
  bool overtaken_by(const Generation& older) const {
    if (established()) return false;
    // Attempts that did not know of each other are numbered by chance.
    if (!older.newest.witness->had_a_leader()) {
      return older.origin() > origin() ||
             (older.origin() == origin() && older.established() && newest.witness->is_first_seed());
    }
    // Whatever the older one has committed since, it did under a later ballot. Earlier releases did not note
    // it.
    return std::get<1>(origin()) > 0 ? older.newest.witness->position > origin() : reach() < older.reach();
  }
  // All of the ballot that it was founded from.
  Witness::Position origin() const {
    Witness::Position ballot = newest.witness->epoch_start;
    std::get<4>(ballot) = INT64_MAX;
    return ballot;
  }
  std::pair<Tick, Tick> reach() const {
    return {newest.witness->saved_at_end, newest.witness->sealed_at_end};
  }
};

std::string listed(const std::vector<std::string_view>& names) {
  constexpr std::size_t kMost = 5;
  return fmt::format("{}{}", fmt::join(std::span(names).first(std::min(names.size(), kMost)), ", "),
                     names.size() > kMost ? " and others" : "");
}

class Scales {
 public:
  Scales(std::span<const Testimony> nodes, const Recollection& folder) : nodes_(nodes), folder_(folder) {
    choose_generation();
    for (const auto& [name, witness] : nodes) {
      if (witness->silent()) {
        silent_.push_back(name);
        continue;
      }
      // A log that has been overtaken hides nothing, but the number of one that nobody shows may.
      if ((!witness->has_log() || witness->generation != witness->founded) &&
          folder.begun != witness->founded)
        rumoured_ = std::max(rumoured_, witness->founded);
      if (witness->generation != finding_.generation) continue;
      if (std::pair(witness->entries, witness->over) > std::pair(finding_.entries, over_))
        std::tie(finding_.entries, finding_.saved, over_) =
            std::tie(witness->entries, witness->saved, witness->over);
      if (witness->epoch != finding_.epoch) continue;
      distrusted_.insert(witness->written_off.begin(), witness->written_off.end());
      if (std::ranges::count(finding_.members, name) == 0)
        written_off_.insert(witness->written_off.begin(), witness->written_off.end());
    }
    std::erase_if(written_off_, [&](const std::string& name) { return may_be_reinstated(name); });
    std::ranges::copy_if(silent_, std::back_inserter(finding_.needed), [&](std::string_view name) {
      return std::ranges::count(finding_.members, name) > 0;
    });
    if (finding_.needed.empty()) finding_.needed = silent_;
  }

  Finding finding() && {
    finding_.doubt = doubt();
    finding_.shown = finding_.doubt.empty() && members_show_all();
    const std::size_t own = having(Log::kOwn, finding_.members).size();
    finding_.whole = finding_.shown && (own >= 2 || own + having(Log::kTorn, finding_.members).size() == 3);
    if (finding_.doubt.empty()) finding_.voters = voters();
    finding_.relisted =
        std::ranges::any_of(distrusted_, [&](const std::string& name) { return find(name) != nullptr; });
    return std::move(finding_);
  }

 private:
  void choose_generation() {
    std::map<std::uint32_t, Generation> generations;
    for (const Testimony& node : nodes_) {
      if (node.witness->has_log()) generations[node.witness->generation].add(node);
      if (!node.witness->silent())
        finding_.generation = std::max(finding_.generation, node.witness->generation);
    }
    for (const auto& [number, logs] : generations) {
      if (logs_ && logs.overtaken_by(*logs_)) {
        rivals_.emplace_back(logs.newest.witness->members);
        continue;
      }
      rivals_.clear();
      logs_ = logs;
      finding_.generation = number;
    }
    if (!logs_) return;
    finding_.newest = logs_->newest;
    finding_.epoch = logs_->latest_epoch->epoch;
    finding_.members = logs_->latest_epoch->members;
  }

  // Null if it is retired.
  const Witness* find(std::string_view name) const {
    const auto found = std::ranges::find(nodes_, name, &Testimony::node);
    return found == nodes_.end() ? nullptr : found->witness;
  }

  std::vector<std::string_view> having(Log kind, Names members) const {
    std::vector<std::string_view> names;
    for (const std::string& name : members) {
      if (const Witness* witness = find(name); witness != nullptr && witness->log == kind)
        names.emplace_back(name);
    }
    return names;
  }

  // An outsider may have missed that. The members have not.
  bool may_be_reinstated(const std::string& name) const {
    return std::ranges::any_of(having(Log::kOwn, finding_.members), [&](std::string_view member) {
      const Witness& log = *find(member);
      return !distrusted_.contains(std::string(member)) &&
             (log.successors == log.members || std::ranges::count(log.written_off, name) == 0);
    });
  }

  std::vector<std::string_view> voters() const {
    if (auto own = having(Log::kOwn, finding_.members); own.size() >= 2) return own;
    // Two copies would elect a leader without asking the third.
    const auto copies = having(Log::kRestored, finding_.members);
    const auto has_all = [&](std::string_view name) {
      return find(name)->position >= finding_.newest.witness->position;
    };
    return copies.size() >= 2 && std::ranges::any_of(copies, has_all) ? copies : decltype(copies)();
  }

  // Whether nothing can have been committed by two of these that the nodes which answer do not show.
  bool all_is_shown_of(Names members) const {
    const auto lost = [&](const std::string& name) {
      return find(name) == nullptr || find(name)->lost_log();
    };
    if (having(Log::kSilent, members).empty() && std::ranges::count_if(members, lost) <= 1) return true;
    // One that was written off has missed any founding since, also if it is listed again.
    int sure = 0;
    int written_off = 0;
    for (const std::string& name : members) {
      const bool own = find(name) != nullptr && find(name)->log == Log::kOwn;
      sure += own && !distrusted_.contains(name);
      written_off +=
          distrusted_.contains(name) && (own || (find(name) == nullptr && written_off_.contains(name)));
    }
    const auto disks =
        std::ranges::count(nodes_, Log::kOwn, [](const Testimony& node) { return node.witness->log; });
    return sure >= 2 || (sure + written_off >= 2 && disks >= 2 && silent_.size() <= 1);
  }

  bool members_show_all() const {
    if (!logs_) return false;
    const Witness& log = *logs_->newest.witness;
    return log.end() >= finding_.entries && log.position >= logs_->latest_epoch->epoch_start &&
           all_is_shown_of(finding_.members) && all_is_shown_of(log.successors) &&
           std::ranges::all_of(rivals_, std::bind_front(&Scales::all_is_shown_of, this)) &&
           (logs_->established() || (!may_have_been_passed_by(log) && all_is_shown_of(log.predecessors)));
  }

  // By a founding that did not know of it. A later seed is stored only once the nodes have the number.
  bool may_have_been_passed_by(const Witness& seed) const {
    if (silent_.empty() || !seed.is_first_seed() || folder_.begun == seed.generation) return false;
    // That one has given its number to two members of the last log that had a leader. If those are the
    // seed's predecessors, of which two must answer, it shows.
    const auto was_its_source = [&](const Testimony& node) {
      const Witness& log = *node.witness;
      return log.had_a_leader() && std::get<1>(seed.epoch_start) > 0 &&
             log.epoch == std::get<0>(seed.epoch_start) && log.members == seed.predecessors;
    };
    const auto may_hide_one = [&](const Testimony& node) {
      const Witness& log = *node.witness;
      return log.lost_log() || (log.founded != log.generation && log.founded != seed.generation);
    };
    return silent_.size() > 1 || std::ranges::none_of(nodes_, was_its_source) ||
           std::ranges::any_of(nodes_, may_hide_one);
  }

  // With nobody left to ask, an end stands if the folder or a second disk bears it out.
  bool has_ended() const {
    const auto knows_the_run = [](const Testimony& node) { return node.witness->entries > 0; };
    return silent_.empty() && over_ &&
           (finding_.saved >= folder_.ordered_end || std::ranges::count_if(nodes_, knows_the_run) >= 2);
  }

  std::string doubt() const {
    const std::string silence =
        silent_.empty() ? "" : ", and there is no word of it from " + listed(finding_.needed);
    const Tick reach = std::max(finding_.saved, logs_ ? logs_->reach().first : 0);
    if (folder_.generation >= finding_.generation && folder_.saved > reach)
      return fmt::format("the run's command saw {} as the saved mark{}", folder_.saved, silence);
    if (!silent_.empty() && std::max(folder_.generation, rumoured_) > finding_.generation)
      return "the input log has been founded anew" + silence;
    if (members_show_all() || has_ended()) return {};
    if (silent_.empty()) return "fewer than two members of the input log still have it";
    std::string doubt = "that takes two members of the input log" + silence;
    for (const auto& [kind, flaw] : {std::pair(Log::kNone, "has none"),
                                     {Log::kPartial, "has a damaged one, or a copy"},
                                     {Log::kTorn, "may have lost its end"},
                                     {Log::kRestored, "may have an old copy"}}) {
      for (const std::string_view name : having(kind, finding_.members))
        doubt += fmt::format("; {} {}", name, flaw);
    }
    return doubt;
  }

  std::span<const Testimony> nodes_;
  const Recollection& folder_;
  Finding finding_;
  std::optional<Generation> logs_;
  std::vector<Names> rivals_;  // the members of later foundings that seem to have died halfway
  std::vector<std::string_view> silent_;
  std::set<std::string> distrusted_;   // some log has written them off
  std::set<std::string> written_off_;  // one that is no member's has, so every member that is left knows
  std::uint32_t rumoured_ = 0;         // the latest generation in any node's setup
  bool over_ = false;
};

}  // namespace

Finding weigh(std::span<const Testimony> nodes, const Recollection& folder) {
  return Scales(nodes, folder).finding();
}

}  // namespace myelin
