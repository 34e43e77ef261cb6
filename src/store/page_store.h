#pragma once

#include <deque>

#include "store/file_fetcher.h"
#include "store/tail.h"

namespace myelin {

// Keeps the pages of one copy's checkpoints on this node's disk. It writes those that the copy makes, fetches
// those that it needs and lacks, and removes those before the tail's base. A checkpoint is *whole* if all of
// its pages are on disk, as one without pages always is.
class PageStore {
 public:
  // Before so many wait for the disk, the copy must stop computing.
  static constexpr std::size_t kMostWaiting = 32;

  // `held` is what release() has given on this node, so that those pages need not be read again.
  PageStore(RunContext& context, ModuleId module, std::vector<Tick> held = {});
  std::vector<Tick> release() const { return doubted_ || !to_survey_.empty() ? std::vector<Tick>() : held_; }

  void write(const PageFilePtr& page);
  std::size_t waiting() const { return waiting_ + failed_.size(); }
  // Calls `done` with the file, or with none if it turns out damaged.
  void read(const FileId& id, std::function<void(Bytes)> done);

  std::size_t lacking(const Checkpoint& checkpoint) const;
  bool has(const FileId& id) const { return has(id.number); }
  // The newest whole one at or before `tick`, or null.
  CheckpointPtr whole_by(const Tail& tail, Tick tick) const;
  // The one whose pages it is fetching, or null.
  const CheckpointPtr& target() const { return target_; }
  // No checkpoint of the tail that is early enough can be made whole: the other holders lack its pages too.
  bool lost(const Tail& tail) const;
  bool idle() const { return waiting() == 0; }
  const std::string& error() const;

  // A read of it found nothing.
  void doubt(const FileId& id);
  // Reads them all again.
  void doubt_all() { doubted_ = true; }
  // That node is copying pages from this one on, so they stay for a while.
  void lend(NodeId to, const FileId& id);
  // For a node that no longer holds the module.
  void discard();

  void fetch_from(NodeId source);
  void receive(NodeId from, msg::FileCopy& answer);
  // `computed` is where this copy's runner is, if it has one.
  void poll(const Tail& tail, bool held, std::optional<Tick> computed);

 private:
  struct Setbacks {
    unsigned rounds = 0;  // of asking in vain, since a page was last found
    unsigned silences = 0;
    std::set<Tick> denied;
  };

  bool has(Tick page) const { return std::ranges::binary_search(held_, page); }
  void hold(Tick page);
  Tick settled() const;
  HolderRole role() const { return context_.placement.role(module_, context_.self); }
  void survey();
  void choose_target(const Tail& tail, const CheckpointPtr& begun, std::optional<Tick> computed);
  void fetch(bool trickles);
  void hear(const FileFetcher::Attempt& attempt);
  void remove_old(const Tail& tail);
  void remove_before(Tick tick);

  RunContext& context_;
  const ModuleId module_;
  std::vector<Tick> held_;  // the pages that are known to be on disk, in order
  bool surveyed_ = false;
  bool doubted_ = false;
  std::deque<FileId> to_survey_;  // the first is being read

  std::size_t waiting_ = 0;
  std::vector<PageFilePtr> failed_;
  Nanos retry_at_ = 0;
  std::string error_;

  NodeId source_ = kNoNode;
  CheckpointPtr target_;
  std::map<Tick, Setbacks> setbacks_;  // by checkpoint
  std::deque<FileFetcher> fetchers_;

  std::map<NodeId, std::pair<Tick, Nanos>> lent_;  // from which page, and until when
  Tick removed_before_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
