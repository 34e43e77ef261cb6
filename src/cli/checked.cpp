#include "cli/checked.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "protocol/state.h"

namespace myelin {
namespace {

constexpr std::size_t kMostNames = 8;

template <class NameOf>
std::string listed(const std::vector<std::uint32_t>& ids, std::string_view separator, const NameOf& name_of) {
  std::vector<std::string> names;
  for (const std::uint32_t id : std::span(ids).first(std::min(ids.size(), kMostNames)))
    names.push_back(name_of(id));
  if (ids.size() > kMostNames) names.push_back(fmt::format("({} more)", ids.size() - kMostNames));
  return fmt::to_string(fmt::join(names, separator));
}

}  // namespace

Checked::Checked(const Model& of, const std::vector<NodeSpec>& on, const MachineOptions& machines,
                 Planning planning, RoundTrip between)
    : model(of),
      nodes(on),
      copies(machines.copies),
      round_trip(between),
      wiring(model),
      splitting(std::move(planning.splitting)),
      plan(std::move(planning.plan)),
      feasibility(
          assess(model, wiring, splitting.costs, nodes, plan, copies, round_trip.ms, planning.shared_cores)),
      shortage(std::move(planning.shortage)) {}

std::string Checked::part_names(const std::vector<ModuleId>& parts, std::string_view separator) const {
  return listed(parts, separator, [&](ModuleId part) { return model.part_name(part); });
}

std::string Checked::node_names(const std::vector<NodeId>& ids) const {
  return listed(ids, ", ", [&](NodeId node) { return nodes[node].name; });
}

std::string Checked::loop_text(const std::vector<ModuleId>& loop) const {
  return fmt::format("{} -> {}", part_names(loop, " -> "), model.part_name(loop.front()));
}

std::string Checked::subject(const Limit& limit) const {
  switch (limit.kind) {
    case Limit::Kind::kNode:
      return "node " + node_names(limit.where);
    case Limit::Kind::kMachine:
      return "this machine";
    case Limit::Kind::kModule:
      return "module " + model.part_name(limit.where.front());
    case Limit::Kind::kLoop:
      return "the loop " + loop_text(limit.where);
    case Limit::Kind::kPath:
      break;
  }
  return "the path from the clock or a sensor through " + part_names(limit.where, " -> ");
}

}  // namespace myelin
