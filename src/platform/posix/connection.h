#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "platform/posix/framing.h"
#include "platform/posix/greeting.h"
#include "platform/posix/socket.h"
#include "platform/posix/task_thread.h"
#include "platform/posix/tls.h"

namespace myelin::posix {

// One encrypted stream of messages. It works in slices of tens of microseconds, and lets the rest of the
// loop run between them. It closes itself unless establish() is called within a few seconds.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using OnClosed = std::function<void(const std::string& reason)>;
  using OnMessage = std::function<void(ByteView)>;  // may throw DecodeError, which closes the connection

  struct Opening {
    std::function<void()> secured;  // optional
    std::function<void(const Greeting&)> greeted;
    OnClosed closed;
  };

  Connection(Socket socket, const TlsContext& tls, TaskThread& handshakes, Side side);

  // Calls no handler before it returns.
  void start(Opening opening);
  void greet(const Greeting& greeting);
  // Without `on_notice`, a notice closes the connection.
  void establish(const Tolerance& tolerance, OnMessage on_message, OnClosed on_closed,
                 OnMessage on_notice = nullptr);
  // From now on it sends in small slices, and takes turns with the connections that share `next_turn`.
  void trickle(Clock::time_point& next_turn) { next_turn_ = &next_turn; }
  // From now on it sends only a little while that holds. A link that is full would be shared equally.
  void give_way(std::function<bool()> others_wait) { others_wait_ = std::move(others_wait); }
  bool established() const { return on_message_ != nullptr; }

  Socket& socket() { return socket_; }
  const TlsSession& tls() const { return tls_; }
  SendQueue& queue() { return queue_; }
  std::size_t backlog() { return queue_.bytes() + tls_.output().size(); }
  std::uint64_t bytes_received() const { return bytes_received_; }
  // Starts sending the queue, or closes the connection if it is too long.
  void flush();

  void close(const std::string& reason);
  // Closes without calling a handler.
  void abandon();

 private:
  static constexpr std::size_t kSliceBytes = 64 << 10;

  void read();
  void shake_hands();
  void finish_step(bool secured, const std::string& failure);
  void digest();
  bool deliver_some();
  void write();
  void write_slice_at(Clock::time_point turn, std::size_t bytes);
  void write_slice(std::size_t bytes);

  Socket socket_;
  Timer deadline_;  // of the opening, and later of its turn
  TaskThread& handshakes_;
  TlsSession tls_;
  Opening opening_;
  OnMessage on_message_;
  OnMessage on_notice_;
  OnClosed on_closed_;
  Tolerance tolerance_ = kUrgentTolerance;

  Clock::time_point* next_turn_ = nullptr;
  std::function<bool()> others_wait_;

  SendQueue queue_;
  MessageReader reader_;
  ByteView plaintext_;  // decrypted, and not yet given to reader_
  Side side_;
  std::atomic<bool> abandoned_ = false;
  bool tls_lent_ = false;  // to the handshake thread
  bool secured_ = false;
  bool greeted_ = false;
  bool awaiting_room_ = false;
  Bytes received_;
  std::size_t last_read_bytes_ = 0;
  std::uint64_t bytes_received_ = 0;
};

}  // namespace myelin::posix
