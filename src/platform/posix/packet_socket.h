#pragma once

#include <sys/socket.h>

#include <asio/ip/udp.hpp>
#include <functional>
#include <random>

#include "platform/posix/packet.h"
#include "platform/posix/socket.h"

namespace myelin::posix {

// A node's UDP port. One system call moves many packets, and none is ever fragmented.
class PacketSocket {
 public:
  using Endpoint = asio::ip::udp::endpoint;

  struct Handlers {
    std::function<void(std::span<std::uint8_t> packet)> received;
    std::function<void(NodeId)> too_large;  // the path to that node has narrowed, and a packet was lost
  };

  // Throws std::system_error if the port cannot be had.
  PacketSocket(asio::io_context& io, const Endpoint& local, Handlers handlers);

  // Room for a packet, which must be filled before the next call.
  std::span<std::uint8_t> add(NodeId node, const Endpoint& to, std::size_t bytes);
  // Sends what was added. What the kernel does not take at once is lost.
  void flush();
  // Drops later packets by chance.
  void lose(double chance, std::uint64_t seed);

 private:
  static constexpr std::size_t kBatch = 32;

  struct Outgoing {
    NodeId node;
    Endpoint to;
    iovec bytes;
  };

  void await_packets();
  void receive();

  asio::basic_datagram_socket<asio::ip::udp, Executor> socket_;
  Handlers handlers_;
  std::minstd_rand random_;
  std::bernoulli_distribution lost_{0};

  // Room for the largest packets. Only the pages that packets reach take memory.
  using Slots = std::array<std::array<std::uint8_t, kMaxPacketBytes>, kBatch>;
  std::unique_ptr<Slots> inbox_ = std::make_unique_for_overwrite<Slots>();
  std::unique_ptr<Slots> outbox_ = std::make_unique_for_overwrite<Slots>();
  std::array<iovec, kBatch> inbox_slots_{};
  std::array<mmsghdr, kBatch> incoming_{};
  std::vector<Outgoing> outgoing_;
};

}  // namespace myelin::posix
