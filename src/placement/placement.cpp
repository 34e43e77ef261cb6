#include "placement/placement.h"

#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <future>
#include <numeric>
#include <set>

#include "base/errors.h"
#include "base/members.h"
#include "model/wording.h"
#include "placement/delays.h"
#include "placement/exposure.h"
#include "placement/first_fit.h"
#include "placement/memory.h"
#include "placement/pace.h"
#include "placement/search.h"
#include "placement/upkeep.h"

namespace myelin {
namespace {

// When nodes send more than this in a tick, on average, fewer and fuller ones are tried: packets make
// most of the delay between machines. Local nodes may send as many to each copy.
constexpr double kMessageBudget = 5;
// They are also tried when a tick takes more than this many ms, and kept unless they are slower.
constexpr double kHighStrain = 0.9;
// What a node does not use is there for a failed one's modules, for bursts, and for its network, which is
// slow on a full machine.
constexpr double kAmpleLoad = 2.0 / 3;
// This leaves less, but lets a node hold a whole cluster of tight loops. See journal/slices.md.
constexpr double kHighestLoad = 3.0 / 4;
// With headroom, nodes get more than this only to leave that share of all as spares. A machine that has a
// third of its time stolen then still keeps up. See journal/bad-weather.md.
constexpr double kRoomyLoad = 1.0 / 2;
constexpr double kShareOfSpares = 1.0 / 3;
// A node is bad if it adds this much more to a loop than the median one. Such machines also stall, which the
// pace does not show, so up to a quarter are spared whatever it says. See journal/choosing-machines.md.
constexpr double kBadHopMs = 0.25;
// A rare peak that the nodes could not ride anyway counts as this load. It then keeps them all in use, but
// does not decide how the rest of the time goes.
constexpr double kRarePeakLoad = 0.6;
constexpr double kMemberWaitMs = 2;  // for a sample, on a machine whose threads are all busy
constexpr double kAsQuick = 1.05;    // a run that is behind sends more messages than are counted
constexpr double kAsLate = 1.25;     // but one that is so only in its peaks needs its nodes for them
constexpr double kWorthWaiting = 7;  // messages a tick at a node, or 0.3 ms of queueing
// Messages a tick, in and out, between a node and its own side. The other side doubles them. Under this, a
// second way and a shorter one are worth their messages. See journal/dense-connectomes.md.
constexpr double kDenseMessages = 12;
constexpr double kOneSidedMessages = 14;  // `tight` has up to 13, and was slower with sides
constexpr double kSlowestRelayedMs = 2;   // one way: two such hops fit in kRelayedReach
// The share of the pace that is given to be rid of a short loop's whole risk.
constexpr double kPaceForARisk = 0.5;
constexpr std::size_t kFewestPairsForSpare = 5;
constexpr std::size_t kMostFullerDrafts = 5;
constexpr std::size_t kQuicklyPlaced = 16;  // modules

Pair read_pins(const ModuleSpec& module, const std::vector<NodeSpec>& nodes) {
  Pair pins{kNoNode, kNoNode};
  for (std::size_t copy = 0; copy < module.nodes.size(); ++copy) {
    const auto node = std::ranges::find(nodes, module.nodes[copy], &NodeSpec::name);
    if (node == nodes.end()) {
      throw InputError(fmt::format("module \"{}\" is pinned to an {}", module.name,
                                   unknown_name("node", module.nodes[copy], names_of(nodes))));
    }
    pins.at(copy) = static_cast<NodeId>(node - nodes.begin());
  }
  if (pins[1] != kNoNode && nodes[pins[0]].machine == nodes[pins[1]].machine) {
    throw InputError(fmt::format("module \"{}\" is pinned to two nodes of one machine", module.name));
  }
  return pins;
}

// Of those that are known.
double least_memory(const NodeSpec& one, const NodeSpec& other) {
  return one.memory > 0 && other.memory > 0 ? std::min(one.memory, other.memory) : one.memory + other.memory;
}

// Waiting for another module's inputs joins a node's loops into one, which is slower. It pays only on a real
// network, if it saves enough messages to keep that calm. See journal/timetables.md.
bool is_crowded(const Arrangement& arrangement) {
  const std::vector<NodeId> holders = nodes_in(arrangement.homes());
  double excess = 0;
  for (const NodeId node : holders) {
    if (!arrangement.residents(node).empty()) excess += arrangement.traffic_saved(node) - kWorthWaiting;
  }
  return usual_conditions(arrangement.problem().nodes) && excess > 0;
}

double mean_traffic(const Problem& problem, const std::vector<Pair>& homes) {
  const std::vector<NodeId> holders = nodes_in(homes);
  const Arrangement arrangement(problem, homes, holders);
  double all = 0;
  double computing = 0;
  for (const NodeId node : holders) {
    all += arrangement.traffic(node);
    computing += arrangement.residents(node).empty() ? 0 : 1;
  }
  return all / computing;
}

// With relays and sides, as far as those homes leave so many messages.
Problem with_routes(Problem problem, const std::vector<Pair>& homes) {
  PlanOptions options = problem.options;
  options.relayed = options.one_sided = false;
  const auto traffic = [&](bool relayed) {
    problem.options = options;
    problem.options.departures = 1;
    problem.options.relayed = relayed;
    return mean_traffic(problem, homes);
  };
  double least = traffic(false);
  if (least >= kDenseMessages && options.one_way_ms <= kSlowestRelayedMs) {
    const double relayed = traffic(true);
    options.relayed = relayed < 0.9 * least;
    if (options.relayed) least = relayed;
  }
  options.one_sided =
      least >= kOneSidedMessages && problem.copies == 2 && leading_side(problem, homes).copies == 1;
  if (options.relayed || options.one_sided) options.departures = 1;
  problem.options = options;
  return problem;
}

// With the routes and the timetable that suit those homes. More departures shorten the wait for one, but
// queue behind each other and take cores. So they must gain a larger share of the pace, and of the
// risk of cut loops, than they add to those.
Problem with_best_timetable(Problem problem, const std::vector<Pair>& homes) {
  problem.options = with_routes(problem, homes).options;
  if (problem.options.relayed || problem.options.one_sided) return problem;
  const std::vector<NodeId> holders = nodes_in(homes);
  const bool crowded = is_crowded(Arrangement(problem, homes, holders));
  // With no network, and other modules to fill a thread's waits, only the cores count. See
  // journal/uneven-brains.md.
  std::size_t threads = 0;
  for (const NodeId node : holders) threads += problem.nodes[node].threads;
  problem.options.departures = 1;
  if (problem.options.one_way_ms == 0 && homes.size() * problem.copies > threads) return problem;
  // A crowded network was quickest with one, also where the pace below says otherwise.
  if (crowded) return problem;
  const auto price = [&](std::uint32_t departures) {
    problem.options.departures = departures;
    const Arrangement arrangement(problem, homes, holders);
    double cores = 0;
    for (const NodeId node : holders)
      cores += kNodeCores + arrangement.work(node) + 2 * kMessageCores * arrangement.sent_per_tick(node);
    return pace_of(problem, homes) * cores * (1 + kPaceForARisk * worst_risk(problem, homes));
  };
  const std::array prices = {price(1), price(2), price(3)};
  problem.options.departures = 1 + (std::ranges::min_element(prices) - prices.begin());
  return problem;
}

class Planner {
 public:
  explicit Planner(const Problem& problem)
      : problem_(problem),
        domains_(problem.nodes),
        answering_(answering(problem.nodes)),
        hop_ms_(extra_delays(problem.nodes)) {
    // Every node of a loop is at two ends of its hops, and is taken to be half full.
    for (NodeId node = 0; node < hop_ms_.size(); ++node)
      hop_ms_[node] = 2 * hop_ms_[node] + 0.5 / problem.nodes[node].speed;
    for (ModuleId part = 0; part < problem.model.part_count(); ++part)
      pins_.push_back(read_pins(problem.model.module_of(part), problem.nodes));
  }

