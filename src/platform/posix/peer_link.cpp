#include "platform/posix/peer_link.h"

#include <fmt/core.h>

#include "base/errors.h"

namespace myelin::posix {

PacketKeys packet_keys(const TlsSession& tls, Side own) {
  return {tls.export_key(own), tls.export_key(own == Side::kCaller ? Side::kCallee : Side::kCaller)};
}

PeerLink::PeerLink(Station& station, NodeId node, Channel channel, const Address& address)
    : station_(station),
      node_(node),
      address_(address),
      channel_(channel),
      tolerance_(channel == Channel::kUrgent     ? kUrgentTolerance
                 : channel == Channel::kInputLog ? kInputLogTolerance
                                                 : kBulkTolerance),
      dialer_(
          station.io, address, [this](Socket socket) { call(std::move(socket)); },
          [this](const std::string& reason) { fail(reason); }) {}

bool PeerLink::push(Bytes message) {
  const bool first = pushed_.empty();
  pushed_.push(std::move(message));
  return first;
}

void PeerLink::flush(std::optional<Clock::time_point> due) {
  if (!due && delayed_.empty()) return transmit(pushed_);
  delayed_bytes_ += pushed_.bytes();
  (due ? delayed_.emplace_back(*due) : delayed_.back()).messages.splice(pushed_);
}

void PeerLink::release(Clock::time_point time) {
  for (; !delayed_.empty() && delayed_.front().due <= time; delayed_.pop_front()) {
    delayed_bytes_ -= delayed_.front().messages.bytes();
    transmit(delayed_.front().messages);
  }
}

std::size_t PeerLink::backlog() const {
  // What a link's delay holds back stands for what is on the wire, as far as TCP's window would reach.
  constexpr std::size_t kWindow = std::size_t{4} << 20;
  return pushed_.bytes() + delayed_bytes_ - std::min(delayed_bytes_, kWindow) + unconnected_.bytes() +
         (connection_ ? connection_->backlog() : 0);
}

void PeerLink::carry(Datagrams::Overflow& overflow) {
  if (overflow.path != 0 && (overflow.path != paths_ || !has_path_)) return;
  overflow.fault.empty() ? transmit(overflow.messages) : fail(overflow.fault);
}

void PeerLink::transmit(SendQueue& messages) {
  if (connection_) {
    connection_->queue().splice(messages);
    connection_->flush();
    return;
  }
  unconnected_.splice(messages);
  if (address_.port == 0) {
    fail("it is no longer in the cluster file");
  } else if (unconnected_.excess() > tolerance_.backlog_bytes) {
    fail("too much was sent before it answered");
  } else if (!call_ && !dialer_.busy()) {
    dialer_.dial();
  }
}

void PeerLink::call(Socket socket) {
  call_ = std::make_shared<Connection>(std::move(socket), station_.tls, station_.handshakes, Side::kCaller);
  call_->start({
      .secured =
          [this] {
            call_greeted_ = true;
            call_->greet(station_.greeting(node_, address_.name, channel_));
          },
      .greeted =
          [this](const Greeting& greeting) {
            check_answer(greeting);
            adopt(std::move(call_), greeting, Side::kCaller);
          },
      .closed = [this](const std::string& reason) { fail(reason); },
  });
}

void PeerLink::check_answer(const Greeting& greeting) const {
  if (!greeting.is_of_this_release()) {
    // Before protocol 3 a greeting named no release.
    throw DecodeError(fmt::format("{} {} with protocol {}, and this is myelin {} with protocol {}",
                                  kRunsAnotherRelease, greeting.version < 3 ? "0.1.0" : greeting.release,
                                  greeting.version, MYELIN_VERSION, kTransportVersion));
  }
  if (greeting.from_name != address_.name) {
    throw DecodeError(fmt::format("node {} answers at the address of node {}: do the cluster files differ?",
                                  greeting.from_name, address_.name));
  }
  if (station_.self != kNoNode && greeting.to == kNoNode)
    throw DecodeError(fmt::format("its cluster file does not list {}", station_.name));
}

// When calls cross, both sides must keep the same one. A call that has not greeted yet gives way, since the
// other side cannot have taken it. Otherwise the lower name's call wins. The loser is left unanswered
// rather than closed, so that its caller sees no failure before it takes the winner.
void PeerLink::answer(const std::shared_ptr<Connection>& connection, const Greeting& greeting) {
  const bool ours_wins = call_greeted_ && station_.name < address_.name;
  const bool given_up =
      greeting.incarnation == last_greeting_.incarnation && greeting.serial < last_greeting_.serial;
  if (ours_wins || given_up) return;
  if (connection_) fail("it called again");
  connection->greet(station_.greeting(node_, address_.name, channel_));
  adopt(connection, greeting, Side::kCallee);
}

void PeerLink::adopt(std::shared_ptr<Connection> connection, const Greeting& greeting, Side side) {
  hang_up();
  connection_ = std::move(connection);
  last_greeting_ = greeting;
  connection_->establish(
      tolerance_, [this](ByteView message) { station_.received(node_, message); },
      [this](const std::string& reason) { fail(reason); },
      [this](ByteView notice) {
        MYELIN_WELL_FORMED(has_path_);
        station_.ticks->with_datagrams([node = node_, kept = Bytes(notice.begin(), notice.end())](
                                           Datagrams& datagrams) { datagrams.receive_notice(node, kept); });
      });
  if (channel_ == Channel::kTrickle) connection_->trickle(station_.next_trickle);
  if (channel_ == Channel::kPast) connection_->give_way(station_.has_present_to_send);
  if (channel_ == Channel::kUrgent) open_path(side);
  station_.note_error(node_, "");
  transmit(unconnected_);
}

// A node with a name listens on all its addresses, so the one that it is connected by will do.
void PeerLink::open_path(Side side) {
  const PacketKeys keys = packet_keys(connection_->tls(), side);
  const Endpoint to(literal_address(address_.host).value_or(remote_address(connection_->socket())),
                    address_.port);
  if (station_.ticks == nullptr) {
    const auto deliver = [this](ByteView message) {
      try {
        station_.received(node_, message);
      } catch (const DecodeError& error) {
        fail(error.what());
      }
    };
    station_.packets.set(node_,
                         std::make_shared<PacketsOfNode>(station_.io, to, last_greeting_.to, keys, deliver));
    return;
  }
  const Datagrams::Route route{.number = ++paths_,
                               .to = to,
                               .known_as = last_greeting_.to,
                               .outgoing = keys.outgoing,
                               .incoming = keys.incoming,
                               .largest_packet = largest_packet(connection_->socket())};
  has_path_ = true;
  station_.ticks->with_datagrams(
      [node = node_, route](Datagrams& datagrams) { datagrams.open(node, route); });
}

void PeerLink::hang_up() {
  dialer_.cancel();
  station_.packets.set(node_, nullptr);
  call_greeted_ = false;
  if (std::exchange(has_path_, false))
    station_.ticks->with_datagrams([node = node_](Datagrams& datagrams) { datagrams.close(node); });
  if (call_) std::exchange(call_, nullptr)->abandon();
  if (connection_) std::exchange(connection_, nullptr)->abandon();
}

void PeerLink::fail(const std::string& reason) {
  hang_up();
  unconnected_ = {};
  station_.note_error(node_, reason);
  station_.disconnected(node_);
}

}  // namespace myelin::posix
