#include "client/reports/fork_facts.h"

#include <fmt/format.h>

#include "store/layout.h"

namespace myelin {

std::optional<ForkOrigin> origin_of(const RunOptions& options) {
  if (options.origin || !options.forked_at) return options.origin;
  return ForkOrigin{.tick = *options.forked_at};
}

nlohmann::ordered_json fork_facts(const Setup& setup) {
  const std::optional<ForkOrigin> origin = origin_of(setup.options);
  if (!origin) return nullptr;
  std::uint64_t seed = setup.model.seed;
  std::vector<std::string> later;
  for (const Reseeding& reseeding : setup.model.reseedings) {
    if (reseeding.tick <= origin->tick) {
      seed = reseeding.seed;
    } else {
      later.push_back(fmt::format("{} from tick {}", reseeding.seed, reseeding.tick));
    }
  }
  nlohmann::ordered_json facts = {{"tick", origin->tick}, {"seed", seed}};
  if (!later.empty()) facts["later_seeds"] = fmt::format("{}", fmt::join(later, ", "));
  if (const std::optional<Carried>& carried = setup.model.carried) {
    facts["edited_at"] = carried->tick;
    facts["afresh"] = fmt::format("{}", fmt::join(carried->afresh, "; "));
  }
  if (origin->parent_id == 0) return facts;
  facts["parent"] = origin->parent;
  facts["parent_id"] = layout::run_folder(origin->parent_id);
  if (origin->interventions_left_behind != kUncounted)
    facts["interventions_left_behind"] = origin->interventions_left_behind;
  return facts;
}

}  // namespace myelin
