#pragma once

#include <deque>

#include "archive/context.h"
#include "archive/messages.h"

namespace myelin::archive {

// Serves the calls of fork_calls.h to commands. A module's state may be larger than a message, so requests
// and answers travel in parts.
class ForkServer {
 public:
  explicit ForkServer(Context& context) : context_(context) {}

  void receive(Peer from, RunId run, ForkCall call);
  // Drops what belongs to commands that have gone.
  void poll();

 private:
  using Parts = std::deque<Bytes>;
  struct Exchange {
    Parts request;
    Parts answer;
    Nanos expires = 0;
  };

  void serve(Peer to, RunId run, Parts request);
  void send_part(Peer to, RunId run, Parts answer);
  Exchange& keep(Peer peer);

  Context& context_;
  std::map<Peer, Exchange> exchanges_;
  Lifeline lifeline_;
};

}  // namespace myelin::archive
