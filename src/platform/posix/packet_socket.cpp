#include "platform/posix/packet_socket.h"

#include <linux/sock_diag.h>
#include <spdlog/spdlog.h>

#include <asio/ip/v6_only.hpp>
#include <cstring>

#include "base/errors.h"
#include "platform/host.h"

namespace myelin::posix {
namespace {

constexpr int kBufferBytes = 4 << 20;

// Linux cuts the size down to the `limit` without an error.
template <class Option, class AnySocket>
void size_buffer(AnySocket& socket, const char* limit) {
  Option size(kBufferBytes);
  socket.set_option(size);
  socket.get_option(size);
  if (size.value() >= kBufferBytes) return;
  spdlog::warn(
      "{0} holds a UDP buffer to {1} bytes, so bursts will lose packets and be late: "
      "raise it with `sysctl -w {0}={2}`",
      limit, size.value(), kBufferBytes);
}

}  // namespace

std::span<std::uint8_t> PacketBatch::add(NodeId node, const Endpoint& to, std::size_t bytes) {
  MYELIN_CHECK(bytes <= kMaxPacketBytes);
  packets_.push_back({node, to, bytes_.size(), bytes});
  bytes_.resize(bytes_.size() + bytes);
  return std::span(bytes_).last(bytes);
}

PacketInbox::PacketInbox() {
  for (std::size_t slot = 0; slot < kSlots; ++slot) {
    slots_[slot] = {(*room_)[slot].data(), kMaxPacketBytes};
    headers_[slot].msg_hdr = {.msg_name = senders_[slot].data(),
                              .msg_namelen = static_cast<socklen_t>(senders_[slot].capacity()),
                              .msg_iov = &slots_[slot],
                              .msg_iovlen = 1,
                              .msg_control = stamps_[slot].data(),
                              .msg_controllen = stamps_[slot].size()};
  }
}

Nanos PacketInbox::age(std::size_t slot) const {
  const cmsghdr* control = CMSG_FIRSTHDR(&headers_[slot].msg_hdr);
  if (control == nullptr) return 0;
  timespec stamp{};
  timespec now{};
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  ::clock_gettime(CLOCK_REALTIME, &now);
  const Nanos age = (now.tv_sec - stamp.tv_sec) * kSecond + now.tv_nsec - stamp.tv_nsec;
  return age > 0 && age < kLongestKnownWait ? age : 0;
}

PacketSocket::PacketSocket(const Endpoint& local) : socket_(unused_, local.protocol()) {
  const int descriptor = socket_.native_handle();
  close_on_exec(descriptor);
  size_buffer<Socket::receive_buffer_size>(socket_, "net.core.rmem_max");
  size_buffer<Socket::send_buffer_size>(socket_, "net.core.wmem_max");
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (local.address().is_v6()) {
    set_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
    socket_.set_option(asio::ip::v6_only(false));
  }
  socket_.bind(local);
}

std::vector<NodeId> PacketSocket::send(PacketBatch& batch) {
  constexpr std::size_t kInOneCall = 32;
  std::array<iovec, kInOneCall> bodies;
  std::array<mmsghdr, kInOneCall> headers;
  std::vector<NodeId> narrowed;
  for (std::span left(batch.packets_); !left.empty();) {
    const std::size_t count = std::min(left.size(), kInOneCall);
    for (std::size_t index = 0; index < count; ++index) {
      PacketBatch::Packet& packet = left[index];
      bodies[index] = {&batch.bytes_[packet.offset], packet.size};
      headers[index].msg_hdr = {.msg_name = packet.to.data(),
                                .msg_namelen = static_cast<socklen_t>(packet.to.size()),
                                .msg_iov = &bodies[index],
                                .msg_iovlen = 1};
    }
    const int sent = ::sendmmsg(descriptor(), headers.data(), count, MSG_DONTWAIT);
    if (sent < 0 && errno == EMSGSIZE) narrowed.push_back(left.front().node);
    if (sent < 0 && errno != EMSGSIZE) ++unsent_;
    left = left.subspan(std::max(sent, 1));
  }
  packets_ += batch.packets_.size();
  bytes_ += batch.bytes_.size();
  batch.packets_.clear();
  batch.bytes_.clear();
  return narrowed;
}

void PacketSocket::receive(PacketInbox& inbox) {
  const int count =
      ::recvmmsg(descriptor(), inbox.headers_.data(), PacketInbox::kSlots, MSG_DONTWAIT, nullptr);
  inbox.count_ = std::max(count, 0);
}

std::uint32_t PacketSocket::overflows() {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  ::getsockopt(descriptor(), SOL_SOCKET, SO_MEMINFO, counts.data(), &size);
  return counts[SK_MEMINFO_DROPS];
}

void PacketSocket::add_traffic(MachineUse& use) {
  use.packets += packets_;
  use.sent_kb += bytes_ / 1000;
  use.unsent += unsent_;
  use.unread += overflows();
}

}  // namespace myelin::posix
