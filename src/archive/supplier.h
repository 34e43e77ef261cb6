#pragma once

#include "archive/disk_index.h"

namespace myelin::archive {

// Hands units of stored runs to other nodes, a part at a time. It has only a few in memory.
class Supplier {
 public:
  Supplier(Context& context, DiskIndex& index) : context_(context), index_(index) {}

  void receive(Peer from, RunId run, const PartRequest& request);
  void poll();

 private:
  struct Packed {
    std::optional<Bytes> file;
    Digest digest = 0;
    std::vector<Bytes> next_chunks;
  };
  struct Parcel {
    RunId run = 0;
    PartRequest request;
    Nanos asked = 0;
    std::optional<Packed> packed;
  };

  void load(Peer asker, RunId run, const PartRequest& request);
  void answer(Peer asker);

  Context& context_;
  DiskIndex& index_;
  std::map<Peer, Parcel> parcels_;
};

}  // namespace myelin::archive
