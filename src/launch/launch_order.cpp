#include "launch/launch_order.h"

#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "base/codec.h"
#include "base/errors.h"
#include "base/text.h"
#include "launch/child.h"
#include "launch/node_process.h"
#include "launch/this_machine.h"

namespace myelin {
namespace {

// As text, so that any two versions can tell that they differ.
constexpr std::string_view kHeading = "myelin " MYELIN_VERSION "\n";
constexpr std::size_t kMostOrderBytes = 4 << 20;

LaunchOrder read_order() {
  std::string text(kMostOrderBytes, '\0');
  std::cin.read(text.data(), std::ssize(text));
  text.resize(std::cin.gcount());
  if (text.empty()) throw InputError("no order came: the launch command must pass its standard input on");
  if (!text.starts_with(kHeading)) {
    throw InputError("this machine has myelin " MYELIN_VERSION ", and the order is not from that version");
  }
  return decode<LaunchOrder>(bytes_of(text).subspan(kHeading.size()));
}

const NodeSpec& node_of(const LaunchOrder& order) {
  const auto self = std::ranges::find(order.nodes, order.name, &NodeSpec::name);
  MYELIN_WELL_FORMED(self != order.nodes.end());
  return *self;
}

// A silent node whose data folder has been moved or replaced shows only by its port.
void end_node(const LaunchOrder& order, const std::filesystem::path& logs) {
  constexpr Nanos kTimeToClose = 2 * kSecond;  // its lock may go before its sockets do
  end_writers_in(logs, order.pid, kLaunchedCommand);
  if (order.pid != 0) return;  // the command calls it again
  const Address address = addresses_of({node_of(order)}).front();
  for (const Nanos end = monotonic_now() + kTimeToClose; posix::has_listener(address);) {
    if (monotonic_now() > end) {
      throw RunError(fmt::format("a process that does not use {} still listens on {}; end it by hand",
                                 order.data, address_text(address)));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

// A node whose command was interrupted waits in vain, so the next start or stop must find it.
Bytes take_key(const LaunchOrder& order, const std::filesystem::path& logs) {
  const NodeSpec& self = node_of(order);
  const std::filesystem::path sign = logs / ".awaiting-key";
  end_writer_of(sign, kLaunchedCommand);
  std::optional<UniqueFd> waiting;
  return await_key(self, std::filesystem::absolute(order.data), order.ticket, kLaunchPatience, [&] {
    create_directories(logs);
    waiting.emplace(stand_as_writer_of(sign));
  });
}

}  // namespace

Bytes encode_order(const LaunchOrder& order) {
  Bytes bytes = encode(order);
  bytes.insert(bytes.begin(), kHeading.begin(), kHeading.end());
  return bytes;
}

void obey_order() {
  const LaunchOrder order = read_order();
  const std::filesystem::path log = std::filesystem::path(order.data) / "logs/node.log";
  if (order.kind == LaunchOrder::Kind::kStop) return end_node(order, log.parent_path());
  const Bytes key = take_key(order, log.parent_path());
  // Until it listens, errors go to whoever launched it. From then on it does not need that connection.
  serve_node({.nodes = order.nodes, .key = key}, {.name = order.name, .data = order.data},
             [&] { write_output_to(log); });
}

}  // namespace myelin
