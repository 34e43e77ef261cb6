#include "model/list_pieces.h"

#include <algorithm>

#include "base/errors.h"
#include "model/load.h"

namespace myelin {
namespace {

// Rows [first, last) of a projection's list.
struct PieceRows {
  std::uint32_t projection;
  std::size_t first;
  std::size_t last;
  const SynapseList& list;
  std::size_t rows;  // of that, with those that are kept apart
};

std::vector<PieceRows> rows_of_piece(const Model& model, ModuleId module, std::uint32_t piece) {
  std::vector<PieceRows> parts;
  std::size_t before = 0;
  for_each_list(model, [&](std::uint32_t index, ModuleId into, const auto& owner) {
    const std::size_t rows = into == module ? owner.list.size() + owner.rows_apart : 0;
    const std::size_t first = std::max(before, piece * kRowsInPiece);
    const std::size_t last = std::min(before + rows, (piece + 1) * kRowsInPiece);
    if (first < last) parts.push_back({index, first - before, last - before, owner.list, rows});
    before += rows;
  });
  return parts;
}

SynapseList slice(const SynapseList& list, std::size_t first, std::size_t last) {
  SynapseList part{.packed = {list.packed.data() + first, list.packed.data() + last}};
  if (!list.delay_highs.empty())
    part.delay_highs = {list.delay_highs.data() + first, list.delay_highs.data() + last};
  for (std::size_t index = std::ranges::upper_bound(list.ends, first) - list.ends.begin();; ++index) {
    part.sources.push_back(list.sources[index]);
    part.ends.push_back(std::min<std::size_t>(list.ends[index], last) - first);
    if (list.ends[index] >= last) return part;
  }
}

void extend(SynapseList& list, const SynapseList& part) {
  MYELIN_WELL_FORMED(list.sources.empty() || list.sources.back() <= part.sources.front());
  if (!list.sources.empty() && list.sources.back() == part.sources.front()) {
    list.sources.pop_back();
    list.ends.pop_back();
  }
  list.sources.insert(list.sources.end(), part.sources.begin(), part.sources.end());
  for (const std::uint32_t end : part.ends) list.ends.push_back(list.size() + end);
  MYELIN_WELL_FORMED(list.size() == 0 || list.delay_highs.empty() == part.delay_highs.empty());
  append(list.delay_highs, part.delay_highs);
  list.packed.insert(list.packed.end(), part.packed.begin(), part.packed.end());
}

}  // namespace

std::uint32_t count_pieces(const Model& model, ModuleId module) {
  std::size_t rows = 0;
  for_each_list(model, [&](std::uint32_t /*index*/, ModuleId into, const auto& owner) {
    if (into == module) rows += owner.list.size() + owner.rows_apart;
  });
  return (rows + kRowsInPiece - 1) / kRowsInPiece;
}

SynapseLists cut_piece(const Model& model, ModuleId module, std::uint32_t piece) {
  SynapseLists parts;
  for (const auto& [index, first, last, list, rows] : rows_of_piece(model, module, piece)) {
    MYELIN_CHECK(list.size() == rows);
    parts.emplace(index, slice(list, first, last));
  }
  return parts;
}

void join_piece(const Model& model, ModuleId module, std::uint32_t index, const SynapseLists& piece,
                SynapseLists& lists) {
  for (const auto& [projection, first, last, own, rows] : rows_of_piece(model, module, index)) {
    const auto part = piece.find(projection);
    SynapseList& list = lists[projection];
    MYELIN_WELL_FORMED(part != piece.end() && part->second.size() == last - first && list.size() == first);
    if (projection < model.projections.size()) check_decoded(model.projections[projection], part->second);
    MYELIN_WELL_FORMED(!part->second.sources.empty() &&
                       part->second.sources.size() == part->second.ends.size());
    list.packed.reserve(rows);
    extend(list, part->second);
  }
}

}  // namespace myelin
