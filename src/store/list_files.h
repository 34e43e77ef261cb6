// The files that hold the synapse lists into a module. They never change.
#pragma once

#include "platform/files.h"
#include "protocol/list_file.h"

namespace myelin {

// The file's bytes, or none if it is missing or damaged.
Bytes read_list_piece(Files& files, RunId run, ModuleId module, std::uint32_t piece);
// Leaves a good file alone. Throws DecodeError unless `file` is that piece.
void write_list_piece(Files& files, RunId run, ModuleId module, std::uint32_t piece, ByteView file);
void write_list_pieces(Files& files, RunId run, const std::vector<msg::ListPiece>& pieces);

// Whether every piece is there and intact. They are added to `lists`, if given. Throws DecodeError.
bool read_lists(Files& files, const Setup& setup, ModuleId module, SynapseLists* lists = nullptr);
void remove_lists(Files& files, const Setup& setup, ModuleId module);

}  // namespace myelin
