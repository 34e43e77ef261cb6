// A piece of a module's synapse lists as a file's bytes. It is the same on every disk, and travels as it is.
#pragma once

#include "protocol/messages.h"

namespace myelin {

// None in a run whose every node has all the lists in its setup.
std::uint32_t list_pieces(const Setup& setup, ModuleId module);

// Those of the modules whose home the node is, from a setup that has its lists.
std::vector<msg::ListPiece> list_pieces_for(const Setup& setup, NodeId node);

Bytes list_file(ByteView record, RunId run, ModuleId module, std::uint32_t piece);
bool is_list_file(ByteView file, RunId run, ModuleId module, std::uint32_t piece);

// Adds the next piece to `lists`. Throws DecodeError.
void join_list_file(const Setup& setup, ModuleId module, std::uint32_t piece, ByteView file,
                    SynapseLists& lists);

}  // namespace myelin
