#pragma once

#include <list>

#include "platform/posix/connection.h"
#include "platform/posix/posix_host.h"

namespace myelin::posix {

// Accepts connections, and hands on those that prove the key and greet.
class Listener {
 public:
  // Establishes the connection, leaves it to time out, or throws DecodeError to refuse it.
  using OnCall = std::function<void(const std::shared_ptr<Connection>&, const Greeting&)>;

  // Throws RunError if the address cannot be had.
  Listener(asio::io_context& io, const Address& address, const TlsContext& tls, TaskThread& handshakes,
           OnCall on_call);

  asio::ip::address address() const { return acceptor_.local_endpoint().address(); }

 private:
  void accept();
  void admit(Socket socket);

  asio::basic_socket_acceptor<asio::ip::tcp, Executor> acceptor_;
  Timer pause_;
  const TlsContext& tls_;
  TaskThread& handshakes_;
  OnCall on_call_;
  std::list<std::shared_ptr<Connection>> strangers_;  // oldest first
};

}  // namespace myelin::posix
