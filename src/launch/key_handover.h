// How a launched node gets the cluster's key. A launcher such as srun passes its standard input on in the
// clear, so that has only a ticket, and the key follows over a connection of its own.
#pragma once

#include <thread>

#include "client/cluster/cluster_file.h"

namespace myelin {

// Whoever reads it cannot read that connection, whose own keys are agreed afresh, nor give the node another
// key.
struct KeyTicket {
  Bytes secret;      // of the connection
  Bytes key_digest;  // of the secret and the key
  MYELIN_FIELDS(secret, key_digest)
};

// Offers the key to those nodes, on a thread of its own, until each has taken it.
class KeyOffer {
 public:
  KeyOffer(const ClusterFile& cluster, std::span<const NodeId> nodes);
  const KeyTicket& ticket() const { return ticket_; }

 private:
  KeyTicket ticket_;
  std::jthread thread_;
};

// Listens at the node's address until the key comes. Throws RunError, also if it has not within `patience`.
Bytes await_key(const NodeSpec& node, const std::filesystem::path& data, const KeyTicket& ticket,
                Nanos patience, const std::function<void()>& on_listening);

}  // namespace myelin
