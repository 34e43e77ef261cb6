#pragma once

#include <deque>

#include "control/input_log/input_search.h"
#include "control/input_log/ledger.h"
#include "store/chunk_store.h"

namespace myelin {

// A late run seals samples long before its modules need them, and the ledger has no room for those. This
// gives them to it again as room comes, from the member's own copy of the log. After that it serves a search.
class SampleRereader {
 public:
  using Entries = std::deque<std::shared_ptr<const Bytes>>;

  SampleRereader(RunContext& context, Ledger& ledger, InputSearch& search, ChunkStore& store)
      : context_(context), ledger_(ledger), search_(search), store_(store) {}

  // `recent` are the ledger's last entries. Those before them are in chunks.
  void poll(const Entries& recent);

 private:
  // Null until its piece has been read.
  const Bytes* stored_entry(LogIndex index);

  RunContext& context_;
  Ledger& ledger_;
  InputSearch& search_;
  ChunkStore& store_;
  // Of chunks, by their first entries: those in which a backlog or the search goes on.
  std::map<LogIndex, std::vector<Bytes>> pieces_;
  bool reading_ = false;
  Nanos retry_at_ = INT64_MIN;
  Lifeline lifeline_;
};

}  // namespace myelin
