#include "placement/search.h"

#include <random>
#include <utility>

#include "placement/delays.h"
#include "placement/exposure.h"
#include "placement/pace.h"

namespace myelin {
namespace {

constexpr std::size_t kStepsPerModule = 400;
// A step recounts the links of the modules that it moves. This keeps a large model to a fraction of a second.
constexpr std::size_t kMostLinkVisits = 1'600'000;
// A step may raise the cost by this much at first, and by nothing at the end.
constexpr double kFirstTolerance = 2;
// The first cut of the tightest loop between usual shared machines costs as much as filling a node to 90%.
// With more, nodes got too full: see journal/planning-for-bad-weather.md. On a quick network it costs less.
constexpr double kCutPrice = 200;
constexpr double kMostRiskPrice = 2000;
// Where this many are cut anyway, the next costs a quarter of that.
constexpr double kManyCuts = 8;
constexpr double kCutTolerated = 0.15;  // by the first steps, beside kFirstTolerance
constexpr std::size_t kStepsToMoveAGroup = 4;
// Delays are priced afresh this often. A loop that has been eased looks harmless to the newest prices, so
// they make up only a small part.
constexpr std::size_t kPricings = 48;
constexpr double kNewestPart = 0.02;
// One step in so many is of two nodes' whole contents. It moves all their modules, so it is rarer for many.
constexpr std::size_t kStepsToExchange = 12;
constexpr std::size_t kStepsPerResident = 3;

// Polishing finds the pace after every step, which takes a visit to each link of the model.
constexpr std::size_t kPolishPerModule = 200;
constexpr std::size_t kMostPolishVisits = 6'000'000;
constexpr std::size_t kLeastPolishPerModule = 10;
constexpr double kPolishTolerance = 1;

// For each computing copy. It is steep, since the pace matters the more the closer it is to real time.
constexpr double kPacePrice = 50;
double pace_price(double share) {
  return kPacePrice * (share < 1 ? share * share * share * share / 4 : 1.25 - 1 / share);
}
double pace_price_slope(double share) {
  return kPacePrice * (share < 1 ? share * share * share : 1 / (share * share));
}

struct Move {
  ModuleId module = 0;
  Pair to{};
};

// Threshold accepting: annealing without exp(), whose last bit differs between machines.
class Search {
 public:
  Search(Arrangement& arrangement, const Freedom& freedom)
      : arrangement_(arrangement),
        problem_(arrangement.problem()),
        freedom_(freedom),
        timing_(arrangement, arrangement.problem().options.one_way_ms),
        exposure_(arrangement),
        share_(pace_of(timing_).share),
        nodes_differ_(usual_conditions(problem_.nodes).has_value()),
        steps_to_exchange_(std::max(
            kStepsToExchange, kStepsPerResident * modules() * problem_.copies / freedom.in_use.size())) {}

  // Prices each link and module by its part in the pace, which is quick but overlooks how they interact.
  // So it can end worse than it began, and is then taken back.
  void draft() {
    const std::vector<Pair> before = arrangement_.homes();
    const double cost_before = cost_at(share_);
    const std::size_t links_per_module = 1 + 2 * problem_.wiring.links.size() / modules();
    const std::size_t steps = std::min(kStepsPerModule * modules(), kMostLinkVisits / links_per_module);
    // A large model has too few steps to make good what that undoes.
    const double first_tolerance =
        kFirstTolerance + (steps == kStepsPerModule * modules() ? kCutTolerated * cut_price_ : 0);
    for (std::size_t left = steps; left > 0; --left) {
      if ((steps - left) % (steps / kPricings + 1) == 0) price_delays();
      const double most = cost() + tolerance(first_tolerance, left, steps);
      step([&] { return cost() <= most; });
    }
    arrangement_.set_prices({});
    if (cost_at(pace_of(timing_).share) <= cost_before) return;
    for (ModuleId module = 0; module < modules(); ++module) move(module, before[module]);
  }

  // Judges each step by the pace itself. It leaves alone a model so large that few steps could be tried.
  void polish() {
    const std::size_t hops = problem_.wiring.links.size() * problem_.copies + timing_.vertices();
    const std::size_t steps = std::min(kPolishPerModule * modules(), kMostPolishVisits / hops);
    if (steps < kLeastPolishPerModule * modules()) return;
    share_ = pace_of(timing_).share;
    for (std::size_t left = steps; left > 0; --left) {
      const double most = cost_at(share_) + tolerance(kPolishTolerance, left, steps);
      step([&] {
        // No one step speeds a model up by more.
        if (cost_at(0.95 * share_) > most) return false;
        const double share = pace_near(timing_, share_).share;
        if (cost_at(share) > most) return false;
        share_ = pace_near(timing_, share).share;
        return true;
      });
    }
  }

 private:
  static double tolerance(double first, std::size_t left, std::size_t steps) {
    const double remaining = static_cast<double>(left) / static_cast<double>(steps);
    return first * remaining * remaining;
  }

  double cost() const {
    const double cuts = cut_price_ > 0 ? exposure_.total() / exposure_.of_a_cut() : 0;
    return arrangement_.cost() + cut_price_ * cuts / (1 + cuts / kManyCuts);
  }
  double cost_at(double share) const { return cost() + timing_.vertices() * pace_price(share); }

  void price_delays() {
    const Pace pace = pace_near(timing_, share_);
    share_ = pace.share;
    const double price = timing_.vertices() * pace_price_slope(share_);
    const double part = prices_.by_step.empty() ? 1 : kNewestPart;
    const auto blend = [&](std::vector<double>& prices, const std::vector<double>& newest) {
      prices.resize(newest.size());
      for (std::size_t index = 0; index < prices.size(); ++index)
        prices[index] += part * (price * newest[index] - prices[index]);
    };
    blend(prices_.by_link, pace.by_link);
    blend(prices_.by_step, pace.by_step);
    arrangement_.set_prices(prices_);
  }