  // A node that did not answer the survey would hold the start up, so it is taken only if it must be.
  std::vector<Pair> homes() const {
    Draft draft = draft_among(answering_);
    if (draft.fits || answering_.size() == problem_.nodes.size()) return std::move(draft.homes);
    std::vector<NodeId> all(problem_.nodes.size());
    std::iota(all.begin(), all.end(), 0);
    return draft_among(all).homes;
  }

  // With one computing copy, second holders only store: they are spread so that a failure is too.
  std::vector<Pair> spread_second_holders(std::vector<Pair> homes) const {
    std::vector<double> stored(problem_.nodes.size());
    const std::vector<ModuleCost>& costs = problem_.costs.modules;
    std::vector<double> bytes(problem_.nodes.size(), model_bytes(problem_.model));
    for (ModuleId module = 0; module < homes.size(); ++module) {
      bytes[homes[module][0]] += costs[module].bytes;
      if (pins_[module][1] != kNoNode) bytes[pins_[module][1]] += costs[module].tail_bytes;
    }
    for (ModuleId module = 0; module < homes.size(); ++module) {
      const auto is_full = [&](NodeId node) {
        const double memory = problem_.nodes[node].memory;
        return memory > 0 && bytes[node] + costs[module].tail_bytes > memory;
      };
      if (pins_[module][1] == kNoNode) {
        homes[module][1] = emptiest_partner(homes[module][0], stored, is_full);
        bytes[homes[module][1]] += costs[module].tail_bytes;
      }
      stored[homes[module][1]] += problem_.work[module];
    }
    return homes;
  }

