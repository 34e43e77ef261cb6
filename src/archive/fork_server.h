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
    Peer peer = 0;  // of the last call, as are the next three
    RunId run = 0;
    std::uint64_t serial = 0;
    std::optional<ForkReply> reply;  // none while the disk is at work
    Parts request;
    Parts answer;
    Nanos expires = 0;
  };

  struct Work;

  void serve(std::uint64_t caller, Exchange& exchange);
  void go_on(std::uint64_t caller, std::shared_ptr<Work> work);
  void send_part(Exchange& exchange);
  void reply(Exchange& exchange, ForkReply reply);

  Context& context_;
  std::map<std::uint64_t, Exchange> exchanges_;  // by caller
  Lifeline lifeline_;
};

}  // namespace myelin::archive
