// The Asio types in use, and the settings of a socket.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <optional>
#include <string>

#include "base/types.h"

namespace myelin::posix {

// Naming the executor spares every operation the type-erased one.
using Executor = asio::io_context::executor_type;
using Socket = asio::basic_stream_socket<asio::ip::tcp, Executor>;
using Clock = std::chrono::steady_clock;
using Timer = asio::basic_waitable_timer<Clock, asio::wait_traits<Clock>, Executor>;

// How much a connection bears from the other side before it closes.
struct Tolerance {
  std::chrono::milliseconds silence;  // with data or a keep-alive probe unanswered
  std::size_t backlog_bytes;
  int bytes_per_second = 0;  // between machines, with little more in flight than that needs; 0 for no limit
  bool paced = true;         // or else it may go faster, where the round trip is short
};

// Sent at once, a new holder's blocks or a reader's chunks would queue ahead of the frames on the same wire.
inline constexpr int kBulkBytesPerSecond = 25'000'000;

// Dialling again finds a healed network sooner than TCP's doubling waits do.
inline constexpr Tolerance kUrgentTolerance{std::chrono::seconds(1), 64 << 20};
inline constexpr Tolerance kBulkTolerance{std::chrono::seconds(3), 256 << 20, kBulkBytesPerSecond};
// The input log must keep up with its sensors, and a member that returns must gain on them.
inline constexpr Tolerance kInputLogTolerance{std::chrono::seconds(3), 256 << 20, kBulkBytesPerSecond, false};
// A reader of the record may stop to think.
inline constexpr Tolerance kClientTolerance{std::chrono::seconds(30), 64 << 20, kBulkBytesPerSecond};

// A failure is ignored: a connection that is already broken refuses options, and its next read says why.
void set_option(int descriptor, int level, int name, int value);
void tune(Socket& socket, const Tolerance& tolerance);
void close_on_exec(int descriptor);

// Where a connection leads, with an IPv4 address always in its own form. Unspecified once it is broken.
asio::ip::address remote_address(const Socket& socket);
// The most that a UDP packet can carry unfragmented along a connection's route. 0 once it is broken.
std::size_t largest_packet(Socket& socket);

// Nothing for a name that needs a look-up.
std::optional<asio::ip::address> literal_address(const std::string& host);

}  // namespace myelin::posix
