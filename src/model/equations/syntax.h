// The text of equations, conditions and resets, parsed but with no name looked up.
#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace myelin::equations {

struct TextError : std::runtime_error {
  // `where` is a piece of the text that was parsed.
  TextError(std::string_view where, const std::string& cause) : runtime_error(cause), place(where) {}
  std::string_view place;
};

// Its end counts too.
inline bool lies_in(std::string_view place, std::string_view text) {
  return std::less_equal()(text.begin(), place.begin()) && std::less_equal()(place.begin(), text.end());
}

// Every view here is of the parsed text, and so also says where it stands.
struct Token {
  enum class Kind : std::uint8_t { kNumber, kName, kCall };
  Kind kind = Kind::kName;
  std::string_view text;  // an operator is a call too
  std::size_t arguments = 0;
};

struct Expression {
  std::string_view text;
  std::vector<Token> postfix;
};

struct Statement {
  std::string_view name;
  bool is_differential = false;
  std::string_view sign;  // "=", "+=" and so on, or empty if the name is only declared
  Expression value;
  std::string_view unless_refractory;  // empty if it is not so marked
  std::string_view driven;             // likewise, for Brian2's event-driven and clock-driven
};

// All throw TextError.
Expression parse_expression(std::string_view text);
std::vector<Statement> parse_equations(std::string_view text);
std::vector<Statement> parse_assignments(std::string_view text);

}  // namespace myelin::equations
