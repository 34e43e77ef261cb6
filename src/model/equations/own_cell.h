// A cell that the model defines by equations. It is data: a graph of arithmetic, with no loops, calls or
// addresses. docs/guide/own-cells.md has the language.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace myelin::equations {

// In one cell.
inline constexpr std::size_t kMostTextBytes = 65'536;  // of each text
inline constexpr std::size_t kMostDepth = 64;
inline constexpr std::size_t kMostNodes = 4096;
// Fitting a method goes through each equation once for each variable or noise in it. Assignments and initial
// values may take as many again.
inline constexpr std::size_t kMostNodeVisits = 1 << 21;
inline constexpr std::size_t kMostVariables = 64;
inline constexpr std::size_t kMostNames = 256;  // of parameters, and of named expressions
inline constexpr std::size_t kMostReceptors = 32;

using NodeIndex = std::uint32_t;

// The numbers are part of the format, and a number divided by 32 is the count of operands. Each operation
// rounds its own result, so code that does several in one pass gives the same bits. A condition is 1 or 0.
enum class Op : std::uint8_t {
  kNumber = 0,
  kParameter = 1,
  kVariable = 2,
  kCurrent = 3,
  kTime = 4,
  kStepLength = 5,
  kUniform = 6,  // the cell's draw of this index in this step
  kNoise = 7,    // white noise, from the draw of this index and the next
  // These two occur only in a StepGraph.
  kArrivals = 8,
  kPropagator = 9,
  kWasRefractory = 10,  // at the end of the last step. It occurs only in `each_step`

  kNegate = 32,
  kAbs = 33,
  kSqrt = 34,
  kFloor = 35,
  kExp = 36,
  kExprel = 37,
  kLog = 38,
  kSin = 39,
  kCos = 40,
  kNot = 41,
  kLog10 = 42,

  kAdd = 64,
  kSubtract = 65,
  kMultiply = 66,
  kDivide = 67,
  kLess = 68,
  kLessEqual = 69,
  kEqual = 70,
  kAnd = 71,
  kOr = 72,
  kPower = 73,  // of a base that is not negative

  kSelect = 96,
};

struct Node {
  Op op = Op::kNumber;
  std::vector<NodeIndex> operands;  // all earlier in the graph
  std::uint32_t index = 0;          // of the parameter, variable, draw, receptor or propagator
  double number = 0;
  MYELIN_FIELDS(op, operands, index, number)
};

struct Variable {
  std::string name;
  std::optional<NodeIndex> slope;  // without one, only arrivals and resets change it
  bool unless_refractory = false;
  std::optional<NodeIndex> initial;  // for populations that give no value
  MYELIN_FIELDS(name, slope, unless_refractory, initial)
};

struct NamedExpression {
  std::string name;
  NodeIndex value = 0;
  MYELIN_FIELDS(name, value)
};

struct Receptor {
  std::string name;
  std::uint32_t variable = 0;
  MYELIN_FIELDS(name, variable)
};

// Those of one list happen at once: every value is worked out before any is stored.
struct Assignment {
  std::uint32_t variable = 0;
  NodeIndex value = 0;
  MYELIN_FIELDS(variable, value)
};

enum class Method : std::uint8_t { kExact, kEuler, kExponentialEuler, kRk2, kRk4, kHeun };

struct OwnCell {
  std::string name;
  std::vector<Node> nodes;
  std::vector<std::string> parameters;
  std::vector<Variable> variables;
  std::vector<NamedExpression> expressions;  // those that can be probed
  std::vector<Receptor> receptors;
  Method method = Method::kEuler;
  std::optional<NodeIndex> threshold;
  std::vector<Assignment> reset;
  std::optional<NodeIndex> refractory;  // a time, or a condition
  std::vector<Assignment> each_step;    // at its start
  MYELIN_FIELDS(name, nodes, parameters, variables, expressions, receptors, method, threshold, reset,
                refractory, each_step)
};

// Whether a receptor adds to it.
bool receives(const OwnCell& cell, std::uint32_t variable);
// Whether a step does anything with its arrivals after adding them. If not, the next step adds them at its
// start, which is the same arithmetic and lets a module run a tick further.
bool takes_arrivals_at_once(const OwnCell& cell);
// Whether a probe of that variable or expression sees a step's arrivals.
bool shows_arrivals(const OwnCell& cell, std::string_view name);

// These throw DecodeError.
void check_nodes(const std::vector<Node>& nodes, std::size_t parameters, std::size_t variables);
void check_decoded(const OwnCell& cell);

}  // namespace myelin::equations
