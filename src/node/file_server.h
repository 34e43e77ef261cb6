#pragma once

#include <set>

#include "node/copy.h"
#include "node/leaving_answers.h"

namespace myelin {

// Hands other nodes the synapse lists, pages and snapshots that are on this node's disk, whether or not it
// still holds their module.
class FileServer {
 public:
  FileServer(RunContext& context, std::map<ModuleId, Copy>& copies) : context_(context), copies_(copies) {}

  void receive(NodeId from, const msg::FileRequest& request);
  void poll();

 private:
  // A large file, until its last piece has left.
  struct Offered {
    Channel channel = Channel::kFiles;
    Nanos asked = 0;
    std::unique_ptr<Upload> upload;
  };

  bool loses_messages(NodeId asker, const FileId& id);
  void offer(NodeId to, const FileId& id, Channel channel, Payload payload);

  RunContext& context_;
  std::map<ModuleId, Copy>& copies_;
  std::set<std::pair<NodeId, FileId>> reading_;  // nodes ask again, so one request of each is enough
  std::map<std::pair<NodeId, Channel>, LeavingAnswers<FileId>> leaving_;
  std::map<std::pair<NodeId, FileId>, Offered> offered_;
  std::map<std::pair<NodeId, ModuleId>, FileId> sent_whole_;  // the last
  std::map<NodeId, Nanos> in_pieces_until_;
  Lifeline lifeline_;
};

}  // namespace myelin
