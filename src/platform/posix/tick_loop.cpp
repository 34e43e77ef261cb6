#include "platform/posix/tick_loop.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <utility>

namespace myelin::posix {
namespace {

// Many times what comes in a few ticks. A flood must not keep the actor from its poll.
constexpr int kMostInboxes = 8;

std::unique_ptr<PacketSocket> open_socket(const Endpoint& local) {
  try {
    return std::make_unique<PacketSocket>(local);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot use UDP port {} ({}), so frames go by TCP, which is slower", local.port(),
                 error.code().message());
    return nullptr;
  }
}

// What the calling thread has to send.
struct Outgoing {
  PacketBatch packets;
  Datagrams::Messages others;  // that the receiving thread must see to
};
thread_local Outgoing outgoing;

}  // namespace

TickLoop::TickLoop(unsigned threads, const std::vector<unsigned>& cores, const Endpoint& local,
                   std::size_t nodes, std::uint64_t seed, NodeThread node_thread)
    : node_thread_(std::move(node_thread)),
      socket_(open_socket(local)),
      datagrams_(nodes, socket_ != nullptr, seed,
                 [this](Peer from, ByteView datagram) {
                   if (actor_ && actor_->receive(from, datagram)) return;
                   prompt_until_ = now() + kSecond;
                   post_back([this, from, kept = Bytes(datagram.begin(), datagram.end())] {
                     node_thread_.receive(from, kept, std::nullopt);
                   });
                 }),
      compute_threads_(threads, cores),
      receiving_thread_(start_thread("receive", [this] { receive(); })) {}

void TickLoop::stop() {
  if (stopping_.exchange(true)) return;
  doorbell_.ring();
  receiving_thread_.join();
  compute_threads_.stop();
}

void TickLoop::receive() {
  ::prctl(PR_SET_TIMERSLACK, 1);
  wake_promptly();
  if (socket_) datagrams_.count_overflows_by([this] { return socket_->overflows(); });
  PacketInbox inbox;
  std::array<pollfd, 2> events{
      {{doorbell_.descriptor(), POLLIN}, {socket_ ? socket_->descriptor() : -1, POLLIN}}};
  for (Nanos wake = 0; !stopping_; wake = turn(inbox)) {
    asleep_until_ = wake;
    const Nanos left = tasks_.empty() ? std::clamp<Nanos>(wake - now(), 0, kSecond) : 0;
    const timespec limit{left / kSecond, left % kSecond};
    ::ppoll(events.data(), defers_ ? 1 : events.size(), &limit, nullptr);
    asleep_until_ = 0;
    if (events[0].revents != 0) doorbell_.silence();
    socket_ && (defers_ || events[1].revents != 0) ? socket_->receive(inbox) : inbox.clear();
  }
}

bool TickLoop::receive_from_client(PacketInbox& inbox, std::size_t slot) {
  const auto header = peek_header(inbox[slot]);
  if (!header || !is_client(header->sender)) return false;
  const ByteView message = clients_.receive(header->sender, inbox[slot], inbox.sender(slot));
  if (message.empty()) return true;
  prompt_until_ = now() + kSecond;
  // In this order, a stall between the two readings makes the packet seem later, never earlier.
  const Nanos age = inbox.age(slot);
  post_back([this, from = header->sender, kept = Bytes(message.begin(), message.end()),
             arrived = now() - age] { node_thread_.receive(from, kept, arrived); });
  return true;
}

void TickLoop::take_in(PacketInbox& inbox) {
  const Nanos began = now();
  for (std::size_t slot = 0; slot < inbox.size(); ++slot) {
    deferred_for_ = defers_ ? inbox.age(slot) : 0;
    if (!receive_from_client(inbox, slot)) datagrams_.receive(inbox[slot], began);
  }
  deferred_for_ = 0;
}

Nanos TickLoop::turn(PacketInbox& inbox) {
  for (const std::function<void()>& task : tasks_.take()) task();
  take_in(inbox);
  for (int read = 1; defers_ && inbox.size() == PacketInbox::kSlots && read < kMostInboxes; ++read) {
    socket_->receive(inbox);
    take_in(inbox);
  }
  defers_ = false;
  const Nanos wake = actor_ ? actor_->poll() : kNever;

  const Nanos time = now();
  datagrams_.send(std::exchange(outgoing.others, {}), time);
  std::vector<Datagrams::Overflow> overflows;
  const Nanos due = datagrams_.flush(time, outgoing.packets, overflows);
  send_packets(outgoing.packets);
  if (!overflows.empty()) {
    post_back([this, overflows = std::move(overflows)]() mutable {
      for (Datagrams::Overflow& overflow : overflows) node_thread_.carry(overflow);
    });
  }
  return std::min(wake, due);
}

// The thread is left asleep if it will wake by then anyway.
void TickLoop::post_by(Nanos time, std::function<void()> task) {
  tasks_.leave(std::move(task));
  if (asleep_until_ > time && asleep_until_.exchange(0) != 0) doorbell_.ring();
}

void TickLoop::with_datagrams(std::function<void(Datagrams&)> use) {
  post([this, use = std::move(use)] { use(datagrams_); });
}

void TickLoop::open_client(Peer client, const PacketKeys& keys) {
  post([this, client, keys] { clients_.open(client, keys); });
}

void TickLoop::close_client(Peer client) {
  post([this, client] { clients_.close(client); });
}

void TickLoop::add_traffic(MachineUse& use) const {
  if (socket_) socket_->add_traffic(use);
}

void TickLoop::drive(std::shared_ptr<TickActor> actor) {
  post([this, actor = std::move(actor)]() mutable {
    actor_ = std::move(actor);
    compute_threads_.work_for(actor_.get());
  });
}

// By way of the node's thread, since a pool's mutex may be held by a thread of low priority.
void TickLoop::compute(std::int64_t rank, std::function<void(Parallel&)> work, std::function<void()> done) {
  post_back([this, rank, work = std::move(work), done = std::move(done)]() mutable {
    node_thread_.compute(rank,
                         [this, work = std::move(work), done = std::move(done)](Parallel& parallel) mutable {
                           std::exchange(work, nullptr)(parallel);
                           post(std::move(done));
                         });
  });
}

void TickLoop::send(Peer to, Bytes datagram) {
  if (is_client(to)) clients_.send(to, datagram, outgoing.packets);
  if (!datagrams_.try_to_send(to, datagram, now(), outgoing.packets))
    outgoing.others.emplace_back(to, std::move(datagram));
}

void TickLoop::flush() {
  send_packets(outgoing.packets);
  if (outgoing.others.empty()) return;
  const Nanos time = now();
  const Nanos due = time + datagrams_.least_delay(outgoing.others);
  post_by(due, [this, time, messages = std::exchange(outgoing.others, {})]() mutable {
    datagrams_.send(std::move(messages), time);
  });
}

void TickLoop::send_packets(PacketBatch& packets) {
  if (packets.empty()) return;
  for (const NodeId node : socket_->send(packets))
    with_datagrams([node](Datagrams& datagrams) { datagrams.narrow(node); });
}

}  // namespace myelin::posix
