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

 private:
  RunContext& context_;
  std::map<ModuleId, Copy>& copies_;
  std::set<std::pair<NodeId, FileId>> reading_;  // nodes ask again, so one request of each is enough
  std::map<std::pair<NodeId, Channel>, LeavingAnswers<FileId>> leaving_;
  Lifeline lifeline_;
};

}  // namespace myelin