  std::size_t modules() const { return arrangement_.homes().size(); }
  Pair homes(ModuleId module) const { return arrangement_.homes()[module]; }
  std::uint32_t below(std::size_t count) { return static_cast<std::uint32_t>(random_() % count); }

  ModuleId neighbour(ModuleId module) {
    const ModuleWiring& wired = problem_.wiring.modules[module];
    const bool incoming = below(2) == 0;
    const std::vector<LinkId>& links = incoming ? wired.incoming : wired.outgoing;
    if (links.empty()) return below(modules());
    const Link& link = problem_.wiring.links[links[below(links.size())]];
    return incoming ? link.source : link.target;
  }

  // Mostly a module from the node of a neighbour, since that is where `module` has something to gain.
  ModuleId counterpart(ModuleId module) {
    if (below(8) == 0) return below(modules());
    const std::vector<ModuleId>& near = arrangement_.residents(homes(neighbour(module))[0]);
    return near[below(near.size())];
  }

  // Takes one at random, and takes it back unless the arrangement is then `acceptable`.
  void step(const auto& acceptable) {
    const ModuleId module = below(modules());
    if (nodes_differ_ && below(steps_to_exchange_) == 0) return exchange_nodes(homes(module)[0], acceptable);
    if (cut_price_ > 0 && below(kStepsToMoveAGroup) == 0)
      return exchange_groups(module, counterpart(module), acceptable);
    const ModuleId other = counterpart(module);
    Move mine{module, homes(module)};
    Move theirs{other, homes(other)};
    const unsigned copy = below(problem_.copies);
    switch (below(10)) {
      case 0:
        mine.to = theirs.to;
        break;
      case 1:
        mine.to[copy] = freedom_.in_use[below(freedom_.in_use.size())];
        // The two holders change places.
        if (mine.to[0] == mine.to[1]) mine.to[1 - copy] = homes(module)[copy];
        break;
      case 2:
        std::swap(mine.to[copy], theirs.to[below(problem_.copies)]);
        break;
      default:
        std::swap(mine.to, theirs.to);
    }
    if (mine.to == homes(module)) return;
    if (theirs.to == homes(other)) return attempt(std::array{mine}, acceptable);
    if (other != module) attempt(std::array{mine, theirs}, acceptable);
  }

  // All of a node's modules change places with another's, which takes a whole loop to a better machine.
  void exchange_nodes(NodeId node, const auto& acceptable) {
    const NodeId other = freedom_.in_use[below(freedom_.in_use.size())];
    std::vector<Move> moves;
    for (ModuleId module = 0; module < modules(); ++module) {
      Pair to = homes(module);
      for (NodeId& holder : to) holder = holder == node ? other : holder == other ? node : holder;
      if (to != homes(module)) moves.push_back({module, to});
    }
    attempt(std::move(moves), acceptable);
  }

  // One by one, the modules of a tight loop would have to cut it on the way.
  void exchange_groups(ModuleId module, ModuleId other, const auto& acceptable) {
    if (homes(module) == homes(other)) return;
    std::vector<Move> moves;
    for (const ModuleId mine : exposure_.group_of(module)) moves.push_back({mine, homes(other)});
    const std::vector<ModuleId>& there = arrangement_.residents(homes(other)[0]);
    const std::size_t wanted = 2 * moves.size() - below(2);  // as many come back, or one fewer
    const std::size_t first = below(there.size());
    for (std::size_t tried = 0; tried < there.size() && moves.size() < wanted; ++tried) {
      const ModuleId next = there[(first + tried) % there.size()];
      if (homes(next) != homes(other) || std::ranges::count(moves, next, &Move::module) > 0) continue;
      for (const ModuleId theirs : exposure_.group_of(next)) moves.push_back({theirs, homes(module)});
    }
    attempt(std::move(moves), acceptable);
  }

  bool allowed(const Move& move) const {
    const Pair pins = freedom_.pins[move.module];
    const auto keeps_pin = [&](unsigned copy) {
      return pins[copy] == kNoNode || pins[copy] == move.to[copy];
    };
    return keeps_pin(0) && keeps_pin(1) && freedom_.domains.apart(move.to[0], move.to[1]);
  }

  void attempt(auto moves, const auto& acceptable) {
    if (!std::ranges::all_of(moves, [&](const Move& move) { return allowed(move); })) return;
    for (Move& move : moves) apply(move);
    if (acceptable()) return;
    for (Move& move : moves) apply(move);
  }

  // Turns `move` into its own reverse.
  void apply(Move& change) { move(change.module, std::exchange(change.to, homes(change.module))); }
  void move(ModuleId module, Pair to) {
    arrangement_.move(module, to);
    exposure_.see_move(module);
  }

  Arrangement& arrangement_;
  const Problem& problem_;
  const Freedom& freedom_;
  Timing timing_;
  Exposure exposure_;
  double cut_price_ = std::min(kCutPrice, kMostRiskPrice* exposure_.of_a_cut());
  DelayPrices prices_;
  double share_;
  bool nodes_differ_;
  std::size_t steps_to_exchange_;
  std::mt19937 random_;  // NOLINT(cert-msc32-c, cert-msc51-cpp): plans must repeat
};

}  // namespace

void improve(Arrangement& arrangement, const Freedom& freedom) {
  Search search(arrangement, freedom);
  search.draft();
  search.polish();
}

}  // namespace myelin
