#include "model/equations/functions.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/equations/syntax.h"
#include "model/wording.h"

// No statement here builds two operands of one operation: the compiler would choose their order, and with it
// the model's bytes.
namespace myelin::equations {
namespace {

using Arguments = std::span<const Value>;

constexpr double kMostMultipliedPower = 64;

Value is_below(Value a, double b) { return operation(Op::kLess, a, a.graph->number(b)); }

// Gives `b` if `takes_b` holds, which it does not if either is NaN. A variable's NaN must not be lost.
Value one_of(Value a, Value b, Value (*takes_b)(Value, Value)) {
  if (a.is_constant() && b.node().op != Op::kNumber) std::swap(a, b);
  const Value chosen = if_else(takes_b(a, b), b, a);
  return b.is_constant() ? chosen : if_else(operation(Op::kEqual, b, b), chosen, b);
}

Value least_of(Value a, Value b) {
  return one_of(a, b, [](Value x, Value y) { return operation(Op::kLess, y, x); });
}
Value most_of(Value a, Value b) {
  return one_of(a, b, [](Value x, Value y) { return operation(Op::kLess, x, y); });
}
Value whole_quotient(Value a, Value b) { return operation(Op::kFloor, operation(Op::kDivide, a, b)); }
Value ceiling(Value a) { return -operation(Op::kFloor, -a); }

Value exp_minus_one(Value a) {
  const Value finite = most_of(a, a.graph->number(-64));
  return finite * operation(Op::kExprel, finite);
}

Value truncated(Value a) {
  if (is_condition(a.node().op)) return a;
  const Value size = operation(Op::kFloor, operation(Op::kAbs, a));
  const Value negative = is_below(a, 0);
  return if_else(negative, -size, size);
}

Value hyperbolic_tangent(Value a) {
  const Value fall = exp_minus_one(operation(Op::kAbs, a) * -2);
  const Value below_zero = fall / (fall + 2);
  const Value negative = is_below(a, 0);
  return if_else(negative, below_zero, -below_zero);
}

Value sign_of(Value a) {
  const Value negative = is_below(a, 0);
  return is_below(-a, 0) - negative;
}

Value tangent(Value a) {
  const Value sine = operation(Op::kSin, a);
  return sine / operation(Op::kCos, a);
}

Value hyperbolic_sine(Value a) {
  const Value rising = exp_minus_one(a);
  return (rising - exp_minus_one(-a)) * 0.5;
}

Value hyperbolic_cosine(Value a) {
  const Value rising = operation(Op::kExp, a);
  return (rising + operation(Op::kExp, -a)) * 0.5;
}

Value whole_power(Value base, unsigned exponent) {
  if (exponent == 0) return base.graph->number(1);
  const Value root = whole_power(base, exponent / 2);
  return exponent % 2 == 0 ? root * root : root * root * base;
}

Value power(Value base, Value exponent) {
  const Value one = base.graph->number(1);
  if (exponent.is(0.5)) return operation(Op::kSqrt, base);
  if (const double number = exponent.node().number;
      exponent.is(std::floor(number)) && std::abs(number) <= kMostMultipliedPower) {
    const Value product = whole_power(base, static_cast<unsigned>(std::abs(number)));
    return number < 0 ? one / product : product;
  }
  const Value size = operation(Op::kPower, operation(Op::kAbs, base), exponent);
  // A negative base has only whole powers.
  const Value undefined = operation(Op::kSqrt, -one);
  const Value is_whole = operation(Op::kEqual, exponent, operation(Op::kFloor, exponent));
  const Value parity = exponent - operation(Op::kFloor, exponent * 0.5) * 2;
  const Value of_negative = size * if_else(is_whole, one - parity * 2, undefined);
  const Value result = if_else(is_below(base, 0), of_negative, size);
  return if_else(operation(Op::kEqual, exponent, base.graph->number(0)), one, result);
}

template <Op kOp>
Value plain(Arguments x) {
  return x.size() == 1 ? operation(kOp, x[0]) : operation(kOp, x[0], x[1]);
}

struct Function {
  std::string_view name;
  std::size_t arguments;
  Value (*build)(Arguments);
  bool takes_conditions = false;
};

const std::vector<Function>& functions() {
  static const std::vector<Function> all = {
      {"+", 1, [](Arguments x) { return x[0]; }},
      {"-", 1, plain<Op::kNegate>},
      {"+", 2, plain<Op::kAdd>},
      {"-", 2, plain<Op::kSubtract>},
      {"*", 2, plain<Op::kMultiply>},
      {"/", 2, plain<Op::kDivide>},
      {"//", 2, [](Arguments x) { return whole_quotient(x[0], x[1]); }},
      {"%", 2, [](Arguments x) { return x[0] - whole_quotient(x[0], x[1]) * x[1]; }},
      {"**", 2, [](Arguments x) { return power(x[0], x[1]); }},
      {"<", 2, plain<Op::kLess>},
      {"<=", 2, plain<Op::kLessEqual>},
      {">", 2, [](Arguments x) { return operation(Op::kLess, x[1], x[0]); }},
      {">=", 2, [](Arguments x) { return operation(Op::kLessEqual, x[1], x[0]); }},
      {"==", 2, plain<Op::kEqual>},
      {"!=", 2, [](Arguments x) { return operation(Op::kNot, plain<Op::kEqual>(x)); }},
      {"not", 1, plain<Op::kNot>, true},
      {"and", 2, plain<Op::kAnd>, true},
      {"or", 2, plain<Op::kOr>, true},
      {"abs", 1, plain<Op::kAbs>},
      {"sign", 1, [](Arguments x) { return sign_of(x[0]); }},
      {"sqrt", 1, plain<Op::kSqrt>},
      {"exp", 1, plain<Op::kExp>},
      {"exprel", 1, plain<Op::kExprel>},
      {"expm1", 1, [](Arguments x) { return exp_minus_one(x[0]); }},
      {"log", 1, plain<Op::kLog>},
      {"log10", 1, plain<Op::kLog10>},
      {"sin", 1, plain<Op::kSin>},
      {"cos", 1, plain<Op::kCos>},
      {"tan", 1, [](Arguments x) { return tangent(x[0]); }},
      {"sinh", 1, [](Arguments x) { return hyperbolic_sine(x[0]); }},
      {"cosh", 1, [](Arguments x) { return hyperbolic_cosine(x[0]); }},
      {"tanh", 1, [](Arguments x) { return hyperbolic_tangent(x[0]); }},
      {"floor", 1, plain<Op::kFloor>},
      {"ceil", 1, [](Arguments x) { return ceiling(x[0]); }},
      {"int", 1, [](Arguments x) { return truncated(x[0]); }},
      {"min", 2, [](Arguments x) { return least_of(x[0], x[1]); }},
      {"max", 2, [](Arguments x) { return most_of(x[0], x[1]); }},
      {"clip", 3, [](Arguments x) { return least_of(most_of(x[0], x[1]), x[2]); }},
  };
  return all;
}

}  // namespace

Value call(std::string_view name, Arguments arguments) {
  const auto named = std::ranges::find(functions(), name, &Function::name);
  if (named == functions().end()) {
    std::vector<std::string_view> known = {"rand", "randn"};
    for (const Function& function : functions()) {
      if (function.name.front() >= 'a' && !function.takes_conditions) known.push_back(function.name);
    }
    throw TextError(name, unknown_name("function", name, known));
  }
  const auto found = std::find_if(named, functions().end(), [&](const Function& function) {
    return function.name == name && function.arguments == arguments.size();
  });
  if (found == functions().end()) {
    throw TextError(name, fmt::format("{} takes {} argument{}, not {}", name, named->arguments,
                                      named->arguments == 1 ? "" : "s", arguments.size()));
  }
  if (found->takes_conditions &&
      !std::ranges::all_of(arguments, [](Value x) { return is_condition(x.node().op); }))
    throw TextError(name, fmt::format("\"{}\" takes conditions such as v > 0, not numbers", name));
  return found->build(arguments);
}

}  // namespace myelin::equations
