// The [[cell]] tables of a model file, and the receptors that its projections and stimuli name.
#pragma once

#include "model/equations/syntax.h"
#include "model/model.h"
#include "model/toml_field.h"

namespace myelin {

// Of a table's params, initial or receptors, if it has the key.
std::vector<Field> entries_at(const Field& table, std::string_view key, std::size_t most);
// Says where the error is, within whichever text of a [[cell]] or a [[synapse]] has it.
[[noreturn]] void fail_in_text(const Field& table, std::string_view kind, const equations::TextError& error);

// The cells that a model's populations may name: the built-in ones, its own, and the library's.
class CellReader {
 public:
  // `tables` have different names.
  explicit CellReader(const std::vector<Field>& tables);

  // Sets the cell of a population that takes so many steps in a tick. Returns the [[cell]] table with its
  // defaults, unless it is built in.
  std::optional<Field> read(const Field& name, std::uint32_t steps, Population& population);

 private:
  struct Defined {
    Field table;
    std::shared_ptr<const equations::OwnCell> cell;  // of the library's, only once it is used
  };

  std::map<std::string_view, Defined> defined_;
  std::size_t nodes_ = 0;
  std::size_t node_visits_ = 0;
};

// `given` is the key `receptor` of the table, if it has one.
Receptors read_receptors(const Field& table, const std::optional<Field>& given, const ModuleSpec& module,
                         const Group& targets);

}  // namespace myelin
