#include "engine/own/assembler.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

namespace myelin::engine {
namespace {

using equations::NodeIndex;
using equations::Op;

// With the first operand in the accumulator, and with the second.
const std::map<Op, std::array<Opcode, 2>> kOpcodes = {
    {Op::kNegate, {Opcode::kNegate}},
    {Op::kAbs, {Opcode::kAbs}},
    {Op::kSqrt, {Opcode::kSqrt}},
    {Op::kFloor, {Opcode::kFloor}},
    {Op::kExp, {Opcode::kExp}},
    {Op::kExprel, {Opcode::kExprel}},
    {Op::kLog, {Opcode::kLog}},
    {Op::kLog10, {Opcode::kLog10}},
    {Op::kSin, {Opcode::kSin}},
    {Op::kCos, {Opcode::kCos}},
    {Op::kNot, {Opcode::kNot}},
    {Op::kAdd, {Opcode::kAdd, Opcode::kAdd}},
    {Op::kSubtract, {Opcode::kSubtract, Opcode::kSubtractFrom}},
    {Op::kMultiply, {Opcode::kMultiply, Opcode::kMultiply}},
    {Op::kDivide, {Opcode::kDivide, Opcode::kDivideInto}},
    {Op::kLess, {Opcode::kLess, Opcode::kGreater}},
    {Op::kLessEqual, {Opcode::kLessEqual, Opcode::kGreaterEqual}},
    {Op::kEqual, {Opcode::kEqual, Opcode::kEqual}},
    {Op::kAnd, {Opcode::kAnd, Opcode::kAnd}},
    {Op::kOr, {Opcode::kOr, Opcode::kOr}},
    {Op::kPower, {Opcode::kPower}},
    {Op::kSelect, {Opcode::kSelect}}};

class Assembler {
 public:
  Assembler(const equations::Graph& graph, bool is_wide)
      : graph_(graph), in_registers_(is_wide ? ~equations::kConstants : leaves(Op::kUniform, Op::kTime)) {}

  Assembly run(const ProgramOutputs& outputs) && {
    std::vector<NodeIndex> roots = outputs.results;
    for (const equations::Assignment& assignment : outputs.assignments) roots.push_back(assignment.value);
    if (outputs.fires) roots.push_back(*outputs.fires);
    find_inputs(roots);

    for (const NodeIndex id : outputs.results) {
      evaluate(id);
      assembly_.results.push_back(store());
    }
    if (outputs.fires) {
      evaluate(*outputs.fires);
      assembly_.code.push_back({Opcode::kFire});
    }
    std::vector<Instruction> deferred;
    for (const auto [variable, value] : outputs.assignments) {
      evaluate(value);
      const Instruction assign{Opcode::kAssign, {variable}};
      if (variables_.contains(variable) && reads_left_[variables_[variable]] > 0) {
        deferred.insert(deferred.end(), {{Opcode::kLoad, {store()}}, assign});
      } else {
        assembly_.code.push_back(assign);
      }
    }
    assembly_.code.insert(assembly_.code.end(), deferred.begin(), deferred.end());
    return std::move(assembly_);
  }

 private:
  const equations::Node& node_of(NodeIndex id) const { return graph_.nodes()[id]; }
  bool is_input(NodeIndex id) const {
    return node_of(id).operands.empty() ||
           (graph_.leaves_of(id) & ~(equations::kConstants | leaves(Op::kTime))) == 0;
  }
  // A stored graph may name a variable in several nodes.
  NodeIndex canonical(NodeIndex id) {
    return node_of(id).op == Op::kVariable ? variables_.try_emplace(node_of(id).index, id).first->second : id;
  }

  // For a choice between the two sides of its own comparison, as min(), max() and clip() make.
  std::optional<Opcode> bound_in(NodeIndex id) const {
    if (node_of(id).op != Op::kSelect) return std::nullopt;
    const std::vector<NodeIndex>& choice = node_of(id).operands;
    const equations::Node& test = node_of(choice[0]);
    if (test.op != Op::kLess) return std::nullopt;
    if (test.operands == std::vector{choice[1], choice[2]}) return Opcode::kAtMost;
    if (test.operands == std::vector{choice[2], choice[1]}) return Opcode::kAtLeast;
    return std::nullopt;
  }
  std::vector<NodeIndex> operands_of(NodeIndex id) const {
    const std::vector<NodeIndex>& operands = node_of(id).operands;
    return bound_in(id) ? std::vector{operands[2], operands[1]} : operands;
  }

  void find_inputs(const std::vector<NodeIndex>& roots) {
    for (const NodeIndex id : roots) ++reads_left_[canonical(id)];
    for (const auto needed = graph_.needed_by(roots); const NodeIndex id : std::views::reverse(needed)) {
      if (is_input(id) || !reads_left_.contains(id)) continue;
      for (const NodeIndex operand : operands_of(id)) ++reads_left_[canonical(operand)];
    }
    for (const auto& [id, reads] : reads_left_) {
      if (!is_input(id)) continue;
      operand_of_[id] = assembly_.operands.size();
      assembly_.operands.push_back({.input = id});
      if ((graph_.leaves_of(id) & in_registers_) != 0)
        assembly_.operands.back().in_register = assembly_.registers++;
    }
  }

