// The synapse lists into one module, end to end in the order of their projections, then its carried state,
// and cut into pieces that are small enough to store and send one at a time.
#pragma once

#include "model/model.h"

namespace myelin {

inline constexpr std::size_t kRowsInPiece = 1U << 17U;  // part of the store format

// Calls visit(key in SynapseLists, module, owner) for all that has a `list` and `rows_apart`.
void for_each_list(auto& model, const auto& visit) {
  std::uint32_t key = 0;
  for (auto& projection : model.projections.plain) visit(key++, projection.to.module, projection);
  key = model.projections.size();  // a table has no lists
  for (ModuleId module = 0; model.carried && module < model.carried->states.size(); ++module)
    visit(key++, module, model.carried->states[module]);
}

// The same whether or not the model keeps its lists apart.
std::uint32_t count_pieces(const Model& model, ModuleId module);

// From a model that has its lists.
SynapseLists cut_piece(const Model& model, ModuleId module, std::uint32_t piece);

// Adds the next piece to `lists`. Throws DecodeError unless it fits the model.
void join_piece(const Model& model, ModuleId module, std::uint32_t index, const SynapseLists& piece,
                SynapseLists& lists);

}  // namespace myelin
