#include "placement/exposure.h"

#include <utility>

#include "placement/pace.h"
#include "placement/pairing.h"

namespace myelin {

Exposure::Exposure(const Arrangement& arrangement)
    : arrangement_(arrangement),
      loops_(arrangement.problem().wiring, std::bind_front(&Problem::cadence, &arrangement.problem())),
      risks_(loops_.all().size()) {
  const auto usual_end_ms = [&](NodeId /*node*/) { return arrangement.problem().options.one_way_ms / 2; };
  for (std::uint32_t index = 0; const ShortLoops::Loop& loop : loops_.all()) {
    recount(index++);
    of_a_cut_ = std::max(of_a_cut_, risk_of(loop, std::identity(), usual_end_ms));
  }
}

void Exposure::see_move(ModuleId module) {
  for (const std::uint32_t loop : loops_.through(module)) recount(loop);
}

void Exposure::recount(std::uint32_t loop) {
  const Problem& problem = arrangement_.problem();
  const auto end_ms = [&](NodeId node) {
    return std::max(0.0, problem.options.one_way_ms + arrangement_.extra_ms(node, node)) / 2;
  };
  double risk = 0;
  for (unsigned copy = 0; copy < problem.copies; ++copy) {
    const auto node_of = [&](ModuleId module) { return arrangement_.homes()[module][copy]; };
    risk += risk_of(loops_.all()[loop], node_of, end_ms);
  }
  total_ += risk - std::exchange(risks_[loop], risk);
}

std::vector<ModuleId> Exposure::group_of(ModuleId module) const {
  const std::vector<Pair>& homes = arrangement_.homes();
  return loops_.tied_to(module, [&](ModuleId other) { return homes[other] == homes[module]; });
}

double worst_risk(const Problem& problem, const std::vector<Pair>& homes) {
  const Arrangement arrangement(leading_side(problem, homes), homes, nodes_in(homes));
  const Exposure exposure(arrangement);
  return exposure.by_loop().empty() ? 0 : std::ranges::max(exposure.by_loop());
}

}  // namespace myelin
