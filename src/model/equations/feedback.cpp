#include "model/equations/feedback.h"

#include <algorithm>

namespace myelin::equations {
namespace {

// `reads` has, for each variable, those that it is worked out from.
Variables on_cycles(std::vector<Variables> reads) {
  for (std::size_t between = 0; between < reads.size(); ++between) {
    for (Variables& read : reads) {
      if (read.test(between)) read |= reads[between];
    }
  }
  Variables found;
  for (std::size_t index = 0; index < reads.size(); ++index) found.set(index, reads[index].test(index));
  return found;
}

}  // namespace

Variables variables_under(const Graph& graph, NodeIndex root, std::initializer_list<Op> operations) {
  std::vector<NodeIndex> tops = graph.needed_by({&root, 1});
  std::erase_if(tops,
                [&](NodeIndex id) { return std::ranges::count(operations, graph.nodes()[id].op) == 0; });
  Variables found;
  for (const NodeIndex id : graph.needed_by(tops)) {
    if (graph.nodes()[id].op == Op::kVariable) found.set(graph.nodes()[id].index);
  }
  return found;
}

Feedback feedback_in(const OwnCell& cell, const Graph& graph) {
  std::vector<Variables> any(cell.variables.size());
  std::vector<Variables> direct(cell.variables.size());
  const auto add = [&](std::size_t variable, NodeIndex value, bool counts_itself) {
    Variables read = variables_under(graph, value, {Op::kVariable});
    if (!counts_itself) read.reset(variable);
    any[variable] |= read;
    direct[variable] |= read & ~variables_under(graph, value, {Op::kExp, Op::kExprel}).reset(variable);
  };
  for (const std::vector<Assignment>* list : {&cell.reset, &cell.each_step}) {
    for (const auto [variable, value] : *list) add(variable, value, true);
  }
  for (std::size_t index = 0; index < any.size(); ++index) {
    if (const std::optional<NodeIndex> slope = cell.variables[index].slope) add(index, *slope, false);
  }
  return {on_cycles(std::move(any)), on_cycles(std::move(direct))};
}

}  // namespace myelin::equations
