#include "launch/launch_order.h"

#include <fmt/format.h>

#include <iostream>

#include "base/codec.h"
#include "base/errors.h"
#include "base/text.h"
#include "launch/child.h"
#include "launch/node_process.h"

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

// A node whose command was interrupted waits in vain, so the next start or stop must find it.
Bytes take_key(const LaunchOrder& order, const std::filesystem::path& logs) {
  const auto self = std::ranges::find(order.nodes, order.name, &NodeSpec::name);
  MYELIN_WELL_FORMED(self != order.nodes.end());
  const std::filesystem::path sign = logs / ".awaiting-key";
  end_writer_of(sign, kLaunchedCommand);
  std::optional<UniqueFd> waiting;
  return await_key(*self, std::filesystem::absolute(order.data), order.ticket, kLaunchPatience, [&] {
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
  if (order.kind == LaunchOrder::Kind::kStop)
    return end_writers_in(log.parent_path(), order.pid, kLaunchedCommand);
  const Bytes key = take_key(order, log.parent_path());
  // Until it listens, errors go to whoever launched it. From then on it does not need that connection.
  serve_node({.nodes = order.nodes, .key = key}, {.name = order.name, .data = order.data},
             [&] { write_output_to(log); });
}

}  // namespace myelin
