#include "client/reading/certain_progress.h"

#include "base/errors.h"

namespace myelin {

bool await_certainty(Session& session, bool expected, Tick to) {
  const auto suffices = [&](const ClusterView& cluster) {
    return cluster.certain() || (cluster.surely_saved() >= to && !cluster.quorum().rivals);
  };
  const auto decided = [&](Client& client) {
    return suffices(client.cluster()) || client.cluster().stored();
  };
  session.wait([](Client& client) { return client.cluster().known(); });
  // In steps, so that a pause of this process does not use the time up.
  for (int seconds = expected ? 60 : 10; seconds > 0 && !session.wait(decided, kSecond);) --seconds;
  // A new fork computes its last inherited ticks again.
  const auto has_its_past = [&](Client& client) {
    const ClusterView& cluster = client.cluster();
    return !cluster.certain() || cluster.ended() || cluster.shelved() || cluster.halted() ||
           cluster.progress().saved >= std::min(to, cluster.setup().options.forked_at.value_or(0));
  };
  for (int seconds = 60; seconds > 0 && !session.wait(has_its_past, kSecond);) --seconds;
  return session.look([&](Client& client, Nanos) { return suffices(client.cluster()); });
}

Progress certain_progress(Session& session, bool expected, Tick to) {
  const bool certain = await_certainty(session, expected, to);
  return session.look([&](Client& client, Nanos) {
    if (!certain && !client.cluster().certain()) throw RunError(client.cluster().doubt());
    return client.cluster().progress();
  });
}

}  // namespace myelin
