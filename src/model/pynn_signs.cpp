#include "model/pynn_signs.h"

#include <algorithm>

#include "model/cells.h"
#include "model/equations/graph.h"
#include "model/wiring.h"

namespace myelin {
namespace {

// Whether the variable, or one that it drives, acts on another with a force that varies, as in g*(e_rev - v).
bool conducts(const equations::OwnCell& cell, std::uint32_t variable) {
  using equations::Op;
  equations::Graph graph(cell.nodes);
  std::vector<std::uint32_t> driven = {variable};
  for (std::size_t next = 0; next < driven.size(); ++next) {
    const equations::Value cause = graph.leaf(Op::kVariable, driven[next]);
    for (std::uint32_t row = 0; row < cell.variables.size(); ++row) {
      const auto slope = cell.variables[row].slope;
      if (!slope || std::ranges::count(driven, row) != 0) continue;
      const auto linear = as_linear(graph.at(*slope), cause);
      if (!linear || linear->factor.is(0)) continue;
      const equations::NodeIndex own = graph.leaf(Op::kVariable, row).id;
      const auto has_own = [&](equations::NodeIndex root) {
        return std::ranges::count(graph.needed_by({&root, 1}), own) != 0;
      };
      if (has_own(linear->factor.id)) return true;
      // What the potential drives in turn, such as a gate, is no synapse.
      if (!cell.threshold || !has_own(*cell.threshold)) driven.push_back(row);
    }
  }
  return false;
}

// The same for a cell that works out its potential's slope in `each_step`, as PyNN's PointNeuron does. That
// is not linear in g, so this looks for the product g*(e_rev - v) itself.
bool conducts_in_each_step(const equations::OwnCell& cell, std::uint32_t variable) {
  using equations::NodeIndex;
  using equations::Op;
  if (!cell.threshold) return false;
  equations::Graph graph(cell.nodes);
  const auto reads = [&](NodeIndex root, std::uint32_t row) {
    const NodeIndex leaf = graph.leaf(Op::kVariable, row).id;
    return std::ranges::count(graph.needed_by({&root, 1}), leaf) != 0;
  };
  for (std::uint32_t potential = 0; potential < cell.variables.size(); ++potential) {
    const auto slope = cell.variables[potential].slope;
    if (!slope || !reads(*cell.threshold, potential)) continue;
    const auto is_force_on = [&](NodeIndex force, NodeIndex conductance) {
      return reads(force, potential) && !reads(force, variable) && reads(conductance, variable) &&
             !reads(conductance, potential);
    };
    for (const equations::Assignment& assignment : cell.each_step) {
      if (!reads(*slope, assignment.variable)) continue;
      for (const NodeIndex id : graph.needed_by({&assignment.value, 1})) {
        if (cell.nodes[id].op != Op::kMultiply) continue;
        const std::vector<NodeIndex>& factors = cell.nodes[id].operands;
        if (is_force_on(factors[0], factors[1]) || is_force_on(factors[1], factors[0])) return true;
      }
    }
  }
  return false;
}

// The sign of the weights that open the conductances of all those receptors, or 0 if there is none.
int opening_sign(const equations::OwnCell& cell, const Receptors& receptors) {
  int sign = 0;
  for (const equations::Receptor& receptor : cell.receptors) {
    const auto named = receptors.find(receptor.name);
    if (named == receptors.end() || named->second == 0) continue;
    const bool opens = conducts(cell, receptor.variable) || conducts_in_each_step(cell, receptor.variable);
    if (!opens || sign * named->second < 0) return 0;
    sign = named->second < 0 ? -1 : 1;
  }
  return sign;
}

}  // namespace

std::optional<std::string> convert_pynn_signs(PynnRemark remark, const ModuleSpec& target,
                                              Projection& projection) {
  std::vector<std::uint64_t>& synapses = projection.list.packed;
  const auto has_sign = [&](float sign) {
    return std::ranges::any_of(synapses,
                               [&](std::uint64_t packed) { return sign * unpacked(packed).weight > 0; });
  };
  const bool has_positive = has_sign(1);
  const bool has_negative = has_sign(-1);
  int factor = 0;
  for (const NeuronRange& range : projection.to.ranges) {
    const Population& population = population_of(target, range.first);
    const bool goes_by_sign = !population.own && spec_of(population.cell).has_conductances();
    if (remark == PynnRemark::kNone && goes_by_sign && has_positive && !has_negative)
      return "does not tell whether its conductances excite or inhibit: end its header in \"# excitatory\" "
             "or \"# inhibitory\"";
    if (remark != PynnRemark::kInhibitory) continue;
    // PyNN's inhibitory currents are negative already.
    const int wanted = population.own                  ? opening_sign(*population.own, projection.receptors)
                       : goes_by_sign || !has_negative ? -1
                                                       : 1;
    if (wanted == 0 || wanted == -factor)
      return "is marked as inhibitory, but it is unclear which sign inhibits its targets: name a receptor "
             "that is a "
             "conductance, or remove the remark and give the weights the sign that is meant";
    factor = wanted;
  }
  if (factor >= 0) return std::nullopt;
  for (std::uint64_t& packed : synapses) {
    ListedSynapse synapse = unpacked(packed);
    synapse.weight = -synapse.weight;
    packed = std::bit_cast<std::uint64_t>(synapse);
  }
  return std::nullopt;
}

}  // namespace myelin