 private:
  struct Draft {
    std::vector<Pair> homes;
    double strain = 0;    // as paced_ms() gives it
    double messages = 0;  // that a node sends in a tick
    bool fits = true;     // in their memory
    bool crowded = false;
  };

  Draft draft_among(const std::vector<NodeId>& candidates) const {
    const std::vector<Pair> pairs = pairs_among(candidates);
    if (pairs.empty()) return {.fits = false};
    const std::vector<Pair> even =
        pair_as_pinned(without_odd_node(pairs, candidates.size()), pins_, domains_);
    // A spare is given up only for its memory.
    std::vector choices = {without_bad_nodes(even), even, pair_as_pinned(pairs, pins_, domains_)};
    choices.erase(std::ranges::unique(choices).begin(), choices.end());
    Draft draft;
    for (const std::vector<Pair>& choice : choices) {
      draft = best_draft(choice);
      if (draft.fits) return draft;
    }
    Draft roomier = draft_by_memory(candidates);
    return roomier.fits ? roomier : draft;
  }

  std::vector<Pair> pairs_among(const std::vector<NodeId>& candidates) const {
    std::vector<Pair> pairs = pair_up(problem_.nodes, candidates, hop_ms_, domains_);
    while (pairs.size() > 1 && nodes_in(pairs).size() > problem_.options.most_computing) pairs.pop_back();
    return pairs;
  }

  // Pairs are formed for speed, and a mirrored one holds only what its smaller node does. So this takes the
  // nodes with the most memory, and places each copy by itself.
  Draft draft_by_memory(std::vector<NodeId> candidates) const {
    std::ranges::stable_sort(candidates, std::greater(), [&](NodeId node) {
      const double memory = problem_.nodes[node].memory;
      return std::pair(memory == 0, memory);
    });
    const std::size_t most = std::max<std::size_t>(problem_.options.most_computing, 2);
    const auto draft_on_first = [&] {
      const std::vector<Pair> pairs =
          pairs_among({candidates.begin(), candidates.begin() + std::min(most, candidates.size())});
      return pairs.empty() ? Draft{.fits = false} : draft_on(pairs, false);
    };
    if (Draft draft = draft_on_first(); draft.fits || candidates.size() <= most) return draft;
    // The largest may share a zone or a host, so each is now followed by the largest that is apart from it.
    for (auto node = candidates.begin(); node != candidates.end(); ++node) {
      const auto partner = std::find_if(node + 1, candidates.end(),
                                        [&](NodeId other) { return domains_.apart(*node, other); });
      if (partner != candidates.end()) std::rotate(++node, partner, partner + 1);
    }
    return draft_on_first();
  }

