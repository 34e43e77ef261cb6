#pragma once

#include <sys/socket.h>

#include <asio/ip/udp.hpp>
#include <atomic>
#include <memory>

#include "platform/machine_times.h"
#include "platform/posix/packet.h"
#include "platform/posix/socket.h"

namespace myelin::posix {

using Endpoint = asio::ip::udp::endpoint;

// Packets that one thread is about to send.
class PacketBatch {
 public:
  // Room for a packet, which must be filled before the next call.
  std::span<std::uint8_t> add(NodeId node, const Endpoint& to, std::size_t bytes);
  bool empty() const { return packets_.empty(); }

 private:
  friend class PacketSocket;
  struct Packet {
    NodeId node;
    Endpoint to;
    std::size_t offset;
    std::size_t size;
  };

  std::vector<Packet> packets_;
  Bytes bytes_;
};

// Packets that one thread has received.
class PacketInbox {
 public:
  static constexpr std::size_t kSlots = 32;

  PacketInbox();
  std::size_t size() const { return count_; }
  void clear() { count_ = 0; }
  std::span<std::uint8_t> operator[](std::size_t slot) {
    return {(*room_)[slot].data(), headers_[slot].msg_len};
  }
  const Endpoint& sender(std::size_t slot) const { return senders_[slot]; }
  // How long ago the kernel got it, or 0 if that is in doubt.
  Nanos age(std::size_t slot) const;

 private:
  friend class PacketSocket;
  // For the largest packets. Only the pages that packets reach take memory.
  using Room = std::array<std::array<std::uint8_t, kMaxPacketBytes>, kSlots>;

  std::unique_ptr<Room> room_ = std::make_unique_for_overwrite<Room>();
  std::array<iovec, kSlots> slots_{};
  std::array<mmsghdr, kSlots> headers_{};
  std::array<Endpoint, kSlots> senders_;
  alignas(cmsghdr) std::array<std::array<char, CMSG_SPACE(sizeof(timespec))>, kSlots> stamps_{};
  std::size_t count_ = 0;
};

// A node's UDP port, for any number of threads at once. One system call moves many packets, and IP never
// fragments one.
class PacketSocket {
 public:
  // Throws std::system_error if the port cannot be had.
  explicit PacketSocket(const Endpoint& local);

  int descriptor() { return socket_.native_handle(); }
  // Empties `batch`. What the kernel does not take at once is lost. Returns the nodes to which the route has
  // become too narrow.
  std::vector<NodeId> send(PacketBatch& batch);
  // Overwrites `inbox` with what has come, as far as it has room.
  void receive(PacketInbox& inbox);
  // The packets so far for which the kernel had no room.
  std::uint32_t overflows();
  void add_traffic(MachineUse& use);

 private:
  asio::io_context unused_{1};  // never run: the node's own would wake for every packet
  asio::basic_datagram_socket<asio::ip::udp, Executor> socket_;
  alignas(64) std::atomic<std::uint64_t> packets_ = 0;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::atomic<std::uint64_t> unsent_ = 0;
};

}  // namespace myelin::posix
