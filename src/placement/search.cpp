#include "placement/search.h"

#include <random>
#include <utility>

#include "placement/loop_prices.h"

namespace myelin {
namespace {

constexpr std::size_t kStepsPerModule = 500;
// A step recounts the links of the modules that it moves. This keeps a large model to a fraction of a second.
constexpr std::size_t kMostLinkVisits = 2'500'000;
// A step may raise the cost by this much at first, and by nothing at the end.
constexpr double kFirstTolerance = 1.0;

constexpr std::size_t kLooksForLoops = 8;

struct Move {
  ModuleId module = 0;
  Pair to{};
};

// Threshold accepting: annealing without exp(), whose last bit differs between machines.
class Search {
 public:
  Search(Layout& layout, const Freedom& freedom)
      : layout_(layout), problem_(layout.problem()), freedom_(freedom), loops_(layout) {}

  void run() {
    const std::size_t links_per_module = 1 + 2 * problem_.wiring.links.size() / modules();
    const std::size_t steps = std::min(kStepsPerModule * modules(), kMostLinkVisits / links_per_module);
    for (std::size_t left = steps; left > 0; --left) {
      if ((steps - left) % (steps / kLooksForLoops + 1) == 0) {
        loops_.look_for_more();
        cost_ = cost();
      }
      const double remaining = static_cast<double>(left) / static_cast<double>(steps);
      step(kFirstTolerance * remaining * remaining);
    }
  }

 private:
  double cost() { return layout_.cost() + loops_.cost(); }
  std::size_t modules() const { return layout_.homes().size(); }
  Pair homes(ModuleId module) const { return layout_.homes()[module]; }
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
    const std::vector<ModuleId>& near = layout_.residents(homes(neighbour(module))[0]);
    return near[below(near.size())];
  }

  void step(double tolerance) {
    const ModuleId module = below(modules());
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
    if (theirs.to == homes(other)) return attempt(std::array{mine}, tolerance);
    if (other != module) attempt(std::array{mine, theirs}, tolerance);
  }

  bool allowed(const Move& move) const {
    const Pair pins = freedom_.pins[move.module];
    const auto keeps_pin = [&](unsigned copy) {
      return pins[copy] == kNoNode || pins[copy] == move.to[copy];
    };
    return keeps_pin(0) && keeps_pin(1) && freedom_.separation.apart(move.to[0], move.to[1]);
  }

  template <std::size_t kCount>
  void attempt(std::array<Move, kCount> moves, double tolerance) {
    if (!std::ranges::all_of(moves, [&](const Move& move) { return allowed(move); })) return;
    for (Move& move : moves) apply(move);
    if (const double after = cost(); after <= cost_ + tolerance) {
      cost_ = after;
      return;
    }
    for (Move& move : moves) apply(move);
  }

  // Turns `move` into its own reverse.
  void apply(Move& move) {
    const Pair from = homes(move.module);
    layout_.move(move.module, std::exchange(move.to, from));
    loops_.moved(move.module, from);
  }

  Layout& layout_;
  const Problem& problem_;
  const Freedom& freedom_;
  LoopPrices loops_;
  double cost_ = 0;
  std::mt19937 random_;  // NOLINT(cert-msc32-c, cert-msc51-cpp): plans must repeat
};

}  // namespace

void improve(Layout& layout, const Freedom& freedom) { Search(layout, freedom).run(); }

}  // namespace myelin
