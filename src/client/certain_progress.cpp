#include "client/certain_progress.h"

#include "base/errors.h"

namespace myelin {

bool await_certainty(Session& session, bool expected, Tick to) {
  const auto suffices = [&](const ClusterView& cluster) {
    return cluster.certain() || cluster.progress().saved >= to;
  };
  const auto decided = [&](Client& client) {
    return suffices(client.cluster()) || client.cluster().stored();
  };
  session.wait([](Client& client) { return client.cluster().known(); });
  // In steps, so that a pause of this process does not use the time up.
  for (int seconds = expected ? 60 : 10; seconds > 0 && !session.wait(decided, kSecond);) --seconds;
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
