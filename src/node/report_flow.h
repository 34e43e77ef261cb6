#pragma once

#include <map>

#include "base/types.h"

namespace myelin {

// Flow control for a node's reports. The kernel's buffers hide megabytes that a receiver has yet to read, and
// the input log's messages would wait behind those. So a receiver that owes a receipt gets no more.
class ReportFlow {
 public:
  // A later request only stands in for this one, in case it was lost.
  void ask(NodeId receiver, Nanos now) { asked_at_.try_emplace(receiver, now); }
  void receive_receipt(NodeId receiver, Nanos sent) {
    if (owes_receipt(receiver, sent)) forget(receiver);
  }
  void forget(NodeId receiver) { asked_at_.erase(receiver); }

  bool owes_receipt(NodeId receiver, Nanos asked_by) const {
    const auto asked = asked_at_.find(receiver);
    return asked != asked_at_.end() && asked->second <= asked_by;
  }

 private:
  std::map<NodeId, Nanos> asked_at_;
};

}  // namespace myelin
