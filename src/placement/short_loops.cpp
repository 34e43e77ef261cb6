#include "placement/short_loops.h"

#include <optional>

namespace myelin {
namespace {

constexpr Tick kLongestMeanReach = 6;
// These bound the time that finding them takes, and that of each step of a search.
constexpr std::size_t kMostLoopsPerModule = 4;
constexpr std::size_t kMostVisitsPerModule = 4000;

using Loops = std::vector<std::vector<const Link*>>;

// Each once, from its least module on. None if there are too many.
std::optional<Loops> loops_within(const Wiring& wiring, Tick mean_reach) {
  Loops loops;
  std::size_t visits = 0;
  std::vector<const Link*> home(wiring.modules.size());  // by module: its link to `first`
  for (ModuleId first = 0; first < wiring.modules.size(); ++first) {
    for (const LinkId id : wiring.modules[first].incoming) home[wiring.links[id].source] = &wiring.links[id];
    for (const LinkId id : wiring.modules[first].outgoing) {
      const Link& out = wiring.links[id];
      if (out.target < first || out.reach >= 3 * mean_reach) continue;
      if (out.reach_back > 0 && out.reach + out.reach_back <= 2 * mean_reach)
        loops.push_back({&out, home[out.target]});
      for (const LinkId next : wiring.modules[out.target].outgoing) {
        const Link& on = wiring.links[next];
        const Link* back = on.target > first ? home[on.target] : nullptr;
        if (back != nullptr && out.reach + on.reach + back->reach <= 3 * mean_reach)
          loops.push_back({&out, &on, back});
      }
      visits += wiring.modules[out.target].outgoing.size();
      if (loops.size() > kMostLoopsPerModule * home.size() || visits > kMostVisitsPerModule * home.size())
        return std::nullopt;
    }
    for (const LinkId id : wiring.modules[first].incoming) home[wiring.links[id].source] = nullptr;
  }
  return loops;
}

}  // namespace

ShortLoops::ShortLoops(const Wiring& wiring, const std::function<Cadence(const Link&)>& cadence)
    : through_(wiring.modules.size()) {
  std::optional<Loops> found;
  for (Tick mean_reach = kLongestMeanReach; !found; --mean_reach) found = loops_within(wiring, mean_reach);
  for (const std::vector<const Link*>& links : *found) {
    Loop loop;
    for (const Link* link : links) {
      loop.hops.push_back({link->source, link->target, static_cast<double>(cadence(*link).batch - 1) / 2});
      loop.reach += link->reach;
      through_[link->source].push_back(loops_.size());
    }
    loops_.push_back(std::move(loop));
  }
}

std::vector<ModuleId> ShortLoops::tied_to(ModuleId module,
                                          const std::function<bool(ModuleId)>& at_hand) const {
  std::vector<ModuleId> group = {module};
  for (std::size_t next = 0; next < group.size(); ++next) {
    for (const std::uint32_t index : through_[group[next]]) {
      if (!loops_[index].is_tight()) continue;
      for (const Hop& hop : loops_[index].hops) {
        if (at_hand(hop.source) && std::ranges::count(group, hop.source) == 0) group.push_back(hop.source);
      }
    }
  }
  return group;
}

}  // namespace myelin
