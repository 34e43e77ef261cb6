#include "platform/posix/listener.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <asio/ip/v6_only.hpp>

#include "base/errors.h"
#include "platform/posix/descriptor_budget.h"

namespace myelin::posix {
namespace {

constexpr std::size_t kMaxStrangers = 512;
constexpr auto kPauseAfterError = std::chrono::milliseconds(10);

// Throws std::system_error.
void bind_to(const Address& address, auto& acceptor) {
  // On its own machine a name often stands for a loopback address, which no other machine could reach.
  auto local = literal_address(address.host);
  if (local) {
    acceptor.open(asio::ip::tcp::endpoint(*local, 0).protocol());
  } else if (std::error_code no_ipv6; acceptor.open(asio::ip::tcp::v6(), no_ipv6), no_ipv6) {
    acceptor.open(asio::ip::tcp::v4());
    local = asio::ip::address_v4::any();
  } else {
    acceptor.set_option(asio::ip::v6_only(false));
    local = asio::ip::address_v6::any();
  }
  close_on_exec(acceptor.native_handle());
  acceptor.set_option(Socket::reuse_address(true));
  acceptor.bind({*local, address.port});
}

}  // namespace

bool has_listener(const Address& address) {
  asio::io_context io;
  asio::basic_socket_acceptor<asio::ip::tcp, Executor> acceptor(io);
  try {
    bind_to(address, acceptor);
    return false;
  } catch (const std::system_error& error) {
    return error.code() == asio::error::address_in_use;
  }
}

Listener::Listener(asio::io_context& io, const Address& address, const TlsContext& tls,
                   TaskThread& handshakes, OnCall on_call)
    : acceptor_(io), pause_(io), tls_(tls), handshakes_(handshakes), on_call_(std::move(on_call)) {
  try {
    bind_to(address, acceptor_);
    acceptor_.listen();
  } catch (const std::system_error& error) {
    throw RunError(
        fmt::format("cannot listen on {}:{}: {}", address.host, address.port, error.code().message()));
  }
  accept();
}

void Listener::accept() {
  acceptor_.async_accept([this](std::error_code error, Socket socket) {
    if (error) {
      // Out of descriptors, most likely. Trying again at once would spin.
      pause_.expires_after(kPauseAfterError);
      pause_.async_wait([this](std::error_code) { accept(); });
      return;
    }
    admit(std::move(socket));
    accept();
  });
}

void Listener::admit(Socket socket) {
  // The oldest gives way, so that idle sockets cannot lock out a caller that has the key.
  if (strangers_.size() >= descriptor_budget(kMaxStrangers, 8))
    strangers_.front()->close("too many handshakes at once");
  close_on_exec(socket.native_handle());
  const auto place = strangers_.insert(
      strangers_.end(), std::make_shared<Connection>(std::move(socket), tls_, handshakes_, Side::kCallee));
  (*place)->start({
      .greeted =
          [this, place](const Greeting& greeting) {
            on_call_(*place, greeting);
            if ((*place)->established()) strangers_.erase(place);
          },
      .closed =
          [this, place](const std::string& reason) {
            spdlog::debug("turned a caller away: {}", reason);
            strangers_.erase(place);
          },
  });
}

}  // namespace myelin::posix
