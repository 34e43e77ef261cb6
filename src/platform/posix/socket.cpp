#include "platform/posix/socket.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>

namespace myelin::posix {
namespace {

constexpr int kTcpRtoMinUs = 45;  // Linux 6.15; older kernels refuse it and keep their 200 ms
// A kernel refuses less than two ticks of its own clock, so the last that it takes holds.
constexpr std::array kLeastResendWaitsUs{20'000, 8'000};

// Pacing does not help where the wire is slower than the pace, or several connections share it. Whatever is
// in flight beyond a round trip's worth then waits there, ahead of the frames (journal/stand-ins.md).
void limit_bytes_in_flight(int descriptor, std::int64_t bytes_per_second) {
  constexpr std::int64_t kLeast = 32 << 10;
  constexpr std::int64_t kMost = 200 << 10;  // that a kernel grants; a longer way keeps its own tuning
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_rtt == 0) return;
  const std::int64_t round_trip_bytes = bytes_per_second * info.tcpi_rtt / 1'000'000;
  // The kernel doubles it.
  const std::int64_t bytes = std::max({kLeast, 2 * std::int64_t{info.tcpi_pmtu}, round_trip_bytes * 2 / 3});
  if (bytes <= kMost) set_option(descriptor, SOL_SOCKET, SO_SNDBUF, static_cast<int>(bytes));
}

}  // namespace

void set_option(int descriptor, int level, int name, int value) {
  ::setsockopt(descriptor, level, name, &value, sizeof value);
}

void tune(Socket& socket, const Tolerance& tolerance) {
  const int descriptor = socket.native_handle();
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(tolerance.silence.count()));
  for (const int wait : kLeastResendWaitsUs) set_option(descriptor, IPPROTO_TCP, kTcpRtoMinUs, wait);
  set_option(descriptor, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  if (tolerance.bytes_per_second == 0 || remote_address(socket).is_loopback()) return;
  if (tolerance.paced) set_option(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, tolerance.bytes_per_second);
  limit_bytes_in_flight(descriptor, tolerance.bytes_per_second);
}

void close_on_exec(int descriptor) { ::fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

asio::ip::address remote_address(const Socket& socket) {
  std::error_code broken;
  const auto address = socket.remote_endpoint(broken).address();
  const bool mapped = address.is_v6() && address.to_v6().is_v4_mapped();
  return mapped ? asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6()) : address;
}

std::size_t largest_packet(Socket& socket) {
  int mtu = 0;
  socklen_t size = sizeof mtu;
  ::getsockopt(socket.native_handle(), IPPROTO_IP, IP_MTU, &mtu, &size);
  const int headers = remote_address(socket).is_v4() ? 28 : 48;
  return std::max(mtu - headers, 0);
}

std::optional<asio::ip::address> literal_address(const std::string& host) {
  if (host == "localhost") return asio::ip::address_v4::loopback();
  std::error_code error;
  const auto address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

}  // namespace myelin::posix
