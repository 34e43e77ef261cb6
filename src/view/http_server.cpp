#include "view/http_server.h"

#include <fcntl.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "platform/posix/descriptor_budget.h"

namespace myelin {
namespace {

namespace net = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using net::ip::tcp;

constexpr std::size_t kThreads = 32;  // a handler may wait for the run's nodes
constexpr auto kPatience = std::chrono::seconds(5);
constexpr auto kPause = std::chrono::milliseconds(10);
constexpr std::size_t kMostConnections = 1024;

// One connection's requests, in turn. It lives for as long as it waits for something.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(tcp::socket socket, const HttpServer::Handler& handle, std::atomic<std::size_t>& open)
      : stream_(std::move(socket)), handle_(handle), open_(open) {
    ++open_;
  }
  Exchange(const Exchange&) = delete;
  ~Exchange() { --open_; }

  void read() {
    request_ = {};
    stream_.expires_after(kPatience);
    http::async_read(stream_, buffer_, request_, [self = shared_from_this()](error_code error, std::size_t) {
      if (!error) self->answer();
    });
  }

 private:
  void answer() {
    const std::string target(request_.target());
    const std::size_t mark = target.find('?');
    HttpResponse given = handle_({.method = std::string(request_.method_string()),
                                  .host = std::string(request_[http::field::host]),
                                  .path = target.substr(0, mark),
                                  .query = mark == std::string::npos ? "" : target.substr(mark + 1)});
    response_ = {static_cast<http::status>(given.status), request_.version(), std::move(given.body)};
    for (const auto& [name, value] : given.headers) response_.set(name, value);
    response_.keep_alive(request_.keep_alive());
    response_.prepare_payload();
    if (request_.method() == http::verb::head) response_.body().clear();
    stream_.expires_after(kPatience);
    http::async_write(stream_, response_, [self = shared_from_this()](error_code error, std::size_t) {
      if (!error && self->response_.keep_alive()) self->read();
    });
  }

  boost::beast::tcp_stream stream_;
  const HttpServer::Handler& handle_;
  std::atomic<std::size_t>& open_;
  boost::beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  http::response<http::string_body> response_;
};

}  // namespace

struct HttpServer::Sockets {
  void accept(const Handler& handle) {
    // Anyone may connect, and the process may also be running the nodes. Further callers wait in the kernel.
    if (connections >= posix::descriptor_budget(kMostConnections, 4)) return accept_later(handle);
    acceptor.async_accept(net::make_strand(io), [this, &handle](error_code error, tcp::socket socket) {
      if (error) return accept_later(handle);
      socket.set_option(tcp::no_delay(true), error);
      std::make_shared<Exchange>(std::move(socket), handle, connections)->read();
      accept(handle);
    });
  }

  void accept_later(const Handler& handle) {
    pause.expires_after(kPause);
    pause.async_wait([this, &handle](error_code /*error*/) { accept(handle); });
  }

  std::atomic<std::size_t> connections = 0;  // outlives those that end with `io`
  net::io_context io;
  net::steady_timer pause{io};
  tcp::acceptor acceptor{io};
};

HttpServer::HttpServer(const Address& address) : sockets_(std::make_unique<Sockets>()) {
  const auto found = tcp::resolver(sockets_->io)
                         .resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service);
  sockets_->acceptor = tcp::acceptor(sockets_->io, found.begin()->endpoint());
  ::fcntl(sockets_->acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::port() const { return sockets_->acceptor.local_endpoint().port(); }

void HttpServer::serve(const Handler& handle) {
  sockets_->accept(handle);
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) thread = std::jthread([this] { sockets_->io.run(); });
}

void HttpServer::stop() { sockets_->io.stop(); }

}  // namespace myelin
