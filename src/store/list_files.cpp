#include "store/list_files.h"

#include "base/errors.h"
#include "store/layout.h"

namespace myelin {

Bytes read_list_piece(Files& files, RunId run, ModuleId module, std::uint32_t piece) {
  try {
    Bytes file = files.read(layout::list_piece(run, module, piece));
    if (is_list_file(file, run, module, piece)) return file;
  } catch (const DiskError&) {
    return {};
  }
  return {};
}

void write_list_piece(Files& files, RunId run, ModuleId module, std::uint32_t piece, ByteView file) {
  MYELIN_WELL_FORMED(is_list_file(file, run, module, piece));
  if (read_list_piece(files, run, module, piece).empty())
    files.replace(layout::list_piece(run, module, piece), file);
}

void write_list_pieces(Files& files, RunId run, const std::vector<msg::ListPiece>& pieces) {
  for (const auto& [module, piece, file] : pieces) write_list_piece(files, run, module, piece, file);
}

bool read_lists(Files& files, const Setup& setup, ModuleId module, SynapseLists* lists) {
  for (std::uint32_t piece = 0, pieces = list_pieces(setup, module); piece < pieces; ++piece) {
    const Bytes file = read_list_piece(files, setup.id, module, piece);
    if (file.empty()) return false;
    if (lists != nullptr) join_list_file(setup, module, piece, file, *lists);
  }
  return true;
}

void remove_lists(Files& files, const Setup& setup, ModuleId module) {
  for (std::uint32_t piece = 0, pieces = list_pieces(setup, module); piece < pieces; ++piece)
    files.remove(layout::list_piece(setup.id, module, piece));
}

}  // namespace myelin
