#include "client/reports/overrun_causes.h"

#include <algorithm>

#include "base/errors.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;
using CauseKind = OverrunCause::Kind;

constexpr std::size_t kListedCauses = 10;

template <class Key>
Json most_ticks(const std::map<Key, std::int64_t>& ticks, const auto& describe) {
  std::vector<std::pair<Key, std::int64_t>> ranked(ticks.begin(), ticks.end());
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& item) { return item.second; });
  ranked.resize(std::min(ranked.size(), kListedCauses));
  Json list = Json::array();
  for (const auto& [key, count] : ranked) {
    list.push_back({{"late_ticks", count}});
    list.back().update(describe(key));
  }
  return list;
}

}  // namespace

OverrunCauses::OverrunCauses(const Setup& setup)
    : setup_(setup), wiring_(setup.model), feeds_(setup.model, wiring_) {}

void OverrunCauses::add(const Entry& entry) {
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save == nullptr) return;
  for (const auto& [cause, ticks] : save->blames) {
    const std::size_t count = cause.kind == CauseKind::kFeed ? feeds_.size() : setup_.model.part_count();
    MYELIN_WELL_FORMED(cause.kind <= CauseKind::kGap && cause.index < count &&
                       cause.node < setup_.nodes.size());
    const bool of_node = cause.kind == CauseKind::kCompute || cause.kind == CauseKind::kStall;
    (of_node ? unjudged_[cause.node] : blamed_)[cause] += ticks;
  }
  for (const auto& [links, ticks] : save->loops) {
    MYELIN_WELL_FORMED(!links.empty() && std::ranges::max(links) < wiring_.links.size());
    loops_[links] += ticks;
  }
  for (const NodeUsage& usage : save->usage) {
    if (usage.round_trip > 0) round_trips_.add(usage.round_trip);
    MYELIN_WELL_FORMED(usage.node < setup_.nodes.size());
    overloads_.add(usage, save->to);
    judge(std::exchange(unjudged_[usage.node], {}), blamed_);
  }
}

void OverrunCauses::judge(const Blames& of_node, Blames& all) const {
  for (const auto& [cause, ticks] : of_node)
    all[overloads_.explains(cause) ? OverrunCause{CauseKind::kOverload, 0, cause.node} : cause] += ticks;
}

void OverrunCauses::describe(Json& report) const {
  const auto each = [&](const auto& key) { return describe(key); };
  report["round_trip_ms"] = round_trips_.summary();
  Blames blamed = blamed_;
  for (const auto& [node, blames] : unjudged_) judge(blames, blamed);
  report["overrun_causes"] = most_ticks(blamed, each);
  report["late_loops"] = most_ticks(loops_, each);
}

Json OverrunCauses::describe(const OverrunCause& cause) const {
  const std::string& node = setup_.nodes[cause.node].name;
  switch (cause.kind) {
    case CauseKind::kCompute:
      return {{"cause", "slow_module"}, {"module", name(cause.index)}, {"node", node}};
    case CauseKind::kStall:
      return {{"cause", "stalled_node"}, {"node", node}};
    case CauseKind::kOverload:
      return {{"cause", "overloaded_node"}, {"node", node}};
    case CauseKind::kGap:
      return {{"cause", "stopped_module"}, {"module", name(cause.index)}};
    case CauseKind::kUnknown:
      return {{"cause", "unknown"}};
    case CauseKind::kFeed:
      break;
  }
  const Feed& feed = feeds_[cause.index];
  if (feed.kind == Feed::Kind::kLink)
    return {{"cause", "slow_link"}, {"from", name(feed.source)}, {"to", name(feed.target)}};
  MYELIN_WELL_FORMED(feed.kind == Feed::Kind::kSensor);
  return {{"cause", "slow_input_log"},
          {"sensor", setup_.model.sensors[feed.index].name},
          {"to", name(feed.target)}};
}

Json OverrunCauses::describe(const std::vector<LinkId>& loop) const {
  Json modules = Json::array();
  Tick reach = 0;
  for (const LinkId link : loop) {
    modules.push_back(name(wiring_.links[link].source));
    reach += wiring_.links[link].reach;
  }
  return {{"modules", std::move(modules)}, {"reach_ms", reach}};
}

}  // namespace myelin
