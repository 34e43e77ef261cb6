#include "platform/posix/connection.h"

#include <asio/post.hpp>

#include "base/codec.h"

namespace myelin::posix {
namespace {

constexpr auto kOpeningTime = std::chrono::seconds(5);
constexpr int kMessagesPerSlice = 64;
constexpr std::size_t kSmallReadBytes = 4 << 10;
// Not nothing, since a run that is not paced may keep its connections full for good.
constexpr std::size_t kBytesWhileGivingWay = 8 << 10;
constexpr auto kGapWhileGivingWay = std::chrono::milliseconds(8);

}  // namespace

Connection::Connection(Socket socket, const TlsContext& tls, TaskThread& handshakes, Side side)
    : socket_(std::move(socket)),
      deadline_(socket_.get_executor()),
      handshakes_(handshakes),
      tls_(tls, side),
      side_(side) {
  socket_.non_blocking(true);
  tune(socket_, tolerance_);
}

void Connection::start(Opening opening) {
  opening_ = std::move(opening);
  on_closed_ = opening_.closed;
  deadline_.expires_after(kOpeningTime);
  deadline_.async_wait([self = shared_from_this()](std::error_code cancelled) {
    if (!cancelled && !self->established()) self->close("no answer to the handshake");
  });
  side_ == Side::kCaller ? shake_hands() : read();
}

void Connection::greet(const Greeting& greeting) {
  queue_.push(encode(greeting));
  write();
}

void Connection::establish(const Tolerance& tolerance, OnMessage on_message, OnClosed on_closed,
                           OnMessage on_notice) {
  tolerance_ = tolerance;
  tune(socket_, tolerance_);
  deadline_.cancel();
  on_message_ = std::move(on_message);
  on_notice_ = std::move(on_notice);
  on_closed_ = std::move(on_closed);
}

void Connection::close(const std::string& reason) {
  if (!socket_.is_open()) return;
  const auto keep_alive = shared_from_this();
  abandon();
  on_closed_(reason);
}

void Connection::abandon() {
  abandoned_ = true;
  std::error_code ignored;
  socket_.close(ignored);
  deadline_.cancel();
}

void Connection::read() {
  // A node may have hundreds of connections, of which few carry much.
  const std::size_t room = last_read_bytes_ < kSmallReadBytes ? kSmallReadBytes : kSliceBytes;
  if (received_.size() != room) received_ = Bytes(room);
  socket_.async_read_some(
      asio::buffer(received_), [self = shared_from_this()](std::error_code error, std::size_t size) {
        if (error) {
          self->close(error == asio::error::eof ? "closed by the other side" : error.message());
          return;
        }
        self->last_read_bytes_ = size;
        self->bytes_received_ += size;
        self->tls_.feed(ByteView(self->received_).first(size));
        self->secured_ ? self->digest() : self->shake_hands();
      });
}

void Connection::shake_hands() {
  tls_lent_ = true;
  handshakes_.submit([self = shared_from_this(), home = socket_.get_executor()]() mutable {
    bool secured = false;
    std::string failure;
    try {
      // Or a flood of callers that have been turned away would pile up here.
      secured = !self->abandoned_ && self->tls_.handshake();
    } catch (const DecodeError& error) {
      failure = error.what();
    }
    asio::post(home, [self = std::move(self), secured, failure] { self->finish_step(secured, failure); });
  });
}

void Connection::finish_step(bool secured, const std::string& failure) {
  tls_lent_ = false;
  if (!socket_.is_open()) return;
  secured_ = secured;
  if (secured && opening_.secured) opening_.secured();
  write();  // after a failure too: the alert tells a caller with the wrong key why
  if (!failure.empty()) return close(failure);
  secured ? digest() : read();
}

// Works through what was last read, then reads on.
void Connection::digest() {
  if (!socket_.is_open()) return;
  bool more = false;
  try {
    more = deliver_some();
  } catch (const DecodeError& error) {
    close(error.what());
  }
  if (!socket_.is_open()) return;
  more ? asio::post(socket_.get_executor(), [self = shared_from_this()] { self->digest(); }) : read();
}

// False once all that was read has been delivered.
bool Connection::deliver_some() {
  for (int delivered = 0; delivered < kMessagesPerSlice && socket_.is_open();) {
    const auto message = reader_.next(plaintext_, established() ? kMaxMessageBytes : kMaxGreetingBytes);
    if (!message) {
      plaintext_ = tls_.decrypt();
      if (plaintext_.empty()) return false;
    } else if (reader_.addressee() == Addressee::kTransport) {
      MYELIN_WELL_FORMED(on_notice_ != nullptr);
      ++delivered;
      on_notice_(*message);
    } else if (established()) {
      ++delivered;
      on_message_(*message);
    } else {
      MYELIN_WELL_FORMED(!greeted_);
      greeted_ = true;
      opening_.greeted(decode<Greeting>(*message));
    }
  }
  return true;
}

void Connection::flush() {
  if (queue_.excess() > tolerance_.backlog_bytes) {
    close("the other side does not keep up");
    return;
  }
  write();
}

void Connection::write() {
  if (awaiting_room_ || tls_lent_ || !socket_.is_open()) return;
  if (others_wait_ && others_wait_())
    return write_slice_at(Clock::now() + kGapWhileGivingWay, kBytesWhileGivingWay);
  if (next_turn_ == nullptr) return write_slice(kSliceBytes);
  const std::size_t bytes = std::min(backlog(), kTrickleBytesPerTick);
  if (bytes == 0) return;
  const Clock::time_point turn = std::max(*next_turn_, Clock::now());
  *next_turn_ = turn + std::chrono::nanoseconds(kTickLength * bytes / kTrickleBytesPerTick);
  write_slice_at(turn, bytes);
}

void Connection::write_slice_at(Clock::time_point turn, std::size_t bytes) {
  awaiting_room_ = true;
  deadline_.expires_at(turn);
  deadline_.async_wait([self = shared_from_this(), bytes](std::error_code) {
    self->awaiting_room_ = false;
    if (self->socket_.is_open()) self->write_slice(bytes);
  });
}

void Connection::write_slice(std::size_t bytes) {
  Bytes& output = tls_.output();
  while (!queue_.empty() && output.size() < bytes) {
    const ByteView record = queue_.front(std::min(kTlsRecordBytes, bytes - output.size()));
    if (!tls_.encrypt(record)) return;  // the session has failed, so digest() is closing the connection
    queue_.pop(record.size());
  }
  if (output.empty()) return;

  std::error_code error;
  const std::size_t sent = socket_.write_some(asio::buffer(output), error);
  output.erase(output.begin(), output.begin() + sent);
  if (backlog() == 0) return;
  awaiting_room_ = true;
  if (error && error != asio::error::would_block) {
    // The reading side closes the connection, once it has delivered the other side's last words.
    socket_.shutdown(Socket::shutdown_both, error);
    return;
  }
  socket_.async_wait(Socket::wait_write, [self = shared_from_this()](std::error_code) {
    self->awaiting_room_ = false;
    self->write();
  });
}

}  // namespace myelin::posix
