#pragma once

#include "archive/fetcher.h"
#include "archive/fork_server.h"
#include "archive/offloader.h"
#include "archive/repair_coordinator.h"
#include "archive/supplier.h"
#include "protocol/inspection.h"

namespace myelin::archive {

// A node's part in keeping every stored run on two machines, whatever run it takes part in.
class Service {
 public:
  Service(Host& host, Peer self, std::vector<Machine> peers, NodeHooks hooks);

  // Throws DecodeError.
  void receive(Peer from, RunId run, ByteView bytes);
  // What `verify` or `status` has just found on this disk.
  void hear(RunId run, const msg::Inspect& request, const Inventory& found);
  // Of the open run: the entries of its log, and whether this node has written all that it has.
  using Stage = std::pair<std::int64_t, bool>;
  Nanos poll(OpenRun open, Stage stage);
  // Of the live run. Its files move to its archive only for as long as this is called.
  void attend(const ArchivePlace& place, Offloader::Keepers keepers) {
    offloader_.attend(place, std::move(keepers));
  }
  std::string archive_trouble(RunId run) const { return offloader_.trouble(run); }
  void add_peer(Machine peer);
  void set_retired(const std::string& name, bool retired);
  // The repair then copies from this disk, but neither to it nor counting it.
  void set_draining(bool draining) { draining_ = draining; }

 private:
  void handle(Peer from, RunId run, Message message);
  void send_catalog(Peer to, const CatalogRequest& request);
  void send_inventory(Peer to, RunId run, const InventoryRequest& request);
  void attend_stored(const Inventory& inventory);
  void erase(RunId run, bool done_elsewhere);

  Context context_;
  const NodeHooks hooks_;
  DiskIndex index_{context_, std::bind_front(&Service::attend_stored, this)};
  Offloader offloader_{context_, index_};
  Supplier supplier_{context_, index_};
  Fetcher fetcher_{context_, index_, hooks_};
  RepairCoordinator coordinator_{context_};
  Stage stage_;
  bool draining_ = false;
  ForkServer forks_{context_};
  std::set<Peer> askers_;  // that wait for a look
};

}  // namespace myelin::archive
