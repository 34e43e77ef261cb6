#include "model/equations/syntax.h"

#include <tao/pegtl.hpp>
#include <utility>

#include "model/equations/own_cell.h"
#include "model/wording.h"

namespace myelin::equations {
namespace {

namespace peg = tao::pegtl;

// Precedence is Python's. No rule backs out of a part whose action has run.
namespace grammar {

struct Comment : peg::seq<peg::one<'#'>, peg::star<peg::not_one<'\n', '\r'>>> {};
struct Blanks : peg::star<peg::blank> {};
// An expression may go on in the next line, since no statement begins with an operator.
struct Gap : peg::star<peg::sor<peg::space, Comment, peg::seq<peg::one<'\\'>, peg::eol>>> {};

template <class Sign>
struct Operator : Sign {};
template <std::size_t kOperands, class Sign, class Operand>
struct Applied : peg::seq<Operator<Sign>, Gap, peg::must<Operand>> {};
template <class Sign, class Operand>
struct Chain : peg::seq<Operand, peg::star<Gap, Applied<2, Sign, Operand>>> {};

struct Disjunction;
struct Digits : peg::plus<peg::digit> {};
struct Number : peg::seq<peg::sor<peg::seq<Digits, peg::opt<peg::one<'.'>, peg::opt<Digits>>>,
                                  peg::seq<peg::one<'.'>, Digits>>,
                         peg::opt<peg::one<'e', 'E'>, peg::opt<peg::one<'+', '-'>>, Digits>> {};
struct Name : peg::identifier {};
struct Closing : peg::one<')'> {};
struct Argument : peg::seq<Disjunction, Gap> {};
struct Call
    : peg::seq<peg::at<peg::identifier, Blanks, peg::one<'('>>, Operator<peg::identifier>, Blanks,
               peg::one<'('>, Gap, peg::opt<Argument, peg::star<peg::one<','>, Gap, peg::must<Argument>>>,
               peg::must<Closing>> {};
struct Bracket : peg::seq<peg::one<'('>, Gap, peg::must<Disjunction>, Gap, peg::must<Closing>> {};
struct Signed;
struct Power
    : peg::seq<peg::sor<Number, Call, Name, Bracket>, peg::opt<Gap, Applied<2, peg::two<'*'>, Signed>>> {};
struct Signed : peg::sor<Applied<1, peg::one<'-', '+'>, Signed>, Power> {};
struct Product : Chain<peg::sor<peg::two<'/'>, peg::one<'*', '/', '%'>>, Signed> {};
struct Sum : Chain<peg::one<'+', '-'>, Product> {};
struct Relation : peg::sor<peg::seq<peg::one<'<', '>', '=', '!'>, peg::one<'='>>, peg::one<'<', '>'>> {};
struct Comparison : peg::seq<Sum, peg::opt<Gap, Applied<2, Relation, Sum>>> {};
struct Negation;
struct Negated : peg::seq<Negation> {};
struct Negation : peg::sor<Applied<1, peg::keyword<'n', 'o', 't'>, Negated>, Comparison> {};
struct Conjunction : Chain<peg::keyword<'a', 'n', 'd'>, Negation> {};
struct Disjunction : Chain<peg::keyword<'o', 'r'>, Conjunction> {};
struct Formula : peg::seq<Disjunction> {};

struct Target : peg::identifier {};
struct Differentiated : peg::identifier {};
struct ByTime : peg::seq<Blanks, peg::one<'/'>, Blanks, peg::keyword<'d', 't'>> {};
struct Derivative : peg::seq<peg::one<'d'>, peg::at<peg::identifier, ByTime>, Differentiated, ByTime> {};
struct Equals : peg::one<'='> {};
struct Unless : peg::seq<TAO_PEGTL_KEYWORD("unless"), Blanks, TAO_PEGTL_KEYWORD("refractory")> {};
struct Driven : peg::sor<TAO_PEGTL_KEYWORD("event-driven"), TAO_PEGTL_KEYWORD("clock-driven")> {};
struct Flag : peg::sor<Unless, Driven, TAO_PEGTL_KEYWORD("constant")> {};
struct Flags : peg::sor<Flag, peg::seq<peg::one<'('>, Blanks, peg::must<Flag>, Blanks, peg::must<Closing>>> {
};
struct Remark : peg::sor<peg::seq<peg::one<'1'>, Blanks, peg::opt<Flags>>, Flags> {};
struct Annotation : peg::seq<Gap, peg::one<':'>, Blanks, peg::must<Remark>> {};
struct RightSide : peg::seq<Blanks, peg::must<Equals>, Gap, peg::must<Formula>, peg::opt<Annotation>> {};
struct Equation
    : peg::sor<peg::seq<Derivative, RightSide>, peg::seq<Target, peg::sor<Annotation, RightSide>>> {};
struct Becomes : peg::seq<peg::opt<peg::one<'+', '-', '*', '/'>>, peg::one<'='>> {};
struct Change : peg::seq<Target, Blanks, peg::must<Becomes>, Gap, peg::must<Formula>> {};

struct LineEnd : peg::sor<peg::one<';', '\r'>, Comment, peg::eolf> {};
struct TextEnd : peg::eof {};
template <class Line>
struct Lines : peg::seq<Gap, peg::until<peg::eof, peg::must<Line>, Blanks, peg::must<LineEnd>, Gap>> {};
struct LoneFormula : peg::seq<Gap, peg::must<Formula>, Gap, peg::must<TextEnd>> {};

template <class Rule>
constexpr std::string_view kExpected = "a number, a name or (";
template <>
constexpr std::string_view kExpected<Closing> = "an operator or )";
template <>
constexpr std::string_view kExpected<Equals> = "=";
template <>
constexpr std::string_view kExpected<Becomes> = "=, +=, -=, *= or /=";
template <>
constexpr std::string_view kExpected<Flag> = "\"unless refractory\"";
template <>
constexpr std::string_view kExpected<Remark> = "\"unless refractory\" or 1, since numbers have no units here";
template <>
constexpr std::string_view kExpected<Equation> = "an equation such as dv/dt = -v / tau";
template <>
constexpr std::string_view kExpected<Change> = "an assignment such as v = -65";
template <>
constexpr std::string_view kExpected<LineEnd> = "an operator or the end of the line";
template <>
constexpr std::string_view kExpected<TextEnd> = "an operator or the end";

}  // namespace grammar

struct Parsed {
  std::vector<Statement> statements;
  std::vector<Token> open;  // operators and calls whose operands are being read
  std::size_t depth = 0;

