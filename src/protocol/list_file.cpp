#include "protocol/list_file.h"

#include <map>

#include "base/codec.h"
#include "base/hash.h"
#include "model/list_pieces.h"
#include "platform/record_file.h"

namespace myelin {
namespace {

// So that a piece cannot pass for another.
Digest salt_of(RunId run, ModuleId module, std::uint32_t piece) {
  return hash(bytes_of(std::vector{module, piece}), run);
}

}  // namespace

std::uint32_t list_pieces(const Setup& setup, ModuleId module) {
  return setup.lists_apart ? count_pieces(setup.model, setup.model.part(module).module) : 0;
}

std::vector<msg::ListPiece> list_pieces_for(const Setup& setup, NodeId node) {
  std::map<ModuleId, std::vector<ModuleId>> parts_here;  // by module
  for (ModuleId part = 0; part < setup.plan.homes.size(); ++part) {
    if (std::ranges::count(setup.plan.homes[part], node) > 0)
      parts_here[setup.model.part(part).module].push_back(part);
  }
  std::vector<msg::ListPiece> pieces;
  for (const auto& [module, parts] : parts_here) {
    for (std::uint32_t piece = 0, count = list_pieces(setup, parts.front()); piece < count; ++piece)
      pieces.push_back({parts, piece, encode(cut_piece(setup.model, module, piece))});
  }
  return pieces;
}

Bytes list_file(ByteView record, RunId run, ModuleId module, std::uint32_t piece) {
  return single_record_file(FileKind::kLists, record, salt_of(run, module, piece));
}

bool is_list_file(ByteView file, RunId run, ModuleId module, std::uint32_t piece) {
  return single_record(file, FileKind::kLists, salt_of(run, module, piece)).has_value();
}

void join_list_file(const Setup& setup, ModuleId module, std::uint32_t piece, ByteView file,
                    SynapseLists& lists) {
  const auto record = single_record(file, FileKind::kLists, salt_of(setup.id, module, piece));
  MYELIN_WELL_FORMED(record);
  join_piece(setup.model, setup.model.part(module).module, piece, decode<SynapseLists>(*record), lists);
}

}  // namespace myelin
