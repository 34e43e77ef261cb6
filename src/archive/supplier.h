#pragma once

#include "archive/disk_index.h"

namespace myelin::archive {

// Hands units of stored runs to a few other nodes at a time.
class Supplier {
 public:
  Supplier(Context& context, DiskIndex& index) : context_(context), index_(index) {}

  void receive(Peer from, RunId run, const PartRequest& request);
  void poll();

 private:
  struct Asker {
    RunId run = 0;
    PartRequest request;
    Nanos asked = 0;
    bool waits = true;  // or else it has yet to ask: the unit is packed while the last part travels
    // Neither, while the unit is being packed.
    std::unique_ptr<Upload> upload;
    std::optional<Part> part;
  };

  void load(Peer from, RunId run, const PartRequest& request);
  void answer(Peer to, RunId run, Part part);
  void offer(Peer to, Payload payload);

  Context& context_;
  DiskIndex& index_;
  std::map<Peer, Asker> askers_;
};

}  // namespace myelin::archive