  void emit(const Token& token) { statements.back().value.postfix.push_back(token); }
  void close(std::size_t more_arguments) {
    open.back().arguments += more_arguments;
    emit(open.back());
    open.pop_back();
  }
};

// What each rule does with the text that it has matched.
template <class Rule>
struct Matched {};
void take(Matched<grammar::Number> /*rule*/, std::string_view text, Parsed& out) {
  out.emit({Token::Kind::kNumber, text});
}
void take(Matched<grammar::Name> /*rule*/, std::string_view text, Parsed& out) {
  out.emit({Token::Kind::kName, text});
}
template <class Sign>
void take(Matched<grammar::Operator<Sign>> /*rule*/, std::string_view text, Parsed& out) {
  out.open.push_back({Token::Kind::kCall, text});
}
template <std::size_t kOperands, class Sign, class Operand>
void take(Matched<grammar::Applied<kOperands, Sign, Operand>> /*rule*/, std::string_view /*text*/,
          Parsed& out) {
  out.close(kOperands);
}
void take(Matched<grammar::Argument> /*rule*/, std::string_view /*text*/, Parsed& out) {
  ++out.open.back().arguments;
}
void take(Matched<grammar::Call> /*rule*/, std::string_view /*text*/, Parsed& out) { out.close(0); }
void take(Matched<grammar::Formula> /*rule*/, std::string_view text, Parsed& out) {
  out.statements.back().value.text = text;
}
void take(Matched<grammar::Target> /*rule*/, std::string_view text, Parsed& out) {
  out.statements.push_back({text});
}
void take(Matched<grammar::Differentiated> /*rule*/, std::string_view text, Parsed& out) {
  out.statements.push_back({text, true});
}
void take(Matched<grammar::Equals> /*rule*/, std::string_view text, Parsed& out) {
  out.statements.back().sign = text;
}
void take(Matched<grammar::Becomes> /*rule*/, std::string_view text, Parsed& out) {
  out.statements.back().sign = text;
}
void take(Matched<grammar::Unless> /*rule*/, std::string_view text, Parsed& out) {
  out.statements.back().unless_refractory = text;
}
void take(Matched<grammar::Driven> /*rule*/, std::string_view text, Parsed& out) {
  out.statements.back().driven = text;
}

template <class Rule>
struct Action : peg::nothing<Rule> {};

template <class Rule>
  requires requires(Parsed& out) { take(Matched<Rule>(), "", out); }
struct Action<Rule> {
  template <class Input>
  static void apply(const Input& in, Parsed& out) {
    take(Matched<Rule>(), in.string_view(), out);
  }
};

[[noreturn]] void fail_expecting(std::string_view expected, std::string_view rest) {
  const std::string_view found = rest.substr(0, rest.find_first_of("\r\n"));
  std::string cause =
      "expected " + std::string(expected) + ", but found " + (found.empty() ? "nothing" : in_quotes(found));
  if (found.starts_with('^')) cause += "; a power is written **";
  if (!found.empty() && static_cast<unsigned char>(found.front()) > 127)
    cause += ", whose first character is not ASCII";
  throw TextError(rest, cause);
}

template <class Rule>
struct Control : peg::normal<Rule> {
  // Every recursion of the grammar passes through one of these.
  static constexpr bool kNests =
      std::is_same_v<Rule, grammar::Signed> || std::is_same_v<Rule, grammar::Negated>;

  template <class Input>
  static void start(const Input& in, Parsed& out) {
    if (kNests && out.depth++ > kMostDepth)
      throw TextError({in.current(), in.end()}, past_limit(kMostDepth, "levels of nesting"));
  }
  template <class Input>
  static void success(const Input& /*in*/, Parsed& out) {
    out.depth -= kNests ? 1 : 0;
  }
  template <class Input>
  static void failure(const Input& in, Parsed& out) {
    success(in, out);
  }
  template <class Input>
  [[noreturn]] static void raise(const Input& in, Parsed& /*out*/) {
    fail_expecting(grammar::kExpected<Rule>, {in.current(), in.end()});
  }
};

template <class Rule>
std::vector<Statement> parse_as(std::string_view text, Parsed out = {}) {
  if (text.size() > kMostTextBytes) throw TextError(text, past_limit(kMostTextBytes, "bytes of text"));
  peg::memory_input<peg::tracking_mode::lazy> in(text.data(), text.size(), "");
  peg::parse<Rule, Action, Control>(in, out);
  return std::move(out.statements);
}

}  // namespace

Expression parse_expression(std::string_view text) {
  return parse_as<grammar::LoneFormula>(text, {.statements = {Statement()}}).front().value;
}

std::vector<Statement> parse_equations(std::string_view text) {
  return parse_as<grammar::Lines<grammar::Equation>>(text);
}

std::vector<Statement> parse_assignments(std::string_view text) {
  return parse_as<grammar::Lines<grammar::Change>>(text);
}

}  // namespace myelin::equations
