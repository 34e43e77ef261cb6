// The commands that start, resume and stop a run. Each is repeated until it has taken effect.
#pragma once

#include "client/cluster/cluster_view.h"

namespace myelin {

class Commands {
 public:
  Commands(const Setup& setup, const ClusterView& cluster) : setup_(setup), cluster_(cluster) {}

  // To each node, until NodeView::opened has its answer. A node that may have restarted since its first
  // Open is not told again that it is founding the run: it may have voted, and lost its disk.
  void open(bool founding);
  // Until the progress has another clock.
  void resume(msg::Resume resume);
  // Until the run is over.
  void stop();
  // Until it is called with nothing.
  void restore(std::optional<msg::Restoring> restoring) { restoring_ = std::move(restoring); }

  void receive(NodeId from, const msg::ParcelRequest& request) { requests_.emplace_back(from, request); }
  void poll(Outbox& out);

 private:
  NodeId only_other_founder(NodeId node) const;
  bool cannot_have_voted(NodeId node) const;
  bool awaits_other_founder(NodeId node) const;
  bool is_open(NodeId node) const;
  void send_opens(Outbox& out);
  void send_pieces(Outbox& out);
  void send_restoring(Outbox& out);

  struct Sent {
    Nanos again = 0;
    std::int64_t disconnections = 0;
    std::optional<std::int64_t> disconnections_at_first;
    std::optional<Parcel> parcel;  // a large Open, until its last piece has left or the connection ends
    Nanos turn_until = 0;
  };

  const Setup& setup_;
  const ClusterView& cluster_;
  struct Opening {
    bool founding = false;
    Bytes setup_file;  // once needed
  };
  std::optional<Opening> open_;
  std::vector<Sent> opens_;  // by node
  std::vector<std::pair<NodeId, msg::ParcelRequest>> requests_;
  std::optional<msg::Resume> resume_;
  std::optional<msg::Restoring> restoring_;
  Nanos restoring_at_ = 0;
  bool stopping_ = false;
  Nanos next_ = 0;
};

}  // namespace myelin