  // On those pairs, or on fewer of them.
  Draft best_draft(const std::vector<Pair>& pairs) const {
    // Each takes a search of its own, so they are made side by side.
    std::vector<std::future<Draft>> fuller_drafts;
    for (const std::vector<Pair>& fewer : fewer_nodes(pairs)) {
      const bool quick = problem_.work.size() <= kQuicklyPlaced;
      fuller_drafts.push_back(std::async(quick ? std::launch::deferred : std::launch::async,
                                         &Planner::draft_on, this, fewer, true));
    }
    Draft best = draft_on(pairs, true);
    double least_strain = best.strain;
    for (std::future<Draft>& future : fuller_drafts) {
      const bool chatty =
          best.messages > (usual_conditions(problem_.nodes) ? 1 : problem_.copies) * kMessageBudget;
      const bool lacks_spares = nodes_in(best.homes).size() > 2 * pairs_beside_spares() &&
                                problem_.options.headroom && answering_.size() >= 2 * kFewestPairsForSpare;
      if (!chatty && !lacks_spares && best.strain <= kHighStrain) break;
      Draft fuller = future.get();
      const double allowed = least_strain > 1
                                 ? std::min(kAsQuick * least_strain, 1 + kAsLate * (least_strain - 1))
                                 : std::max(least_strain, kHighStrain);
      if (!fuller.fits || fuller.strain > allowed) continue;
      least_strain = std::min(least_strain, fuller.strain);
      best = std::move(fuller);
    }
    return best.crowded && best.strain > 1 ? fullest_if_quicker(std::move(best), pairs) : best;
  }

  // A run that its messages keep from real time has no use for room to spare.
  Draft fullest_if_quicker(Draft best, std::vector<Pair> pairs) const {
    if (problem_.options.fill == Fill::kEven || pinned()) return best;
    while (pairs.size() > 1) {
      const std::size_t fewer = evenly_filled(pairs.size() - 1);
      if (!have_room(std::span(pairs).first(fewer), peak_work(), 1)) break;
      pairs.resize(fewer);
    }
    if (nodes_in(pairs).size() >= nodes_in(best.homes).size()) return best;
    Draft fullest = draft_on(pairs, true);
    return fullest.fits && fullest.strain < best.strain ? fullest : best;
  }

  // Ever fewer of the best pairs, for as long as they have room.
  std::vector<std::vector<Pair>> fewer_nodes(std::vector<Pair> pairs) const {
    std::vector<std::vector<Pair>> choices;
    if (problem_.options.fill == Fill::kEven || pinned()) return choices;
    const bool headroom = problem_.options.headroom;
    for (const double load : {kRoomyLoad, kAmpleLoad, kHighestLoad}) {
      if (load == kRoomyLoad && !headroom) continue;
      const std::size_t fewest = headroom && load > kRoomyLoad ? pairs_beside_spares() : 1;
      while (pairs.size() > fewest && choices.size() < kMostFullerDrafts) {
        std::size_t count = std::max(evenly_filled(pairs.size() * 3 / 4), fewest);
        while (count < pairs.size() && !have_room(std::span(pairs).first(count), peak_work(), load)) ++count;
        if (count == pairs.size()) break;
        pairs.resize(count);
        choices.push_back(pairs);
      }
    }
    return choices;
  }

  std::size_t pairs_beside_spares() const {
    const double computing = (1 - kShareOfSpares) * static_cast<double>(answering_.size());
    return std::max<std::size_t>(std::lround(computing / 2), 1);
  }

