#pragma once

#include "archive/fetcher.h"
#include "archive/fork_server.h"
#include "archive/repair_coordinator.h"
#include "archive/supplier.h"
#include "protocol/inspection.h"

namespace myelin::archive {

// A node's part in keeping every stored run on two machines, whatever run it takes part in.
class Service {
 public:
  // `leave` takes the node out of that run, if it is in it, before files are removed or rewritten.
  Service(Host& host, Peer self, std::vector<Machine> peers, const std::function<void(RunId)>& leave);

  // Throws DecodeError.
  void receive(Peer from, RunId run, ByteView bytes);
  // What `verify` or `status` has just found on this disk.
  void hear(RunId run, const msg::Inspection& found);
  // Changes soon after the run's files do. 0 while that is not known.
  Digest version(RunId run) const { return index_.digest(run); }
  // Of the open run: the entries of its log, and whether this node has written all that it has.
  using Stage = std::pair<std::int64_t, bool>;
  Nanos poll(OpenRun open, Stage stage);

 private:
  void handle(Peer from, RunId run, Message message);
  void send_catalog(Peer to, const CatalogRequest& request);
  void send_inventory(Peer to, RunId run, const InventoryRequest& request);
  void erase(RunId run);

  Context context_;
  std::function<void(RunId)> leave_;
  DiskIndex index_{context_};
  Supplier supplier_{context_, index_};
  Fetcher fetcher_;
  RepairCoordinator coordinator_{context_};
  Stage stage_;
  ForkServer forks_{context_};
  std::set<Peer> askers_;  // that wait for a look
};

}  // namespace myelin::archive
