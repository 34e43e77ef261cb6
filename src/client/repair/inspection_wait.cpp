#include "client/repair/inspection_wait.h"

#include <fmt/format.h>

#include <algorithm>

namespace myelin {
namespace {

constexpr Nanos kTimeToAnswer = 2 * kSecond;
constexpr Nanos kTimeToStartOrExit = 10 * kSecond;  // for a local node
constexpr int kMostSilentSeconds = 60;
constexpr int kMostSilentSecondsOfBriefCheck = 2;
constexpr int kSecondsToTell = 30;
constexpr int kMostWaits = 20;  // a node begins its check anew for each connection
// A node's status may wait for its check.
constexpr auto kInspectionEndurance = Session::Silence::kIsEndured;

bool all_answered(Client& client) { return client.inspections().awaited().empty(); }

bool only_lost_ones_left(Client& client) {
  const ClusterView& now = client.cluster();
  const auto sound = [&](NodeId node) {
    return now.nodes()[node].reachable && !client.inspections().stalled(node);
  };
  // Disks that stall together are waited for.
  const bool stall = std::ranges::count_if(now.members(), sound) < 2;
  const auto may_answer = [&](NodeId node) {
    return now.stored() || (stall ? now.nodes()[node].reachable : sound(node));
  };
  return std::ranges::none_of(client.inspections().awaited(), may_answer);
}

std::string awaited_names(Client& client) {
  std::vector<std::string_view> names;
  for (const NodeId node : client.inspections().awaited())
    names.emplace_back(client.cluster().specs()[node].name);
  return fmt::format("{}", fmt::join(names, ", "));
}

// False if those that could answer stay silent.
bool await_those_at_work(Session& session, int most_silent_seconds) {
  const auto at_work = [](Client& client) {
    return client.inspections().take_sign_of_work() || client.cluster().stored();
  };
  for (int seconds = 1, silent = 0; !session.wait(only_lost_ones_left, kSecond, kInspectionEndurance);
       ++seconds) {
    silent = session.change(at_work) ? 0 : silent + 1;
    if (silent >= most_silent_seconds) return false;
    if (seconds == kSecondsToTell)
      fmt::print(stderr, "waiting for the check of the files on {}\n", session.change(awaited_names));
  }
  return true;
}

}  // namespace

std::map<NodeId, msg::Inspection> await_inspections(Session& session, const std::vector<NodeId>& nodes,
                                                    const msg::Inspect& request) {
  session.change([&](Client& client) { client.inspections().ask(nodes, request); });
  // A connection may be made again, and a local run's disks answer once all its nodes have exited.
  const auto has_news = [](Client& client) { return all_answered(client) || !only_lost_ones_left(client); };
  for (int wait = 0; wait < kMostWaits; ++wait) {
    if (!await_those_at_work(session, request.brief ? kMostSilentSecondsOfBriefCheck : kMostSilentSeconds) ||
        request.brief ||
        !session.wait(has_news, session.local() ? kTimeToStartOrExit : kTimeToAnswer, kInspectionEndurance) ||
        session.wait(all_answered, 0, kInspectionEndurance))
      break;
  }
  return session.change([](Client& client) { return client.inspections().take(); });
}

}  // namespace myelin