  // Without the worst pairs, as far as the others have room for the usual work, and for a peak that all could
  // ride.
  std::vector<Pair> without_bad_nodes(const std::vector<Pair>& all) const {
    if (problem_.options.fill == Fill::kEven || pinned() || !usual_conditions(problem_.nodes)) return all;
    std::vector<double> sorted_ms = hop_ms_;
    std::ranges::sort(sorted_ms);
    const double bad_ms = sorted_ms[sorted_ms.size() / 2] + kBadHopMs;
    const auto worse_ms = [&](const Pair& pair) { return std::max(hop_ms_[pair[0]], hop_ms_[pair[1]]); };
    const auto bad = static_cast<std::size_t>(
        std::ranges::count_if(all, [&](const Pair& pair) { return worse_ms(pair) > bad_ms; }));
    const std::size_t spared = std::min(bad, all.size() / 4);
    if (spared == 0) return all;
    std::vector<Pair> pairs = all;
    while (pairs.size() > evenly_filled(all.size() - spared)) {
      std::vector<Pair> rest = pairs;
      rest.erase(std::ranges::max_element(rest, {}, worse_ms));
      if (!have_room(rest, problem_.costs.total(), kAmpleLoad)) break;
      if (!have_room(rest, peak_work(), 1) && have_room(all, peak_work(), 1)) break;
      pairs = std::move(rest);
    }
    return pairs;
  }

  // No more of so many pairs than it takes to give each the same number of modules.
  std::size_t evenly_filled(std::size_t pairs) const {
    const std::size_t modules = (problem_.work.size() * problem_.copies + 1) / 2;
    const auto share = [&](std::size_t among) { return (modules + among - 1) / among; };
    return share(share(pairs));
  }

  bool pinned() const {
    return std::ranges::any_of(pins_, [](const Pair& pins) { return pins[0] != kNoNode; });
  }

  // Whether the first holders can form one whole brain and the second another, so that no one failure
  // holds up both.
  bool can_mirror(const std::vector<Pair>& pairs) const {
    const auto alike = [&](const Pair& pair) {
      return problem_.nodes[pair[0]].threads == problem_.nodes[pair[1]].threads;
    };
    const auto kept = [&](const Pair& pins) {
      const auto pair = std::ranges::find(pairs, pins[0], [](const Pair& nodes) { return nodes[0]; });
      return pins[0] == kNoNode || (pair != pairs.end() && (pins[1] == kNoNode || pins[1] == (*pair)[1]));
    };
    return problem_.copies == 2 && std::ranges::all_of(pins_, kept) &&
           nodes_in(pairs).size() == 2 * pairs.size() && std::ranges::all_of(pairs, alike);
  }

  // Among many nodes, an odd one is worth more as a spare than the mirror that it would break.
  std::vector<Pair> without_odd_node(const std::vector<Pair>& pairs, std::size_t nodes) const {
    std::vector<Pair> even = pairs;
    even.resize(std::min(pairs.size(), nodes / 2));
    return even.size() >= kFewestPairsForSpare && can_mirror(even) ? even : pairs;
  }

