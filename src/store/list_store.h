#pragma once

#include "store/file_fetcher.h"

namespace myelin {

// Keeps the synapse lists into one module whole on this node's disk, and reads them for building the module.
// It goes through the pieces in order.
class ListStore {
 public:
  ListStore(RunContext& context, ModuleId module);

  // How many pieces are not known to be on disk.
  std::uint32_t lacking() const { return pieces_ - intact_; }
  const std::string& error() const { return fetcher_.error(); }

  // Null until they have been read. Nothing is kept, so the next call begins to read them again.
  std::shared_ptr<const SynapseLists> take();
  // They are not wanted after all.
  void forgo() { read_.reset(); }
  // A read of this piece found nothing.
  void doubt(std::int64_t piece);
  // For a node that no longer holds the module. Its homes keep them, since it will come back.
  void discard();

  void fetch_from(NodeId source) { fetcher_.fetch_from(source); }
  void receive(NodeId from, msg::FileCopy& answer) { fetcher_.receive(from, answer); }
  // A copy without the module's state fails no run for them: whoever recomputes that brings them along.
  void poll(bool has_state = true) {
    has_state_ = has_state;
    fetcher_.poll();
  }

 private:
  void go_to(std::uint32_t piece);
  void hear(const FileFetcher::Attempt& attempt);

  RunContext& context_;
  const ModuleId module_;
  const std::uint32_t pieces_;
  std::uint32_t intact_ = 0;  // the pieces before this are on disk
  std::uint32_t next_ = 0;
  Nanos lost_since_ = kNever;
  bool has_state_ = true;
  bool had_state_ = true;               // after the last round of asking
  std::shared_ptr<SynapseLists> read_;  // the pieces before next_, if they are wanted
  FileFetcher fetcher_;
  Lifeline lifeline_;
};

}  // namespace myelin
