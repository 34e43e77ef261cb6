#include "protocol/list_file.h"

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

std::vector<msg::ListPiece> list_files_for(const Setup& setup, NodeId node) {
  std::vector<msg::ListPiece> files;
  for (ModuleId module = 0; module < setup.plan.homes.size(); ++module) {
    if (std::ranges::count(setup.plan.homes[module], node) == 0) continue;
    for (std::uint32_t piece = 0, pieces = list_pieces(setup, module); piece < pieces; ++piece) {
      const Bytes record = encode(cut_piece(setup.model, setup.model.part(module).module, piece));
      files.push_back(
          {module, piece, single_record_file(FileKind::kLists, record, salt_of(setup.id, module, piece))});
    }
  }
  return files;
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