  Draft draft_on(std::vector<Pair> pairs, bool may_mirror) const {
    std::vector<NodeSpec> nodes = problem_.nodes;
    Problem problem{problem_.model, problem_.wiring, nodes,           problem_.work,
                    problem_.costs, problem_.copies, problem_.options};
    Freedom freedom{domains_, nodes_in(pairs), pins_};
    std::vector<NodeId> mirror;
    if (may_mirror && can_mirror(pairs)) {
      if (!pinned()) put_best_first(pairs, problem_.nodes, hop_ms_, domains_);
      problem.copies = 1;
      mirror.resize(problem.nodes.size());
      freedom.in_use.clear();
      for (const Pair& pair : pairs) {
        freedom.in_use.push_back(pair[0]);
        mirror[pair[0]] = pair[1];
        nodes[pair[0]].memory = least_memory(problem_.nodes[pair[0]], problem_.nodes[pair[1]]);
        // The first sets the pace, but the second must keep up.
        float& speed = nodes[pair[0]].speed;
        speed = std::min(speed, std::midpoint(speed, problem_.nodes[pair[1]].speed));
      }
    } else if (problem.copies == 1) {
      for (std::size_t index = pairs.size(); index-- > 0;)
        pairs.push_back({pairs[index][1], pairs[index][0]});
    }
    const std::vector<Pair> even = fit_by_work(problem, pairs);
    const std::vector<Pair> linked = with_pins(fit_by_links(problem, even));
    problem.options = with_routes(problem, linked).options;
    Arrangement by_work(problem, with_pins(even), freedom.in_use);
    Arrangement by_links(problem, linked, freedom.in_use);
    Arrangement& arrangement = by_links.cost() < by_work.cost() ? by_links : by_work;
    improve(arrangement, freedom);
    std::vector<Pair> homes = arrangement.homes();
    if (!mirror.empty()) {
      for (Pair& pair : homes) pair[1] = mirror[pair[0]];
    }
    const Problem timed = with_best_timetable(problem_, homes);
    const Arrangement whole(timed, homes, nodes_in(pairs));
    return {homes, paced_ms(problem_.costs, pace_by_phase(timed, homes)), mean_messages(whole),
            std::ranges::all_of(nodes_in(pairs), [&](NodeId node) { return whole.overfill(node) == 0; }),
            is_crowded(Arrangement(problem_, homes, nodes_in(pairs)))};
  }

  std::vector<Pair> with_pins(std::vector<Pair> homes) const {
    for (ModuleId module = 0; module < homes.size(); ++module) {
      if (pins_[module][0] != kNoNode) homes[module] = pins_[module];
    }
    std::vector<double> held(problem_.nodes.size());
    for (ModuleId module = 0; module < homes.size(); ++module) {
      if (homes[module][1] == kNoNode) homes[module][1] = emptiest_partner(homes[module][0], held);
      for (const NodeId node : homes[module]) held[node] += problem_.work[module];
    }
    return homes;
  }

  NodeId emptiest_partner(NodeId node, const std::vector<double>& work,
                          const std::function<bool(NodeId)>& is_full = {}) const {
    const std::vector<NodeSpec>& nodes = problem_.nodes;
    const auto rank = [&](NodeId other) {
      return std::tuple(domains_.same_machine(node, other), !domains_.apart(node, other),
                        is_full && is_full(other), !std::ranges::binary_search(answering_, other),
                        work[other] / nodes[other].threads);
    };
    // Ties go to the next node round the ring, so that each is someone's first choice.
    NodeId best = node;
    for (std::size_t step = 1; step < nodes.size(); ++step) {
      const auto other = static_cast<NodeId>((node + step) % nodes.size());
      if (rank(other) < rank(best)) best = other;
    }
    return best;
  }

  double mean_messages(const Arrangement& arrangement) const {
    const std::vector<NodeId> holders = nodes_in(arrangement.homes());
    double sent = 0;
    for (const NodeId node : holders) sent += arrangement.sent_per_tick(node);
    return sent / static_cast<double>(holders.size());
  }

  double peak_work() const { return std::accumulate(problem_.work.begin(), problem_.work.end(), 0.0); }

  // Whether a copy's `work` and their own upkeep stay within that share of their threads. The best nodes are
  // partly those whose probe was lucky, so none counts as faster than usual.
  bool have_room(std::span<const Pair> pairs, double work, double load) const {
    const double upkeep = kNodeCores + 2 * problem_.copies * kMessageBudget * kMessageCores;
    double room = 0;
    for (const NodeId node : nodes_in({pairs.begin(), pairs.end()})) {
      const NodeSpec& spec = problem_.nodes[node];
      room += load * spec.threads * std::min(1.0F, spec.speed) - upkeep;
    }
    return work * problem_.copies <= room;
  }

