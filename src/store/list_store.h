#pragma once

#include <set>

#include "platform/lifeline.h"
#include "protocol/run_context.h"

namespace myelin {

// Keeps the synapse lists into one module whole on this node's disk, and reads them for building the module.
// It goes through the pieces in order, on a disk thread, and copies those that it lacks from other nodes.
class ListStore {
 public:
  ListStore(RunContext& context, ModuleId module);

  // How many pieces are not known to be on disk.
  std::uint32_t lacking() const { return pieces_ - intact_; }
  const std::string& error() const { return error_; }

  // Null until they have been read. Nothing is kept, so the next call begins to read them again.
  std::shared_ptr<const SynapseLists> take();
  // They are not wanted after all.
  void forgo() { read_.reset(); }
  // A read of this piece found nothing.
  void doubt(std::uint32_t piece);
  // For a node that no longer holds the module. Its homes keep them, since it will come back.
  void discard();

  // It is asked first.
  void fetch_from(NodeId source);
  void receive(NodeId from, msg::ListPiece& answer);
  void poll();

 private:
  void go_to(std::uint32_t piece);
  void visit(Bytes copied);
  void visited(bool good, const std::string& error);
  std::vector<NodeId> sources() const;
  void ask();

  RunContext& context_;
  const ModuleId module_;
  const std::uint32_t pieces_;
  std::uint32_t intact_ = 0;  // the pieces before this are on disk
  std::uint32_t next_ = 0;
  std::shared_ptr<SynapseLists> read_;  // the pieces before next_, if they are wanted
  bool on_disk_ = false;
  std::string error_;

  bool missing_ = false;  // next_ is not on disk
  std::size_t asks_ = 0;
  NodeId source_ = kNoNode;
  std::set<NodeId> also_lack_;
  Nanos due_ = 0;
  Lifeline lifeline_;
};

}  // namespace myelin
