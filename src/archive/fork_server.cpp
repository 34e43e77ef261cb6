#include "archive/fork_server.h"

#include <utility>

#include "archive/fork_job.h"
#include "base/codec.h"

namespace myelin::archive {
namespace {

constexpr Nanos kPatience = 120 * kSecond;  // one part may be on its way for most of it
constexpr Nanos kTimeToRepeat = 30 * kSecond;

}  // namespace

// Used only on the disk lane.
struct ForkServer::Work {
  // No parts until the last.
  Parts step(Files& files) {
    Bytes joined;
    for (; !request.empty(); request.pop_front()) append(joined, request.front());
    if (!job) job.emplace(run, joined);
    const std::optional<ForkAnswer> found = job->step(files);
    if (!found) return {};
    job.reset();
    const Bytes answer = encode(*found);
    Parts cut;
    for (std::size_t offset = 0; offset < answer.size(); offset += kForkPartBytes)
      cut.push_back(fork_part(answer, offset));
    return cut;
  }

  RunId run = 0;
  Parts request;
  std::optional<ForkJob> job{};
};

void ForkServer::receive(Peer from, RunId run, ForkCall call) {
  if (call.continues && !exchanges_.contains(call.caller))
    return context_.send(from, run, ForkReply{.error = "it has waited too long for the command"});
  const auto [found, is_new] = exchanges_.try_emplace(call.caller);
  Exchange& exchange = found->second;
  // A later connection has a higher number.
  if (call.serial < exchange.serial || from < exchange.peer) return;
  exchange.peer = from;
  if (!is_new && !exchange.reply) return;
  if (!is_new && call.serial == exchange.serial) return reply(exchange, *exchange.reply);
  exchange.run = run;
  exchange.serial = call.serial;
  exchange.reply = ForkReply{};
  if (!call.continues) exchange.request.clear();
  if (!call.request.empty()) exchange.request.push_back(std::move(call.request));
  if (call.more) return reply(exchange, {});
  exchange.request.empty() ? send_part(exchange) : serve(call.caller, exchange);
}

// A user waits for it, so it is not paced like the upkeep. All large copies are made off the node's thread.
void ForkServer::serve(std::uint64_t caller, Exchange& exchange) {
  exchange.reply.reset();
  exchange.expires = kNever;
  go_on(caller, std::make_shared<Work>(exchange.run, std::exchange(exchange.request, {})));
}

void ForkServer::go_on(std::uint64_t caller, std::shared_ptr<Work> work) {
  lifeline_.on_disk(
      context_.host, DiskLane::kArchive, [work](Files& files) { return work->step(files); },
      [this, caller, work](Parts answer, const std::string& error) {
        if (answer.empty() && error.empty()) return go_on(caller, work);
        Exchange& served = exchanges_.at(caller);
        served.answer = std::move(answer);
        error.empty() ? send_part(served) : reply(served, {.error = error});
      });
}

void ForkServer::send_part(Exchange& exchange) {
  MYELIN_WELL_FORMED(!exchange.answer.empty());
  reply(exchange, {.answer = std::move(exchange.answer.front()), .more = exchange.answer.size() > 1});
  exchange.answer.pop_front();
}

void ForkServer::reply(Exchange& exchange, ForkReply reply) {
  context_.send(exchange.peer, exchange.run, reply);
  const bool goes_on = reply.more || !exchange.request.empty();
  exchange.reply = std::move(reply);
  exchange.expires = context_.host.now() + (goes_on ? kPatience : kTimeToRepeat);
  context_.wake = std::min(context_.wake, exchange.expires);
}

void ForkServer::poll() {
  std::erase_if(exchanges_, [&](const auto& exchange) { return exchange.second.expires <= context_.now; });
  for (const auto& [peer, exchange] : exchanges_) context_.wake = std::min(context_.wake, exchange.expires);
}

}  // namespace myelin::archive