  const Problem& problem_;
  FailureDomains domains_;
  std::vector<NodeId> answering_;
  std::vector<double> hop_ms_;  // by node: how bad it is to have in a loop
  std::vector<Pair> pins_;
};

// When a node fails, the twins of its modules have twice as much to send. They should not also be one of the
// two members that the input log then depends on. Beyond that, a sample has only a few ms to reach them.
std::vector<NodeId> choose_members(const std::vector<NodeSpec>& nodes, const Arrangement& arrangement) {
  const std::vector<double> on_the_way_ms = sample_delays(nodes);
  const double computing_ms = computing_member_ms(nodes);
  const auto delay_ms = [&](NodeId node) {
    // A member's thread is not pinned, and may have to wait for a slice to end.
    return on_the_way_ms[node] + (arrangement.load(node) > 0 ? computing_ms : 0) +
           (kWakeMs + kMemberWaitMs * arrangement.load(node)) / nodes[node].speed;
  };
  const double seat_bytes = member_bytes(arrangement.problem().model);
  const auto lacks_memory = [&](NodeId node) {
    return seat_bytes > 0 && nodes[node].memory > 0 &&
           arrangement.bytes(node) + seat_bytes > nodes[node].memory;
  };
  std::set<NodeId> twins;
  std::vector<NodeId> candidates = answering(nodes);
  std::vector<NodeId> members;
  const FailureDomains domains(nodes);
  while (members.size() < kMembers) {
    const NodeId member = std::ranges::min(candidates, {}, [&](NodeId node) {
      return std::tuple(domains.lost_with(node, members), lacks_memory(node), twins.contains(node),
                        delay_ms(node), arrangement.traffic(node));
    });
    members.push_back(member);
    for (const Pair& homes : arrangement.homes()) {
      if (homes[0] == member || homes[1] == member) twins.insert(homes.begin(), homes.end());
    }
    std::erase_if(candidates, [&](NodeId node) { return domains.same_machine(node, member); });
  }
  return members;
}

}  // namespace

Plan plan_placement(const Model& model, const Wiring& wiring, const Costs& costs,
                    const std::vector<NodeSpec>& nodes, unsigned copies, const PlanOptions& options) {
  MYELIN_CHECK(copies == 1 || copies == 2);
  std::set<std::uint32_t> machines;
  for (const NodeSpec& node : nodes) {
    MYELIN_CHECK(node.threads > 0);
    machines.insert(node.machine);
  }
  if (machines.size() < kMembers) {
    throw InputError(fmt::format("a run needs at least 3 machines, not {}; nodes on one host count as one",
                                 machines.size()));
  }
  Plan plan{.one_way_ms = options.one_way_ms};
  for (const ModuleCost& module : costs.modules) {
    plan.work.push_back(module.cores);
    plan.bytes.push_back(module.bytes);
  }
  double power = 0;
  for (const NodeSpec& node : nodes) power += node.power();
  Costs limited{.phases = costs.phases, .modules = costs.modules, .bulk_ms = costs.bulk_ms};
  limited.limit_rare_phases(kRarePeakLoad * power / copies);
  const std::vector<double> work = limited.work();
  const Problem problem{model, wiring, nodes, work, limited, copies, options};
  const Planner planner(problem);
  const std::vector<Pair> homes =
      copies == 1 ? planner.spread_second_holders(planner.homes()) : planner.homes();
  for (const Pair& pair : homes) plan.homes.push_back({pair[0], pair[1]});
  const PlanOptions chosen = with_best_timetable(problem, homes).options;
  plan.departures = chosen.departures;
  plan.relayed = chosen.relayed;
  plan.one_sided = chosen.one_sided;
  const Arrangement arrangement(problem, homes, nodes_in(homes));
  plan.crowded = plan.relayed || plan.one_sided || is_crowded(arrangement);
  plan.members = choose_members(nodes, arrangement);
  return plan;
}

}  // namespace myelin
