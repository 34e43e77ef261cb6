// A fork's older chunks are its ancestors' files under further names, and so have their salts. Each disk
// notes whose they are, since chunks are also read and repaired where the setup is lost.
#pragma once

#include "platform/files.h"
#include "protocol/blocks.h"

namespace myelin {

// For RunOptions::ancestors of a fork from that tick.
std::vector<Ancestor> ancestors_of_fork(const Setup& parent, Tick at);

// The names of the empty files in layout::ancestors(), in order.
std::vector<std::string> ancestor_names(std::span<const Ancestor> ancestors);
// Throws DiskError.
void note_ancestors(Files& files, RunId run, std::span<const Ancestor> ancestors);
// The same, but a full disk does without. It then cannot read the chunks that it shares.
void mend_ancestors(Files& files, const Setup& setup);

// The run that first wrote that chunk.
RunId writer_of(std::span<const Ancestor> ancestors, RunId run, Tick start);
RunId writer_of(Files& files, RunId run, StreamId stream, std::int64_t start);

}  // namespace myelin
