#include "archive/fork_server.h"

#include <utility>

#include "archive/fork_calls.h"

namespace myelin::archive {
namespace {

constexpr Nanos kPatience = 60 * kSecond;

}  // namespace

ForkServer::Exchange& ForkServer::keep(Peer peer) {
  Exchange& exchange = exchanges_[peer];
  exchange.expires = context_.host.now() + kPatience;
  context_.wake = std::min(context_.wake, exchange.expires);
  return exchange;
}

void ForkServer::receive(Peer from, RunId run, ForkCall call) {
  if (call.continues && !exchanges_.contains(from))
    return context_.send(from, run, ForkReply{.error = "it has waited too long for the command"});
  Exchange& exchange = keep(from);
  if (!call.continues) exchange.request.clear();
  if (!call.request.empty()) exchange.request.push_back(std::move(call.request));
  if (call.more) return context_.send(from, run, ForkReply{});
  Exchange whole = std::move(exchanges_.extract(from).mapped());
  if (whole.request.empty()) return send_part(from, run, std::move(whole.answer));
  serve(from, run, std::move(whole.request));
}

// A user waits for it, so it is not paced like the upkeep. All large copies are made off the node's thread.
void ForkServer::serve(Peer to, RunId run, Parts request) {
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive,
      [run, parts = std::make_shared<Parts>(std::move(request))](Files& files) {
        Bytes joined;
        for (; !parts->empty(); parts->pop_front()) append(joined, parts->front());
        const Bytes answer = serve_encoded(files, run, joined);
        Parts cut;
        for (std::size_t offset = 0; offset < answer.size(); offset += kForkPartBytes)
          cut.push_back(fork_part(answer, offset));
        return cut;
      },
      [this, to, run](Parts answer, const std::string& error) {
        error.empty() ? send_part(to, run, std::move(answer))
                      : context_.send(to, run, ForkReply{.error = error});
      });
}

void ForkServer::send_part(Peer to, RunId run, Parts answer) {
  MYELIN_WELL_FORMED(!answer.empty());
  context_.send(to, run, ForkReply{.answer = std::move(answer.front()), .more = answer.size() > 1});
  answer.pop_front();
  if (!answer.empty()) keep(to).answer = std::move(answer);
}

void ForkServer::poll() {
  std::erase_if(exchanges_, [&](const auto& exchange) { return exchange.second.expires <= context_.now; });
  for (const auto& [peer, exchange] : exchanges_) context_.wake = std::min(context_.wake, exchange.expires);
}

}  // namespace myelin::archive
