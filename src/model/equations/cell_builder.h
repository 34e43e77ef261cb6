// Makes a cell's graph from its texts.
#pragma once

#include "model/equations/methods.h"
#include "model/equations/syntax.h"

namespace myelin::equations {

// What the equations describe.
enum class Subject : std::uint8_t { kCell, kSynapse };
// In a synapse's on_pre, what is added to this is sent.
inline constexpr std::string_view kTargetName = "post";

// Why a parameter or a variable cannot be called so.
std::optional<std::string> name_fault(std::string_view name, Subject subject = Subject::kCell);

// Every text must outlive the builder. All calls throw TextError.
class CellBuilder {
 public:
  CellBuilder(std::vector<std::string> parameters, std::string_view equations,
              Subject subject = Subject::kCell);
  CellBuilder(const CellBuilder&) = delete;
  CellBuilder& operator=(const CellBuilder&) = delete;

  const std::vector<Variable>& variables() const { return cell_.variables; }

  void set_threshold(std::string_view text);
  void set_reset(std::string_view text) { cell_.reset = assignments_in(text, false); }
  void set_refractory(std::string_view text);
  void set_refractory(double time) { cell_.refractory = graph_.number(time).id; }
  // After set_refractory().
  void set_each_step(std::string_view text) {
    cell_.each_step = assignments_in(text, cell_.refractory.has_value());
  }
  void set_initial(std::size_t variable, std::string_view text);
  // Without a method, it takes the first of exact, euler and heun that fits. The cell has no name or
  // receptors yet.
  OwnCell finish(std::optional<Method> method);
  // The work that all this has taken.
  std::size_t node_visits() const { return node_visits_; }

 protected:
  enum class Randomness : std::uint8_t { kNone, kNoise, kDraws };

  Value build(const Expression& expression, Randomness allowed);
  // The value as these assignments leave it.
  Value after(Value value, const std::vector<Assignment>& assignments, std::string_view where);
  void assign(const Statement& statement, bool heeds_refractoriness, std::vector<Assignment>& assignments);
  std::vector<Assignment> assignments_in(std::string_view text, bool heeds_refractoriness);
  TextError error_in(const Misfit& misfit) const;

  OwnCell cell_;
  Graph graph_;
  std::uint32_t draws_ = 0;
  std::size_t node_visits_ = 0;

 private:
  std::string_view noun() const { return subject_ == Subject::kCell ? "cell" : "synapse"; }
  void check_size(std::string_view where) const;
  void check_flags(const Statement& statement) const;
  void declare(const Statement& statement);
  Value look_up(std::string_view name);
  Value define(const Statement& statement, std::string_view use);
  Value draw(const Token& token);
  bool is_written_as_condition(const Expression& expression) const;
  // Returns the nodes of `root`, and counts them as visited.
  std::vector<NodeIndex> visit(NodeIndex root, std::string_view where);

  Subject subject_;
  std::vector<Statement> statements_;
  std::map<std::string_view, Value> values_;
  std::map<std::string_view, const Statement*> definitions_;  // of the named expressions
  std::vector<std::string_view> being_defined_;
};

}  // namespace myelin::equations
