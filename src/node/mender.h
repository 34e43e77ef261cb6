#pragma once

#include "archive/inventory.h"
#include "store/chunk_store.h"
#include "store/file_fetcher.h"

namespace myelin {

// Replaces damaged files of a live run that no copy on this node looks after, such as the chunks that it got
// as a substitute. They may yet be needed, so they are fetched and not dropped. A snapshot's file goes only
// if the module's holders lack it too.
class Mender {
 public:
  explicit Mender(RunContext& context);

  // A chunk, a snapshot or a kept page.
  void mend(const archive::RepairUnit& unit);
  // False if it has not asked for that.
  bool receive(NodeId from, msg::Items& items);
  bool receive(NodeId from, msg::FileCopy& file);
  void poll();

 private:
  void hear(const FileFetcher::Attempt& attempt);

  RunContext& context_;
  std::set<std::pair<StreamId, std::int64_t>> chunks_;
  StreamId stream_ = 0;  // of the chunk in hand
  std::optional<ChunkStore> chunk_store_;
  std::set<FileId> files_;
  FileFetcher fetcher_;
  Lifeline lifeline_;
};

}  // namespace myelin