  // Depth first, so that most operations find an operand in the accumulator. Counts as a read of the root.
  void evaluate(NodeIndex root) {
    const auto is_due = [&](NodeIndex id) { return !is_input(id) && !computed_.contains(id); };
    for (std::vector<NodeIndex> path{root}; is_due(root);) {
      std::optional<NodeIndex> earliest;
      for (const NodeIndex operand : operands_of(path.back())) {
        if (is_due(operand)) earliest = std::min(operand, earliest.value_or(operand));
      }
      if (earliest) {
        path.push_back(*earliest);
      } else {
        compute(path.back());
        path.pop_back();
      }
    }
    read_into_accumulator(canonical(root));
  }

  void compute(NodeIndex id) {
    std::vector<NodeIndex> operands = operands_of(id);
    for (NodeIndex& operand : operands) operand = canonical(operand);
    const Op op = node_of(id).op;
    const bool swapped =
        operands.size() == 2 && operands[1] == accumulator_ && op != Op::kPower && op != Op::kSelect;
    Instruction instruction{bound_in(id).value_or(kOpcodes.at(op)[swapped ? 1 : 0])};
    if (swapped) std::swap(operands[0], operands[1]);
    if (instruction.opcode == Opcode::kSelect && is_plain_zero(node_of(operands[1]))) {
      instruction.opcode = Opcode::kZeroWhere;
      operands = {operands[2], operands[0]};
    }
    read_into_accumulator(operands[0]);
    spill();
    for (std::size_t place = 1; place < operands.size(); ++place) {
      instruction.operands[place - 1] = operand_of_.at(operands[place]);
      count_read(operands[place]);
    }
    append(instruction, operands.back());
    accumulator_ = id;
    computed_.insert(id);
  }

  // Decoding an instruction takes about as long as carrying it out, so the commonest runs of them become one.
  // The accumulator's value has been stored if it is needed again.
  void append(const Instruction& next, NodeIndex operand) {
    using enum Opcode;
    std::vector<Instruction>& code = assembly_.code;
    const auto follows = [&](Opcode opcode) { return !code.empty() && code.back().opcode == opcode; };
    const auto join_as = [&](Opcode opcode) {
      code.back() = {opcode, {code.back().operands[0], next.operands[0]}};
    };
    if (next.opcode == kMultiply && follows(kLoad)) return join_as(kLoadProduct);
    if (next.opcode == kAdd && follows(kMultiply)) return join_as(kMultiplyAdd);
    if (next.opcode != kAdd || !follows(kLoadProduct) || code.size() < 2) return code.push_back(next);
    Instruction& before = code[code.size() - 2];
    const bool was_put_aside = before.opcode == kStore && reads_left_[operand] == 0 &&
                               assembly_.operands[next.operands[0]].in_register == before.operands[0] &&
                               std::ranges::count(code.back().operands, next.operands[0]) == 0;
    if (!was_put_aside) return code.push_back(next);
    before = {kAddProduct, code.back().operands};
    code.pop_back();
  }

  static bool is_plain_zero(const equations::Node& node) {
    return node.op == Op::kNumber && node.number == 0 && !std::signbit(node.number);
  }

  void read_into_accumulator(NodeIndex id) {
    if (id != accumulator_) {
      spill();
      assembly_.code.push_back({Opcode::kLoad, {operand_of_.at(id)}});
      accumulator_ = id;
    }
    count_read(id);
  }

  void count_read(NodeIndex id) {
    if (--reads_left_[id] > 0 || !operand_of_.contains(id)) return;
    if (assembly_.operands[operand_of_[id]].in_register) spare_.push_back(operand_of_[id]);
  }

  // Keeps the accumulator's value if it is read again.
  void spill() {
    if (accumulator_ != kNothing && reads_left_[accumulator_] > 0 && !operand_of_.contains(accumulator_))
      operand_of_[accumulator_] = store();
  }

  // Returns the operand that then has the accumulator's value.
  std::uint32_t store() {
    if (spare_.empty()) {
      spare_.push_back(assembly_.operands.size());
      assembly_.operands.push_back({.in_register = assembly_.registers++});
    }
    const std::uint32_t operand = spare_.back();
    spare_.pop_back();
    assembly_.code.push_back({Opcode::kStore, {assembly_.operands[operand].in_register.value()}});
    return operand;
  }

  static constexpr NodeIndex kNothing = std::numeric_limits<NodeIndex>::max();

  const equations::Graph& graph_;
  const equations::Leaves in_registers_;
  Assembly assembly_;
  std::map<std::uint32_t, NodeIndex> variables_;
  std::map<NodeIndex, std::uint32_t> reads_left_;
  std::map<NodeIndex, std::uint32_t> operand_of_;
  std::set<NodeIndex> computed_;
  std::vector<std::uint32_t> spare_;  // operands in registers
  NodeIndex accumulator_ = kNothing;
};

}  // namespace

Assembly assemble(const equations::Graph& graph, const ProgramOutputs& outputs, bool is_wide) {
  return Assembler(graph, is_wide).run(outputs);
}

}  // namespace myelin::engine
