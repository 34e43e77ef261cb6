#pragma once

#include "consensus/replicated_log.h"
#include "protocol/entries.h"

namespace myelin {

// Members keep a chunk of entries in memory and send it to newcomers, and a chunk is a count of them. So a
// large entry is made to take up more positions.
inline void propose_padded(ReplicatedLog& log, const Entry& entry, std::size_t bytes_for_each_position,
                           Bytes outline = {}) {
  Bytes bytes = encode_entry(entry);
  for (std::size_t filler = bytes.size() / bytes_for_each_position; filler > 0; --filler)
    log.propose(encode_entry({}));
  outline.empty() ? log.propose(std::move(bytes))
                  : log.propose_outlined(std::move(bytes), std::move(outline));
}

}  // namespace myelin
